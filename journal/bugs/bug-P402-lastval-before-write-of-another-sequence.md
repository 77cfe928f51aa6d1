# P402: lastval before a nextval for several rows keeps its first value

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_read_whose_value_changes_between_rows_is_refused`

**Found by** a model-run test.

**Symptom.** `INSERT INTO lines (invoice_id) VALUES (lastval()), (lastval())` stored one value twice. In PostgreSQL, the second row reads the serial column of the first. `INSERT ... SELECT lastval()` differed likewise.

**Cause.** `lastval` ran for the whole chunk first, and was recorded as a read of the former sequence, which the statement does not write.

**Fix.** A plan in which `lastval` and a write both run for each row gets one row at a time, so the second row reads the written sequence, and the existing refusal applies.
`VALUES` is a buffer as in [Z304](bug-Z304-subquery-in-returning-reads-later-value.md), and a write that it moves conflicts with any earlier `lastval`.

**Cost.** Such statements fail with 0A000, also where the user meant the first value. `currval`, and `(SELECT lastval())` in a `SELECT`, still work. `WHERE id = lastval()` below a write takes 10 to 20 microseconds more for each row.
