# F501: A failed PURGE HISTORY has ended the history

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_is_logged_without_a_wait_for_a_writer`

**Found by** a model-run test.

**Symptom.** The statement failed with 55P03, 57014 or 42809, although the versions had ended, and
`fenceline.history` had no row for it.

**Cause.** It purged first, and then locked and checked the table, only to commit a row for
`fenceline.history`.

**Fix.** The checks come first. The keeper logs the row itself, in a commit that changes no table and needs no
lock. `PurgeCancellation` decides between a cancel request and the first record: an earlier request stops the
purge, and a later one is ignored. Each failure after that record is 08007.

**Rejected.** Locking first deadlocks with the keeper's own drop of merged segments. Logging the row first
records purges that then fail with 2BP01.

**Cost.** A crash between the two records leaves a purge without its row. The client then has no reply, and
repeats it.
