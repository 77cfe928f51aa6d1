# R130: A replica that is paused during a standby's stop awaits it in store outages

- State: open
- Test: `tests/faults/test_staleness.py::test_replica_that_is_paused_during_the_stop_of_a_standby_does_not_await_it`
- Known issue: A replica that is paused while a standby stops can refuse reads after `--max-staleness` in a later store outage. Restart that replica while the store is available.

**Found by** a model-run test of the fix of R101.

**Symptom.** 20 s after the stop the store failed, and the replica refused cached reads. No answer was stale.

**Cause.** The replica misses the standby's announcement. It ignores the primary's relay, because it has had an answer
from that address, which might have come from a later process.

**Fix.** None was tried. The relay would have to name the process. A server that wrongly forgets a candidate answers
beyond `--max-staleness`, which is worse than this refusal.
