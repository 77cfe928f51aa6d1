# Q90: An outer column as a key of grouping sets gives other rows than in PostgreSQL

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`
- Change: A grouping set key that reads only outer columns fails with 0A000 in a window call and in the other positions where PostgreSQL's answer depends on its plan. Release 1 refused every such key.

**Found by** a model-run review of earlier fixes. It is a regression of the fix of Q41.

**Symptom.** With `GROUP BY ROLLUP (a.id)` in a subquery, `count(*) OVER (PARTITION BY a.id)` was 1 instead of
2, and `HAVING a.id IS NULL` counted 120 rows instead of 0. `DISTINCT`, `ORDER BY` and a repeated key
expression differed too.

**Cause.** Fenceline made every use of the key NULL in the sets that omit it. PostgreSQL 18.6 shows NULL in the
select list, but filters, sorts and partitions as if the key were constant. If any key is an expression, only one
select item is NULL.

**Fix.** Those answers contradict each other (`DISTINCT` merges NULL with a value), so the binder refuses these
uses. Keys that every set contains are not affected. Of about 1,800 random queries with such a key, none gave
other rows than PostgreSQL.

**Cost.** Some refused queries had PostgreSQL's answer, such as `HAVING a.id > 0`.

**Superseded** by [the rules for keys of grouping sets](../grouping-set-keys.md), which refuse more of these forms.
