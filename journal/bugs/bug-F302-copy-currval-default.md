# F302: COPY gave each row the currval of the last row

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_copy_evaluates_the_defaults_row_by_row`

**Found by** a model-run test.

**Symptom.** With `DEFAULT 'INV-' || currval('invoices_id_seq')`, all rows of a chunk got one number.

**Cause.** `COPY` evaluated one default for a whole chunk before the next.

**Fix.** If a default may read a sequence that a default advances, `COPY` evaluates the volatile defaults row by row, in
the order of the columns.

**Cost.** Such a table loads with one internal query for each row and default.
