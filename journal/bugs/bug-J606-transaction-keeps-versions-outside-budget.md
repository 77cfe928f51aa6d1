# J606: An open transaction kept evicted table versions outside the budget

- State: fixed
- Test: `tests/cluster/test_long_definitions.py::test_versions_that_a_transaction_keeps_count_towards_the_budget`

Found by a model-run test. One row in each of 200 tables with 8 MB of bounds took 1.8 GiB.

**Cause.** The write set keeps the committed version of each table, and only the cache counted those.

**Fix.** A transaction reserves what they take beyond 32 MiB. [J903](bug-J903-transactions-keep-versions.md) replaced that rule.

**Rejected.** Reserving all of it would charge one cached version once for each concurrent writer.

**Cost.** Opening a table measures its definition and its pages.
