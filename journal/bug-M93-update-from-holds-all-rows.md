# M93: UPDATE ... FROM and DELETE ... USING hold all their rows in memory

- State: partly fixed
- Test: `tests/cluster/test_streamed_rows.py::test_joined_update_exceeds_the_budget`
- Change: An `UPDATE ... FROM` or `DELETE ... USING` that joins tables by their primary keys no longer holds its changed rows in memory.
- Known issue: Unless its `WHERE` joins each other table by its primary key, an `UPDATE ... FROM` or `DELETE ... USING` holds its changed rows in memory, and a large one fails with 53200. Use `MERGE`, or `IN (SELECT ...)`.

**Found by** a model-run test of the core.

**Symptom.** With a budget of 512 MiB, an `UPDATE` of 4,000,000 rows that joined 1,000 accounts failed with 53200.

**Cause.** `DISTINCT ON (rowid)`, a hash aggregate, chooses one joined row for each changed row.

**Fix.** A join by primary keys omits it. If a cast still repeats a row, the writer skips that with the bitmap of M91.

The first attempt omitted it for every join. A test of that change showed that each match then copied the whole row and
computed `RETURNING`: 600 matches for each row took up to 60 times as long, or failed with 53200
(`test_update_copies_a_long_row_once_for_many_matches`). The other joins need an operator inside the query that skips repetitions.

**Cost.** One hash lookup for each changed row.
