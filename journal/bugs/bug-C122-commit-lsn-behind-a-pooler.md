# C122: The advice on reading one's own writes failed behind a transaction pooler

- State: fixed
- Test: None: only the documents changed

**Found by** a model-run test of clients and import.

**Symptom.** Behind PgBouncer in transaction mode, `fenceline_commit_lsn()` returned 0, and a read with that
`min_lsn` missed the row.

**Cause.** The query ran in another server session than the commit.

**Fix.** The guarantees say so, and advise `SET LOCAL` of `latest` there.

**Cost.** None.
