# R101: A replica that started during a standby's stop awaited it in store outages

- State: fixed
- Test: `tests/faults/test_staleness.py::test_replica_that_starts_during_the_stop_of_a_standby_does_not_await_it`
- Change: A replica that starts just as a standby stops no longer refuses cached reads in a later store outage.

**Found by** a model-run test of the fix of R96.

**Symptom.** 20 s after the stop the store failed, and 2 to 4 of 12 replicas refused cached reads.

**Cause.** The primary lists the standby until its stream closes. A replica that learned of it then received no announcement
of the stop, and never forgot it.

**Fix.** The standby also announces its stop in its reports, and the primary relays that in its answers to probes.
An address can belong to a later process, as in R90, so these rules protect `--max-staleness`:

- A server accepts the relayed stop only if the same primary's member lists are its only evidence of that standby.
- The primary ends the relay at any report, probe or answer of a running process at that address
  (`test_standby_that_restarts_after_a_relayed_stop_is_awaited`), and at the end of its epoch.
- The primary ignores the announcement if its last answer from that address came from another process.

The standby, the primary and the replica all need this version. If the primary loses the lease before it has relayed
the stop, the replica still awaits the standby, and refuses in an outage.

**Cost.** One optional field in reports, and two in answers to probes.
