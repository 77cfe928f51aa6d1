# F513: AS OF on a sequence returns today's position

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_sequence_has_its_former_position`

**Found by** a model-run test.

**Symptom.** `last_value` was today's, without an error.

**Cause.** The counter was always read from the newest snapshot.

**Fix.** It is read from the snapshot of the position. As on a replica, that is the end of the reserved range.

**Cost.** None.
