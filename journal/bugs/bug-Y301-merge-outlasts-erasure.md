# Y301: An index merge commits erased keys after the purge

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_merge_that_outlasts_the_erasure_of_all_rows_is_discarded`

**Found by** a model-run test.

**Symptom.** A table's first merge ran while `DELETE` emptied it. It committed after `VACUUM FULL` and the purge, and
its shard stayed in the history.

**Cause.** A merge notices `VACUUM FULL` by its commits, and there is none for a table without rows or merged segments.

**Fix.** A merge is discarded if none of its sources remains, which holds for every table that has been empty meanwhile.

**Rejected.** Requiring all sources would starve the merges of a table that is written all the time.

**Cost.** One pass over the partition map for each step.
