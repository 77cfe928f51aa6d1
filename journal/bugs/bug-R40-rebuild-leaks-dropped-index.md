# R40: An index rebuild orphaned a dropped index

- State: fixed
- Test: `tests/cluster/test_index_rebuild.py::test_rebuild_leaves_no_orphan_of_a_dropped_index`

**Found by** a model-run test of histories under faults.

**Symptom.** `verify` listed the index objects of a dropped column as orphans for good. Release 1
has no such rebuild.

**Cause.** A dropped index stays in its partition until the next change discards it. The rebuild
replaced the partition's list of indexes without doing so.

**Fix.** The rebuild keeps each index that it has not rebuilt.

**Cost.** None.
