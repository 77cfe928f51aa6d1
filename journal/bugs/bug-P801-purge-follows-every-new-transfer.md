# P801: A purge never ends while a job transfers partitions

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_does_not_wait_for_a_table_that_receives_rows_after_its_start`

**Found by** a model-run test.

**Symptom.** With one exchange or detach a second, `PURGE HISTORY` rewrote each new receiver until its timeout. No release has it.

**Cause.** The first fix of [P401](bug-P401-received-files-move-during-purge.md) committed only a plan without stale partitions, so it also followed transfers that began after the statement.

**Fix.** The purge names the partitions again only if one of them had, at its rewrite, another content than before the plan. After 10 such rounds it fails with 40001.

**Cost.** None.
