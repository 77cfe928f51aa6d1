# R101: A replica that starts during a standby's stop awaits it in store outages

- State: open
- Test: `tests/faults/test_staleness.py::test_replica_that_starts_during_the_stop_of_a_standby_does_not_await_it`
- Known issue: A replica that starts just as a standby stops can refuse reads after `--max-staleness` in a later store outage. Restart servers one at a time, or restart that replica.

**Found by** a model-run test of the fix of R96.

**Symptom.** 20 s after the stop the store failed, and 2 to 4 of 12 replicas refused cached reads.

**Cause.** The primary lists the standby until its stream closes. A replica that learns of it then receives no announcement
of the stop, and never forgets it.

**Fix.** None was tried. The primary would have to relay the announcement, which changes the protocol.

**Cost.** None.
