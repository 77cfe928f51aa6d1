# M93: UPDATE ... FROM and DELETE ... USING held all their rows in memory

- State: fixed
- Test: `tests/cluster/test_streamed_rows.py::test_large_update_changes_each_row_once_for_several_joined_rows`
- Change: A large `UPDATE ... FROM` or `DELETE ... USING` no longer holds all its changed rows in memory.

**Found by** a model-run test of the core.

**Symptom.** With a budget of 512 MiB, an `UPDATE` of 4,000,000 rows that joined 1,000 accounts failed with 53200.

**Cause.** `DISTINCT ON (rowid)`, a hash aggregate, chose one joined row for each changed row.

**Fix.** The writer skips repeated row IDs, with the bitmap of M91. They count in neither the command tag nor `RETURNING`.
`ON CONFLICT` still holds its proposed rows, since it compares their keys; the reference now says so.

**Cost.** One hash lookup for each changed row. A join with many matches for each row passes them all to the writer.
