# Z303: A conditional nextval overtakes the calls of earlier rows

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_write_for_one_row_is_ordered_with_the_reads_of_other_rows`

**Found by** a model-run comparison with PostgreSQL, for J801 and the remainder of K202.

**Symptom.** `CASE id WHEN 2 THEN nextval('n') ELSE currval('n') END` gave row 1 the value of row 2. Over several rows,
`to_jsonb(nextval('n')) IN (document, '2')` compared other values than PostgreSQL.

**Cause.** DuckDB evaluates each call for a whole chunk. The refusal of `currval` needs a write for several rows.

**Fix.** The sequence calls of a plan get one row at a time if it has a conditional write and a read that may name the same
sequence, or writes in two terms of one `AND` or `OR`.

**Cost.** Such a statement takes 10 to 20 microseconds more for each row. [Z304](bug-Z304-subquery-in-returning-reads-later-value.md) remains.
