# L01: A holder with slow writes kept the standby out

- State: fixed
- Test: `tests/faults/test_lease.py::test_holder_whose_renewals_are_never_confirmed_is_replaced`
- Change: A standby takes over from a primary whose lease renewals are never confirmed.

**Found by** a model-run test of the log.

**Symptom.** With PUTs of 800 ms on one candidate, no server accepted writes.

**Cause.** Each renewal timed out but took effect, so the lease changed without ever being valid.

**Fix.** A holder releases the lease once that has lasted three periods, and at least 5 s. Renewals that take
no effect do not count, so a store outage costs no term.

**Cost.** None.
