# M93: UPDATE ... FROM and DELETE ... USING hold all their rows in memory

- State: fixed
- Test: `tests/cluster/test_streamed_rows.py::test_joined_update_exceeds_the_budget`
- Change: An `UPDATE ... FROM` or `DELETE ... USING` no longer holds its changed rows in memory.

**Found by** a model-run test of the core.

**Symptom.** With a budget of 512 MiB, an `UPDATE` of 4,000,000 rows that joined 1,000 accounts failed with 53200.

**Cause.** `DISTINCT ON (rowid)`, a hash aggregate, chooses one joined row for each changed row.

**Fix.** The query filters the joined rows with `pg_is_first_match(rowid)`, which keeps the bitmap of M91. The call is a
volatile column of a subquery: as a plain condition, DuckDB could move it below a join that later rejects the chosen match.

The first attempt omitted `DISTINCT ON` for every join. A test of that change showed that each match then copied the whole row and
computed `RETURNING`: 600 matches for each row took up to 60 times as long, or failed with 53200
(`test_update_copies_a_long_row_once_for_many_matches`). The second omitted it only for joins by primary keys; that analysis is now deleted.

**Cost.** One hash lookup for each joined row, under a mutex for each vector.
