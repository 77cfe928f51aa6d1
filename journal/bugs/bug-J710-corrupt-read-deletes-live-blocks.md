# J710: One corrupt read lets a purge delete the blocks of another table

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_corrupt_read_deletes_no_block_of_another_table`

**Found by** a model-run test.

**Symptom.** A purge deleted the live blocks of a table that had shared a transaction with the purged one. The
first fix of J307 caused it, and was never released.

**Cause.** An unused tree that read as corrupt became recursive garbage. The next read succeeded, and yielded
objects that nothing had marked.

**Fix.** Such a root is only single garbage. Only the search for orphans, which marks all tables, can take its
children.

**Cost.** None.
