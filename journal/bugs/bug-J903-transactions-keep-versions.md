# J903: Many open transactions kept evicted table versions outside the budget

- State: fixed
- Test: `tests/cluster/test_version_memory.py`

Found by a model-run test. Fifty transactions, each with three tables of 8 MB of partition bounds, took 1.4 GiB where 1,104 MiB are documented.

**Cause.** The fix of [J606](bug-J606-transaction-keeps-versions-outside-budget.md) exempted 32 MiB for each transaction, whether or not the cache still had those versions.
It also measured only the first version of each table, although each savepoint can keep another.

**Fix.** The exemption is gone. `VersionMemory` counts each definition and each page once in the process, for the user whose transaction kept it first. The pointer that it returns carries
the charge, so savepoints and overlays count for as long as they keep a version. A table is charged when it is opened, and no longer at the end of the statement. If memory is short, that waits for the active statements.

**Rejected.** Charging only what the cache has evicted: an eviction cannot fail, so the whole cache could move outside the budget.

**Cost.** Two passes over a table's pages under one mutex when a transaction opens it or reads a newer version. A table of 2,000 partitions counts 0.5 MB, so one transaction on 600 of them needs a budget of 400 MiB. A transaction whose tables exceed its user's share of the budget fails with 53200; see [Z201](bug-Z201-large-drop-exceeds-budget.md).

**Test.** `tests/cluster/test_version_memory.py`, `tests/faults/test_resident_size.py::test_versions_of_many_open_transactions_stay_within_the_documented_size`
