# F102: An UPDATE lost its row after a wait for a lock and then for memory

- State: fixed
- Test: `tests/cluster/test_statement_restarts.py::test_restart_for_memory_finds_a_row_with_a_new_key`

**Found by** a model-run test.

**Symptom.** The `UPDATE` reported 0 rows if a third session changed the key of its row during the wait for memory.

**Cause.** The restart for memory released the key locks, but kept the keys of the first run, which are valid only under those locks.

**Fix.** Each attempt that follows a release of the locks begins a new statement in `RowLocker`. See F101 for the rule.

**Cost.** None.
