# R44: A restore over the existing keys had no effect

- State: fixed
- Test: `tests/cluster/test_reincarnation.py::test_restored_backup_serves_its_own_rows`

**Found by** a model-run test of the operator's tools.

**Symptom.** `reincarnate` and `verify` passed, and a table of the backup stayed dropped.

**Cause.** The later slots continued the backup's log, and the procedure did not say to delete them.

**Fix.** The procedure deletes the database's keys first, as the test does. The commands cannot detect the
omission: a live copy also has slots after its lease.

**Cost.** None.
