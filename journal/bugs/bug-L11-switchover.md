# L11: A draining standby took the lease, and a switchover failed between lease periods

- State: fixed
- Test: `tests/faults/test_lease.py::test_draining_standby_leaves_the_lease_to_others`
- Change: A switchover skips a standby that is stopping, and works between different lease periods.

**Found by** a model-run test of earlier leads.

**Symptom.** Writes stalled for 5 s. With a standby's period of 30 s, the old primary took the role again.

**Cause.** A stopping server still acquired the lease, and a standby polled by its own period only.

**Fix.** A server withdraws its candidacy when it starts to drain. A standby polls by the shorter of both
periods (`test_switchover_reaches_a_standby_with_a_longer_lease_period`).

**Cost.** None.
