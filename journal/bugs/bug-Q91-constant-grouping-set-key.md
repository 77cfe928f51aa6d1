# Q91: A constant key of grouping sets makes every equal constant NULL

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`
- Change: If a constant or a parameter is a key of `ROLLUP`, `CUBE` or `GROUPING SETS`, its other uses keep their value in the totals, as in PostgreSQL.

**Found by** a model-run comparison with PostgreSQL during the work on Q90. Release 1 has it.

**Symptom.** `SELECT $1::int, count(*) FROM t GROUP BY ROLLUP (1) HAVING count(*) > $1` lacked its total row.
In `SELECT 5, 5 + 1 ... GROUP BY ROLLUP (1)`, the second column of the total was NULL.

**Cause.** DuckDB replaces every expression that equals a key with that key.

**Fix.** A projection computes such a key below the grouping. The binder uses it only for the key's own select
item and for equal sort and window keys. Of about 1,800 random queries, none with input rows differed.

One case now differs that did not before. In the total of an *empty* input, PostgreSQL 18.6 gives NULL for the
other uses too, so its `5 + 1` depends on whether the table has rows. Fenceline gives 6 in both cases. That looks
like a defect of PostgreSQL, and was not imitated; docs/sql-functions.md lists it.

**Cost.** That difference.

**Superseded** by [the rules for keys of grouping sets](../grouping-set-keys.md), which refuse more of these forms.
