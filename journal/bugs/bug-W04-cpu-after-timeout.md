# W04: LIKE and chains of GROUP BY kept a core busy after the timeout

- State: fixed
- Test: `tests/cluster/test_planning_limits.py::test_plans_a_long_chain_of_steps`
- Change: A `LIKE` pattern with many `%` and an `_`, and a long chain of aggregates or windows, no longer take exponential time.

**Found by** model-run tests of SQL and stress.

**Symptom.** 57014, and then a busy core for minutes.

**Cause.** DuckDB's LIKE backtracks at each `%` if the pattern has an underscore. Its filter
pushdown visited the input of each aggregate twice, and of each window too.

**Fix.** Such patterns use our matcher (`test_limits.py`). Patch 34 removes the second visit, and
adds planning checkpoints to filter pushdown and to the operator visitor.

**Cost.** Those patterns are not pushed down to the scan.
