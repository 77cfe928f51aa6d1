# Z304: A correlated subquery in RETURNING reads the nextval of a later row

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_read_after_the_write_for_a_later_row_is_refused`

**Found by** a model-run comparison with PostgreSQL of the fix of [Z303](bug-Z303-sequence-calls-run-by-chunk.md). It was the one wrong answer among 1,152 generated statements.

**Symptom.** Only row 3 calls `nextval`, and `RETURNING (SELECT currval('s') WHERE id > 0)` gives rows 1 and 2 its value.
So did a plain `currval` beside another correlated subquery, after `ON CONFLICT`, above a `WITH` query, or after `VALUES (1, 0), (2, nextval('s'))`.

**Cause.** DuckDB stores all rows between the write and the read. The refusal of `currval` needed one call that writes for several rows.

**Fix.** The optimizer counts the rows that enter each such buffer (`report_reordered_sequence_writes`). A write below it after the first row,
or one above it after the second row of a read, counts as a write for several rows, so a read of that sequence fails with 0A000. One row, or a write for the first row only, still works.

**Failed attempt.** Taking each sort for one that PostgreSQL also makes left 17 of 995 generated statements wrong: the printer adds sorts that restore the order of a join's input.

**Cost.** 19 of 1,000 generated statements, each with several sequence calls, gave the right values by chance and are now refused; 52 wrong ones are refused.
Of the 11 that still differ, 10 number their rows in another order with two calls of `nextval`, which is documented. The other is [Z801](bug-Z801-calls-after-on-conflict-in-join-order.md).
