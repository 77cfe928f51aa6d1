# T08: `latest` was ignored once REPEATABLE READ had a snapshot

- State: fixed
- Test: `tests/faults/test_open_transactions.py::test_latest_applies_after_repeatable_read_has_a_snapshot`
- Change: In REPEATABLE READ, `set_config` of `fenceline.read_consistency` or `fenceline.min_lsn` before the first query takes effect; later, a snapshot that is too old gives 40001.

**Found by** a model-run test of leads.

**Symptom.** A read missed a commit that was acknowledged before BEGIN.

**Cause.** `SELECT set_config(...)` pinned the snapshot, and a pinned snapshot skipped the read of the log.

**Fix.** The first `latest` statement of a transaction always reads the log. A snapshot that only `set_config`
calls have used is replaced; any other gives 40001 if it is too old. An error in both cases was rejected,
because under steady commits no retry would succeed.

**Cost.** None.
