# P151: `pg_get_viewdef` printed invalid SQL for a nested `WITH` query with a column list and `_array_elements` in its name

- State: fixed
- Test: `tests/unit/sql_query/value_columns_test.cpp::keeps_the_name_of_a_nested_with_query`
- Change: `pg_get_viewdef` prints a nested `WITH` query with `_array_elements` in its name unchanged.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Cause.** `add_former_column_aliases`, the fix of [P305](bug-P305-printed-view-of-release-3.md), took the comma between two `WITH` queries of a subquery for one between items of `FROM`.

**Fix.** A parenthesis that begins with `WITH` is no join.

**Cost.** None.
