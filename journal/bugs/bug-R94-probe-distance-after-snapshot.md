# R94: A slow read of the log did not end after it had loaded a snapshot

- State: fixed
- Test: `tests/faults/test_restores.py::test_probe_distance_excludes_the_slots_that_a_snapshot_skips`

**Found by** a model-run test of the operator's tools. The fix of L02 was incomplete.

**Symptom.** Over a slow link and under continuous commits, `verify` and the start of a replica with another endpoint
had not ended after 180 s, on a restored database or after 3,000 commits.

**Cause.** The distance of a probe counted the slots that a snapshot had skipped. The first probe was at twice the
current slot number, and the read continued until it got there.

**Fix.** The distance excludes those slots.

**Cost.** None.
