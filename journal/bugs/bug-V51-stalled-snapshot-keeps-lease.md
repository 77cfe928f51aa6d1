# V51: A successor with stalled snapshot writes kept the lease for minutes

- State: fixed
- Test: `tests/faults/test_commit_replacement.py::test_successor_that_cannot_write_a_checkpoint_is_replaced`

**Found by** a model-run test of the fix of [N01](bug-N01-late-conditional-write.md).

**Symptom.** After a takeover, the successor's snapshot writes stalled or got 500. Nothing had committed after 90 s,
although a healthy standby ran. Release 2 needs no checkpoint there, and committed within 0.3 s.

**Cause.** The deadline of three lease periods began after the first attempt, and was checked only between attempts. An
attempt lasts 60 s unless the store refuses it at once, as the 403 of the existing test does.

**Fix.** The deadline begins when the first snapshot is encoded, and is checked after each event. It includes one second
for each MB. With a fixed deadline, candidates would pass the lease on for ever if a snapshot took longer than that.
