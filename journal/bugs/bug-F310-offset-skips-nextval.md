# F310: OFFSET skipped the calls of nextval

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_offset_calls_nextval_for_skipped_rows`

**Found by** a model-run test.

**Symptom.** `SELECT nextval(...) ... LIMIT 2 OFFSET 4` returned 1 and 2, where PostgreSQL returns 5 and 6.

**Cause.** The printer applied both `LIMIT` and `OFFSET` in a subquery below the calls. DuckDB's limit pushdown, which
was suspected, has no part in it.

**Fix.** The subquery keeps the skipped rows, and `OFFSET` follows the calls.

**Cost.** None.
