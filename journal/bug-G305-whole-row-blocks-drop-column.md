# G305: A view of a whole row blocks DROP COLUMN

Found by a model-run test. A view of a whole row, such as `to_json(t)`, makes `DROP COLUMN` fail with 2BP01.

**Cause.** The view depends on each column of that row. In PostgreSQL it depends on the table.

**Open.** No fix has been tried. `tests/faults/test_open_bugs.py` has its expected failure.
