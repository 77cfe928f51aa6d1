# Q99: A condition on the result of EXCEPT fails for a removed row

- State: open
- Test: `tests/cluster/test_except_conditions.py::test_condition_does_not_fail_for_removed_row`
- Known issue: A condition on the result of `EXCEPT` can fail, for example with 22012, for a row that `EXCEPT` removes. End the subquery with `OFFSET 0`.

**Found by** a model-run test of queries.

**Symptom.** 22012 for `SELECT * FROM (SELECT n FROM t EXCEPT SELECT 0) u WHERE 100 / n > 30`. The same cause gave a wrong row in Q141.

**Cause.** DuckDB pushes every condition into both inputs. PostgreSQL pushes none into `EXCEPT`.

**Fix.** None. A patch kept the fallible conditions above `EXCEPT`. It made ordinary queries exceed the memory
budget (Q101), which is worse, and was removed.

**Cost.** None.
