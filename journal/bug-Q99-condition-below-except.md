# Q99: A condition on the result of EXCEPT fails for a removed row

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[guarded_conditions]`
- Change: A condition that can fail no longer runs on the rows that an `EXCEPT` in its input removes.

**Found by** a model-run test of queries.

**Symptom.** 22012 for `SELECT * FROM (SELECT n FROM t EXCEPT SELECT 0) u WHERE 100 / n > 30`.

**Cause.** DuckDB pushed every condition into both inputs. PostgreSQL pushes none into `EXCEPT`.

**Fix.** A patch keeps the fallible conditions above it. The others still reach the scans.

**Cost.** `EXCEPT` processes the rows that such a condition would have removed.
