# Z301: Dropping a primary key breaks a view with a whole row under an outer join

- State: fixed
- Test: `tests/cluster/test_statements.py::test_script_matches_postgres[rows_in_joins]`

**Found by** a model-run test, which inferred it from the code.

**Symptom.** After `DROP CONSTRAINT t_pkey`, a view with `to_json(t)` and `LEFT JOIN t` failed with 0A000.

**Cause.** Only a column of the primary key told a missing row from a row of NULLs.

**Fix.** A table without a primary key becomes a subquery with one more column, which is always true. A view that reads
a whole row after its grouping depends on the primary key, as in PostgreSQL, even if it lists all present columns.

**Cost.** None.
