# Q26: Two forms of correlated subqueries fail with an internal error

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[correlated_subqueries]`
- Change: Correlated subqueries that failed with "this combination of correlated subqueries is not supported" give their answer.

**Found by** model-generated queries, in a search for the internal errors that were reported as 0A000.

**Symptom.** "This combination of correlated subqueries is not supported", for a subquery that joins two
tables on one outer column and reads another, and for an IN over a WITH query within a correlated subquery.

**Cause.** DuckDB removed the join with the outer values after counting its conditions instead of their
columns. It also treated the WITH query as correlated, and then left outer columns unresolved.

**Fix.** DuckDB patches 18 and 19. An internal error of DuckDB is now always XX000. Several thousand generated
queries with nested subqueries then gave none.

**Cost.** None.
