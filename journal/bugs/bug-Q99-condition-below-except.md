# Q99: A condition on the result of EXCEPT fails for a removed row

- State: fixed
- Test: `tests/cluster/test_except_conditions.py::test_condition_does_not_fail_for_removed_row`

**Found by** a model-run test of queries.

**Symptom.** 22012 for `SELECT * FROM (SELECT n FROM t EXCEPT SELECT 0) u WHERE 100 / n > 30`. The same cause gave a
wrong row in Q141.

**Cause.** DuckDB pushes every condition into both inputs. PostgreSQL pushes none into `EXCEPT`.

**Fix.** A first patch kept the fallible conditions above `EXCEPT`. It made ordinary queries exceed the memory budget
(Q101), and was removed. Patch 46 still pushes such a condition, in a form that keeps the rows for which it fails, and
evaluates it again on the result. No condition enters the antijoin that implements `EXCEPT` of intervals and similar
types.

**Cost.** A fallible condition runs twice for a result row, and row by row in a chunk in which it fails.
