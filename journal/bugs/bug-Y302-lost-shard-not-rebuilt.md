# Y302: A merged index segment that has lost a shard is never built again

- State: fixed
- Test: `tests/cluster/test_merged_index.py::test_merged_segment_with_a_lost_shard_is_built_again`

**Found by** a model-run test.

**Symptom.** After a recovery point had given up a shard, each lookup by that index failed with 40001.

**Cause.** The repair of F708 examined only the segment's `.summary` object.

**Fix.** It also releases a segment with a shard that a recovery point has given up.

**Cost.** None.
