# Q09: A join before LEFT JOIN LATERAL becomes a cross product

- State: fixed
- Test: `tests/cluster/test_lateral_join_memory.py::test_join_condition_applies_before_the_lateral_join`
- Change: A join before `LEFT JOIN LATERAL` no longer becomes a cross product.

**Found by** a model-run test of SQL.

**Symptom.** A query for one invoice failed with 53200.

**Cause.** DuckDB pulled the join condition above the lateral join, and pushes nothing below one.

**Fix.** DuckDB patch 14 leaves the condition in place. Conditions of WHERE on the left input are copied below
a left lateral join, as they were below an inner one.

**Cost.** None.
