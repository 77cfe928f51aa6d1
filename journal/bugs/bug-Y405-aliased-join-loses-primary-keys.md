# Y405: A join with an alias loses the primary keys of its tables

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[rows_in_joins]`

**Found by** a model-run test.

**Symptom.** `SELECT j.name FROM (a JOIN b ON ...) j GROUP BY j.id` failed with 42803. A view with a whole row on the
nullable side of such a join failed after `ADD COLUMN`.

**Cause.** The alias removed the inputs from the scope, together with their keys. The view had the cause of J707.

**Fix.** The inputs stay in the scope without names.

**Cost.** A view cannot group by such a key if the join has column aliases or its whole row is read (0A000). The inputs
count toward the limit of 128 `FROM` items.
