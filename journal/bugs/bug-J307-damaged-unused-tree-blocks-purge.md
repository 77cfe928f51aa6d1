# J307: A damaged unused manifest makes each purge of its table fail

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_purge_erases_the_blocks_of_a_damaged_unused_manifest`

**Found by** a model-run test.

**Symptom.** The purge failed with 40001, although `verify` reported no damage.

**Cause.** No version needs such an object, so no recovery point accepts its loss, but the purge read it.

**Fix.** The purge deletes it, and finds its children with the search for orphans.

**Rejected.** Skipping the object would leave its blocks.

**Cost.** That purge lists the bucket.
