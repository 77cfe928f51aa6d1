# E13: EXPLAIN and EXPLAIN ANALYZE name different paths

- State: fixed
- Test: `tests/cluster/test_portal_queries.py::test_explain_shows_the_plan_that_runs`

**Found by** an earlier model-run test.

**Symptom.** For one lookup, only EXPLAIN showed the lookup path.

**Cause.** EXPLAIN ANALYZE always used the general engine.

**Fix.** Both run the lookup, and show the plan that answered.

**Cost.** EXPLAIN of a lookup executes it.
