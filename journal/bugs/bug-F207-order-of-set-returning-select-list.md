# F207: An aggregate ignored the order of a subquery with a set-returning call

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_large_source_keeps_its_order`

**Found by** a model-run test.

**Symptom.** `array_agg` over `SELECT unnest(codes) ... ORDER BY position`, or over a running total, began in the middle
above 122,880 rows.

**Cause.** Such a query exported no order, because its keys do not distinguish the elements of one row. A query with a
sorting window exported none either.

**Fix.** The exported keys end with the identity of the row (its number, or its row ID in a table) and the ordinal of
each element. A volatile array is projected first, since the ordinal reads it again. A query whose windows sort alike
exports their order.

**Cost.** A subquery in `FROM` with a set-returning call in its select list evaluates that call twice unless it is
volatile.
