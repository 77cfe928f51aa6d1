# K503: An upsert that changes a key refuses a later row with the former key

Found by a model-run test. `INSERT INTO t VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET id = 2` fails with 21000. PostgreSQL moves the row, and inserts the second one.

**Cause.** Not examined in the code. The behavior fits a statement that matches all its rows against the table as it was at its start.

**Open.** No fix was built. The error changes nothing.

**Test.** `tests/faults/test_open_bugs.py::test_script_has_the_outcome_of_postgresql[K503]` (expected failure)
