# T04: A table that shadowed the target of a waiting write crashed the primary

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_write_follows_a_name_that_is_shadowed_during_its_lock_wait`
- Change: A write no longer crashes the primary when a table of the same name is created earlier in its `search_path` while it waits.

**Found by** a model-run test of recorded histories.

**Symptom.** SIGSEGV of the primary.

**Cause.** The statement was planned again in the snapshot after its wait, and so wrote a table that it had
not locked.

**Fix.** `lock_relation` and `QueryPortal::lock_write_target` resolve the name after each wait, and lock again
until it names the locked table. A statement now also waits for its predecessor if it reads its target under a
second name, since the two can diverge. COPY and DDL use the same function.

**Cost.** None.
