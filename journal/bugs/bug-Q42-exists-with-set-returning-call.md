# Q42: EXISTS on the lookup path ignores a set-returning function

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]`

**Found by** a model-run test of queries.

**Symptom.** `EXISTS (SELECT unnest(...))` was true for an empty array.

**Cause.** The lookup path does not compile the select list of EXISTS.

**Fix.** It leaves every query with a set-returning output to the general engine.

**Cost.** None.
