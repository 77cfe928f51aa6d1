# R12: A foreign key hid a gap from `verify`

- State: fixed
- Test: `tests/faults/test_restores.py::test_gap_after_the_last_lease_renewal_is_refused`

**Found by** a model-run test of the operator's tools.

**Symptom.** With `log/_SUCCESS`, `verify` accepted a log that lacked a slot.

**Cause.** It parsed only the last listed key.

**Fix.** The audit uses the last key that is exactly a slot or a snapshot.

**Cost.** None.
