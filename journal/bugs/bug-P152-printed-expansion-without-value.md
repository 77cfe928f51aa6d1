# P152: A view of release 3 with a JSON expansion and without the word `value` could print with another meaning

- State: fixed
- Test: `tests/unit/sql_query/value_columns_test.cpp::names_the_column_in_a_query_without_the_word_value`
- Change: `pg_get_viewdef` keeps the column name of each JSON expansion in a view of release 3.

**Found by** a model-run test. Its script was lost, so this description is a reconstruction.

**Cause.** `add_former_column_aliases` added the former column name only if the query had that word. `e.e`, `USING (e)` and `NATURAL JOIN` depend on it too.

**Fix.** It always adds the name.

**Cost.** None.
