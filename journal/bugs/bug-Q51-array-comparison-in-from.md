# Q51: LIKE ANY fails in LATERAL VALUES and in a function in FROM

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]`

**Found by** a model-run test of SQL answers.

**Symptom.** 0A000 "Referenced table not found", as in Q44. `array_remove` of an outer column failed too.

**Cause.** The fix of Q44 applied only within a correlated SELECT.

**Fix.** It also applies within FROM items. `array_remove` passes both arguments to its lambda as one row.

**Cost.** None.
