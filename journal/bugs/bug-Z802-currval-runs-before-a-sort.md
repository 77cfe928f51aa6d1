# Z802: currval in a select list runs before the sort

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_read_after_the_write_for_a_later_row_is_refused`

**Found by** a model-run comparison with PostgreSQL of the fix of [Z304](bug-Z304-subquery-in-returning-reads-later-value.md).

**Symptom.** `SELECT currval('s') FROM (...) q ORDER BY id`, where `q` calls `nextval` for one row, gave the earlier rows the former value. PostgreSQL sorts first.

**Cause.** Only a select list with an effect was deferred past the sort.

**Fix.** A select list with `currval` or `lastval` also follows the sort. The rule of Z304 then applies to that sort.

**Cost.** Unless the write is for the first row, the query fails with 0A000, since PostgreSQL's plan decides whether it sorts at all.
