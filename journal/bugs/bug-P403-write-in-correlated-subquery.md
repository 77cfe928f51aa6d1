# P403: nextval in a correlated subquery is not ordered with the reads

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_read_whose_value_changes_between_rows_is_refused`, `test_read_with_one_value_for_all_rows_is_answered`

**Found by** a model-run test, and the last two forms by a model-run comparison with PostgreSQL of its fix.

**Symptom.** With `SELECT (SELECT nextval(series)), lastval()`, every row got the last row's value. With `ORDER BY` or `LIMIT`, a subquery's `currval` could precede an earlier `nextval` of its row.
So could one in a later row of `VALUES` in `FROM`.

**Cause.** A correlated subquery runs for all outer rows at once. The ranks of the calls follow the order of printing, but subqueries are printed ahead of a sort or limit, and `VALUES` was printed by column.

**Fix.** The writes of a correlated subquery with several outer rows count as reordered, as in [Z304](bug-Z304-subquery-in-returning-reads-later-value.md). A volatile subquery follows the sort if an earlier one does.
Without `ORDER BY`, a precomputed subquery gets its ranks where the select list uses it. `VALUES` is printed by row.

**Cost.** `(SELECT nextval(series)), currval(series)` over several rows fails with 0A000, even if each row names another sequence. It works without the subquery.
