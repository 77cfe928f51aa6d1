# Q47: One aggregate's ORDER BY reorders the input of another

- State: fixed
- Test: `tests/cluster/test_sql_differential.py::test_statements_match_postgres[input_order]`

**Found by** a model-run test of queries.

**Symptom.** On the lookup path, `string_agg` lost the order of its sorted subquery beside an aggregate with
ORDER BY.

**Cause.** That path sorts the input once for all aggregates.

**Fix.** It leaves this combination to the general engine.

**Cost.** None.
