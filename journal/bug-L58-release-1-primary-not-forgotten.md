# L58: A cleanly stopped primary of release 1 is never forgotten

- State: open
- Test: `tests/faults/test_staleness.py::test_reads_continue_in_an_outage_after_an_unannounced_clean_stop`
- Known issue: If a primary of release 1 does not return at the same peer address after a rolling upgrade, a later store outage stops cached reads after `--max-staleness`; start an upgraded candidate at that address, or restart the other servers after the upgrade.

**Found by** a model-run test of restores and replication.

**Symptom.** A replica refused cached reads with 40001 in a store outage 20 s after the upgrade.

**Cause.** Since the fix of R43, a candidate is forgotten only after it announces its stop, which release 1
never does.

**Fix.** None. A released lease is no evidence of a stop: a switchover releases it too, and forgetting that
candidate would bring back the unbounded staleness of R43.

**Cost.** None.
