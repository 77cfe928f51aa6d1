# F405: LOCK TABLE makes a replica answer with a former definition

- State: fixed
- Test: `tests/cluster/test_kept_snapshot.py::test_ordinary_lock_never_returns_a_former_definition`
- Change: After `LOCK TABLE` in a read-only transaction, a changed table gives `40001` unless the session sets `fenceline.keep_snapshot`.

**Found by** a model-run test.

**Symptom.** After `LOCK TABLE ... IN ACCESS SHARE MODE` in a read-only `REPEATABLE READ` transaction, a replica
returned a column whose drop it had replayed.

**Cause.** That statement was the signal to keep a snapshot for `pg_dump`, but applications send it too.

**Fix.** Only a session with `fenceline.keep_snapshot` keeps definitions. For any other, a changed table gives 40001
with a message that names the parameter. So do the system catalogs, and the lock itself, if the catalogs have shown
anything newer than the snapshot. A dump without the parameter is therefore consistent or fails.

**Rejected.** Ignoring the lock without the parameter would let a dump combine newer catalogs with older rows, and exit
with 0.

**Cost.** The `pg_dump` command needs `PGOPTIONS`. Without it, any DDL during the dump's catalog queries fails it.
