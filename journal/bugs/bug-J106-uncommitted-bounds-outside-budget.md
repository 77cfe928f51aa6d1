# J106: The definitions of an open transaction were outside the memory budget

- State: fixed
- Test: `tests/cluster/test_long_definitions.py::test_uncommitted_bounds_count_towards_the_budget`

Found by a model-run test. One transaction with 60 tables of 30 MiB of partition bounds grew the primary to 2.2 GiB, with a budget of 256 MiB.

**Cause.** H404 limited one table, and nothing counted the write set.

**Fix.** The write set sums the definitions and the pages of partition maps that it does not share with their committed versions. The session reserves
that after each statement of a transaction with DDL, and a savepoint reserves what it adds to the previous one.

**Cost.** A transaction whose DDL exceeds the budget fails with 53200. A definition that a savepoint also holds counts twice.
