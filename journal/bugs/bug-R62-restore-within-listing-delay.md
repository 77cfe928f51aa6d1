# R62: A restore in place left the newest slots

- State: fixed
- Test: `tests/faults/test_restores.py::test_documented_restore_in_place_deletes_the_newest_slots`
- Upgrade: In a scripted restore, wait 10 s between stopping the servers and deleting the keys.

**Found by** a model-run test of the operator's tools.

**Symptom.** The commits of the last seconds were replayed on top of the backup.

**Cause.** The procedure deleted the listed keys at once, and the listing omitted the newest ones.

**Fix.** The procedure waits for the listing delay. The tools cannot refuse the remaining slots, because a live
copy also has slots beyond its lease. The test takes the wait from docs/operations.md, and fails without it.

**Cost.** 10 s for each restore.
