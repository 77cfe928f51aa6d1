# Q62: LIKE ANY of an outer column fails in the FROM of an UPDATE

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]`
- Change: `LIKE ANY`, `> ALL` and the like work in a `LATERAL` item of `UPDATE ... FROM` and `DELETE ... USING`.

**Found by** a model-run review of earlier fixes.

**Symptom.** 0A000 for `UPDATE ... FROM l, LATERAL (VALUES (l.note LIKE ANY (...)))`.

**Cause.** The printer inferred correlation from the enclosing SELECT, and a row change has none.

**Fix.** The printer tracks whether the innermost query, function or lateral filter is correlated.

**Cost.** None.
