# F614: Orphans keep an erased value

- State: partly fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_erases_the_objects_of_a_lost_history_segment`

**Found by** a model-run test.

**Symptom.** After a lost history segment, a lost manifest or a very late duplicate upload, a block kept the
value.

**Cause.** A purge follows references.

**Fix.** A release that meets damage, and a recovery that accepts some, set `has_orphans`. The next purge
lists the bucket, and adds each decided object that nothing references to its garbage. If damage still hides
references, it keeps the flag and gives a notice.

**A late duplicate.** The store's client notes each upload with an attempt that got no answer or an error
(`UnansweredUploads`). Once the primary has deleted such an object, it repeats that at growing intervals for a
day. `tests/faults/test_late_uploads.py` shows it.

**Open.** Only the sender knows those keys. If another process is the primary by the time that the upload
lands, `verify` lists it as an orphan, and it stays.

**Options.** A conditional upload and an empty object in place of the deletion would refuse the duplicate, but
not on a store that checks the condition early, and those objects would stay for ever. A search for orphans
after each such attempt would list the bucket for a routine error.

**Cost.** That one purge reads all metadata and lists the bucket, with about 20 bytes of memory for each
object.
