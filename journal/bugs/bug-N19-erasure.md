# N19: deleted values stay in the bucket and in caches

- State: fixed
- Test: `tests/cluster/test_erasure.py::test_the_runbook_erases_a_key_an_indexed_value_and_a_dropped_column`

**Cause.** Bounds in manifests and versions, index locators, replaced row groups and dropped columns outlive a DELETE, and
`VACUUM FULL` did nothing. With history, former versions keep the value for 7 more days.

**Fix.** `VACUUM FULL` inserts each partition's rows into an empty one, so nothing derived from a deleted row survives,
whatever the format gains later. It then drops the merged index segments. `PURGE HISTORY` makes garbage of all former
versions, less what a readable version references, and counts in the log, which tells each server to erase its cache files.

| Choice | Alternative | Why |
|---|---|---|
| A purge ends the versions of each table that held one of its objects | Of every table connected by exchanges | One staging table that serves all tables would end all history. The closure is transitive only with a restore among them, where the release needs it |
| Erase the whole demand-filled cache | Only the purged objects | Its entries are keyed by a hash, and a server that was away does not know the objects. Resident pieces stay |
| `VACUUM FULL` runs in its session, one transaction for each partition | A `TableJob` | Not built. A job needs a position in each partition's record that writers carry along. So the statement blocks the table's writers for one partition at a time, and after a takeover it starts again |
