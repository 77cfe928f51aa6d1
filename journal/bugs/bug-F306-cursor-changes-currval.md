# F306: A cursor changed currval and lastval beyond its fetched rows

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_cursor_gives_the_session_only_the_values_of_fetched_rows`

**Found by** a model-run test.

**Symptom.** After `FETCH 1`, `currval` was thousands of values ahead. `lastval()` after an `INSERT` could return a
number of the cursor.

**Cause.** A query computes rows ahead, also between fetches, and each call recorded its value in the session.

**Fix.** A `SELECT` keeps its values in `SequenceValues`. When the portal hands rows to the client, the session gets the
values of exactly those rows from each call that runs once for each row, and the newest value of any other call, such as
one under `OFFSET` or `CASE`. Computing one row at a time was rejected, because DuckDB's stream always runs one chunk
ahead.

**Cost.** The values that a closed cursor has computed ahead are skipped, as before. For a call that does not run once
for each row, `currval` can still be ahead of the fetched rows, but changes only in a fetch.
