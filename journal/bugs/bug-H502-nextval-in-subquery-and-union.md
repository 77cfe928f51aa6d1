# H502: nextval in a correlated subquery or in a UNION ALL was out of order

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_correlated_subquery_calls_nextval_in_the_order_of_its_outer_rows`

**Found by** a model-run test.

**Symptom.** `(SELECT nextval('s') WHERE n > 0)` numbered six rows 6, 3, 4, 1, 2, 5. Two large inputs of `UNION ALL`
interleaved their values.

**Cause.** A subquery reads its outer rows from a hash table. The inputs of a union run concurrently unless their
consumer depends on the order.

**Fix.** `sort_by_outer_rows` sorts the input of such a call by the number of the outer row, and the printer restores
the order after the join. A union with such calls runs its inputs in turn.

**Cost.** Two more sorts for such a subquery.
