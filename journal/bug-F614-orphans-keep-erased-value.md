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

**Open.** A duplicate upload that the store applies after the deletion is not fixed: no server learns of it.
`verify` lists it.

**Cost.** That one purge reads all metadata and lists the bucket, with about 20 bytes of memory for each
object.
