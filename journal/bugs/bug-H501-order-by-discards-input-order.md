# H501: An outer ORDER BY with fewer keys discarded the order of a sorted subquery

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_order_by_keeps_the_ties_of_its_sorted_input`

**Found by** a model-run test.

**Symptom.** `DISTINCT ON (meter) ... ORDER BY meter` over a view that sorts by `meter, taken_at DESC` returned old
readings.

**Cause.** PostgreSQL omits a sort whose keys begin those of its input, so ties keep their order. DuckDB's sort is not
stable.

**Fix.** The order of the only `FROM` item follows the keys of `ORDER BY`: in a query, in an order-dependent aggregate,
and in a window call that does not depend on its peers.

**Cost.** Such a sort has more keys.
