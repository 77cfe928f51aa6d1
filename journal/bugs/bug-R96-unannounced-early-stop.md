# R96: A standby that stopped during or just after its start was awaited in every store outage

- State: fixed
- Test: `tests/faults/test_staleness.py::test_standby_that_stops_during_its_start_is_not_awaited`

**Found by** a model-run test of restores and replication. No release has it.

**Symptom.** 15 s after the standby's clean stop the store failed, and a replica refused after `--max-staleness`.

**Cause.** The others know a standby from its first report. It announced its stop only if it had caught up and had been
probed.

**Fix.** A candidate that has sent a report or a probe announces its stop, also during start-up, and until at least 1.2 s
after the first of them.

**Cost.** Such a stop takes up to 1.2 s longer.
