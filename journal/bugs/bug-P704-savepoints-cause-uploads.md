# P704: Once unreleased savepoints keep an eighth of the budget, each small change uploads a block

- State: fixed
- Test: `tests/cluster/test_transaction_memory.py::test_row_versions_of_savepoints_count_and_then_escalate`

Found by a model-run test of the fix of [P102](bug-P102-savepoint-rows-outside-budget.md). With `SAVEPOINT` before each `INSERT`, 1,850 rows of 10 kB at `--query-memory=128MiB` stored 129 MiB in 561 objects, instead of 9 MiB in 27.

**Assessment.** The cost of that fix. Each savepoint must keep its state, in memory or in the store. Before, it stayed in memory without a bound.
A refusal would fail transactions that now succeed. A higher limit only moves the threshold, and lets one session push all others into partition locks.

**What to do.** Release savepoints, as JDBC does with `cleanupSavepoints=true`, or raise `--query-memory`.
