# F508: AS OF a past time omits a commit whose slot is delayed

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_time_after_a_pending_intent_awaits_its_outcome`

**Found by** a model-run test.

**Symptom.** While the store delayed a slot, a time 4 s in the past gave 100, and later 150.

**Cause.** A commit gets its time before its slot is written, and a reader took the stored log as complete.

**Fix.** An `INTENT` has a time too. A read of a time that is over a second old waits for each intent up to
that time, unless a later commit is already replayed. After `fenceline.replay_timeout` it fails with 40001.

**Rejected.** Dating the commit again on a retry would change the bytes of a slot whose first write can still
land.

**Cost.** Such a read also waits for a slow upload, if no commit has followed its time. 9 bytes for each
intent.
