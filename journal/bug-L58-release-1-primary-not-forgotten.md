# L58: A cleanly stopped primary of release 1 was never forgotten

- State: partly fixed
- Test: `tests/faults/test_staleness.py::test_reads_continue_in_an_outage_after_an_unannounced_clean_stop`
- Change: Cached reads continue in a store outage after a rolling upgrade that retires the former primary, if its host refuses connections after its stop.
- Known issue: If a proxy answers at the peer address of a stopped primary of release 1, or that address vanishes with the process, a later store outage stops cached reads after `--max-staleness`; start an upgraded candidate at that address, or restart the other servers after the upgrade.

**Found by** a model-run test of restores and replication.

**Symptom.** A replica refused cached reads with 40001 in a store outage 20 s after the upgrade.

**Cause.** Since the fix of R43, a candidate is forgotten only after it announces its stop, which release 1
never does.

**Fix.** A successor names its stopped predecessor in its answers to probes. A current primary records its stop in
the lease that it releases. Release 1 writes the same lease at a stop and at a switchover, so the successor also
requires a heartbeat within 1 s before the acquisition, a refused TCP connection within 2 s after the takeover, and
that the predecessor never follows it. A paused process, dropped packets and an earlier partition all fail that
test. Only a firewall that starts to reject connections within those seconds of a switchover passes it wrongly.
Without a refusal, a stop cannot be distinguished from a switchover followed by a pause, and forgetting the
candidate would bring back R43. The test's case `without_evidence` is therefore an expected failure.

**Cost.** Optional fields in `lease` and in answers to probes.
