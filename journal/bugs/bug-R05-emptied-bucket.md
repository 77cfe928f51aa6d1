# R05: A primary survived the emptying of its bucket

- State: fixed
- Test: `tests/faults/test_restores.py::test_primary_stops_when_a_slow_deletion_of_the_database_reaches_identity`
- Change: A primary exits when its database is deleted.

**Found by** a model-run test after release 1.

**Symptom.** It recreated `lease`, acknowledged a commit, and made a new database at that prefix unreadable.

**Cause.** An absent lease counted as released.

**Fix.** A candidate waits one period, and replaces the lease only if `identity` and its log are intact
(`test_running_servers_exit_when_the_bucket_is_restored`). A slow deletion can reach `identity` later, so it
then reads that at each renewal, and exits once it is gone. Until its next renewal a primary cannot know of a
deletion.

**Cost.** One GET for each renewal, only in a process that has seen the lease lost.
