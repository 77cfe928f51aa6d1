# R10: A jump of a standby's clock ended a valid lease

- State: fixed
- Test: `tests/faults/test_lease.py::test_clock_jump_of_a_standby_does_not_end_a_valid_lease`
- Change: A jump of a standby's clock no longer causes a takeover and a stale read.

**Found by** a model-run test after release 1.

**Symptom.** The standby took over, and the primary answered without an acknowledged row.

**Cause.** The standby subtracted two readings of its monotonic clock.

**Fix.** It sums its reads and waits, each limited to a tenth of the period, which is the holder's margin. A
first attempt limited each interval to the previous one; that undercounted, and failed
`StandbyCommitsWithinFourSecondsOfCrash`. Comparing three clocks would not help if they jump together. A clock
that runs fast remains an assumption.

**Cost.** A takeover takes longer if a read of the lease takes over a tenth of the period: about twice as long
at a third.
