# K204: first_value over a window lost the order of a sorted input

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_window_reads_peers_in_the_order_of_its_sorted_input`

**Found by** a model-run test.

**Symptom.** `first_value(id) OVER (PARTITION BY meter ORDER BY day)` over a subquery that sorts by `meter, day,
taken_at` returned another row of the first day than PostgreSQL.

**Cause.** The fix of H501 adds the input's order to the keys of a window only for `ROWS` frames and functions without a
frame.

**Fix.** It also does so where the further keys change no result: for `first_value` from the start of the partition, and
for a frame of the whole partition. An `ORDER BY` within the call would cover all frames, but DuckDB's `nth_value` then
returned NULL for some rows of a large input.

**Cost.** A `RANGE` or `GROUPS` frame that ends or begins within its partition reads the peers there in any order. SQL
defines none.
