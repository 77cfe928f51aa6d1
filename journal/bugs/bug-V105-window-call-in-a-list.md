# V105: A window's keys changed the type of an IN list

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[in_lists]`

**Found by** a model-run test of the fix of [V02](bug-V02-in-list-converts-operand.md), in 3 of 3,000 random lists.

**Symptom.** `9007199254740993 IN (9007199254740992, cume_dist() OVER (ORDER BY id))` was false. PostgreSQL compares
floats there, and gives true.

**Cause.** `id` made the call an item with a column, which is compared by itself. PostgreSQL examines only a window
call's arguments and `FILTER`.

**Fix.** So does `reads_local_column`. A first fix with a traversal of its own missed a call inside a subquery test; now
`visit_columns` can skip windows.
