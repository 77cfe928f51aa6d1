# Z201: Dropping thousands of large definitions at once fails with 53200

- State: not a bug
- Test: `tests/cluster/test_version_memory.py::test_statement_with_too_many_tables_changes_nothing`

Found by a model-run test of the fix of J606. One statement that drops 4,000 tables with defaults of 50 KB fails at `--query-memory=64MiB`.

**Assessment.** Not a bug. The transaction keeps those 200 MB until it ends, whatever the cache evicts, because its commit derives the garbage from them.
Release 3 succeeded only by holding them outside the documented memory. The error changes nothing, and names the open tables and the budget. PostgreSQL limits such a statement
with the same SQLSTATE, through `max_locks_per_transaction`.

**What to do.** Drop the tables in several transactions, or raise `--query-memory`.
