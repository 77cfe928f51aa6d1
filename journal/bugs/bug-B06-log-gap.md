# B06: A candidate started on a log with a gap

- State: fixed
- Test: `tests/faults/test_restores.py::test_log_with_missing_slots_is_refused`

**Found by** a model-run test after release 1.

**Symptom.** It had 10 of 20 acknowledged rows, and wrote into the gap.

**Cause.** The first absent slot ended the log.

**Fix.** Before it writes, a candidate checks the slot that `lease` records, the next four slots and the
listings.

**Cost.** Five GETs and two listings at start-up, and four GETs before a fence.
