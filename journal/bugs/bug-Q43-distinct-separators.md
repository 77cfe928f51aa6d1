# Q43: string_agg with DISTINCT ignores the separator on the lookup path

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan`

**Found by** a model-run test of queries.

**Symptom.** Rows that differed only in the separator counted as duplicates.

**Cause.** The lookup path compares only the first argument.

**Fix.** It declines a separator that varies, which the general engine refuses as documented.

**Cost.** None.
