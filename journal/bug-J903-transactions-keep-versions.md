# J903: Many open transactions keep evicted table versions outside the budget

Found by a model-run test. Fifty transactions, each with three tables of 8 MB of partition bounds, took 1.4 GiB where 1,104 MiB are documented.

**Cause.** The fix of [J606](bug-J606-transaction-keeps-versions-outside-budget.md) exempts 32 MiB for each transaction, whether or not the cache still has those versions.

**Open.** No fix was built. An exact one reserves each version once for all transactions that keep it, or lets the cache count an evicted version until its last user ends.

**Test.** `tests/faults/test_open_bugs.py::test_versions_of_many_open_transactions_stay_within_the_documented_size` (expected failure)
