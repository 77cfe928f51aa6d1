# Y406: `array = ALL (correlated subquery)` took a NULL array for another value

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[array_subqueries]`

**Found by** a model-run test.

**Symptom.** `= ALL` was false and `<> ANY` true instead of NULL, so a `DELETE` removed too many rows.

**Cause.** DuckDB's hash join compares lists with functions that order NULL like a value. Other joins drop NULL keys first, but a correlated mark join keeps them.

**Fix.** Patch 47 lets no NULL list or structure match under an ordinary comparison, whatever the join.

**Cost.** One more pass over the candidates of a hash join on arrays.
