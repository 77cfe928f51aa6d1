# P102: The row versions that savepoints keep were outside the budget

- State: fixed
- Test: `tests/cluster/test_transaction_memory.py::test_row_versions_of_savepoints_count_and_then_escalate`

Found by a model-run test. 1,200 times `SAVEPOINT` and an `UPDATE` of one row of 500 kB, without `RELEASE`, grew the primary by 732 MiB at `--query-memory=128MiB`.

**Cause.** The reservation covered the current pending rows. A savepoint also keeps those that later statements replace.

**Fix.** Each pending row counts from its creation until its last pointer is gone. At the existing limit of an eighth of the budget, the transaction locks the partition and writes blocks.
An overlay also counts its list of rows, and a flush that takes no row no longer copies the runs that savepoints share.

**Rejected.** Comparing the rows at each `SAVEPOINT`: with an outer savepoint, a loop of `SAVEPOINT` and `RELEASE` would take quadratic time.

**Cost.** One more allocation for each pending row. Once savepoints keep an eighth of the budget, each further small change uploads a block; see [P704](bug-P704-savepoints-cause-uploads.md).
