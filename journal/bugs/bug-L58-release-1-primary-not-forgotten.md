# L58: A cleanly stopped primary of release 1 is never forgotten

- State: fixed
- Test: `tests/faults/test_staleness.py::test_reads_continue_in_an_outage_after_a_stop_that_only_the_lease_records`

**Found by** a model-run test of restores and replication.

**Symptom.** A replica refused cached reads with 40001 in a store outage 20 s after the upgrade.

**Cause.** Since the fix of R43, a candidate is forgotten only after it announces its stop, which
release 1 never does.

**Fix.** A current primary also records its stop in the lease that it releases, and its successor
passes that on. Release 1 writes the same lease at a stop and at a switchover. An attempt took a
refused TCP connection within 2 s of the takeover as its stop, and passed the finder's script. It
was undone, because a firewall that starts to reject connections gives the same evidence, and would
bring back the unbounded staleness of R43.

The rest ended with format 3: no server runs beside a primary of release 1, and a stored lease without a store
location names no candidate.

**Cost.** Optional fields in `lease` and in answers to probes.
