# K203: FOR UPDATE with WITH TIES did not lock the rows that OFFSET skips

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_rows_before_the_offset_are_locked`

**Found by** a model-run review of the fix of G102.

**Symptom.** With `OFFSET 1 FETCH FIRST 1 ROW WITH TIES FOR UPDATE`, a deletion of the first row did not wait.

**Cause.** The fix of G102 excluded `WITH TIES`.

**Fix.** Its query also returns the skipped rows.

**Cost.** As for G102.
