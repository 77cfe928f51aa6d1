# Q07: json_agg over a large sorted subquery loses the order

- State: fixed
- Test: `tests/cluster/test_large_aggregates.py::test_aggregate_keeps_order_of_large_sorted_subquery`

**Found by** a model-run test of SQL.

**Symptom.** With 400,000 rows or more, the elements were not in the order of the subquery.

**Cause.** Several threads aggregated the output of the sort.

**Fix.** A sorted subquery exports its keys, and an order-dependent aggregate sorts by them. That change
predates the report; only the test is new.

**Cost.** A second sort.
