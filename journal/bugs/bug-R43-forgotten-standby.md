# R43: An isolated zone forgot the standby, and served stale data without limit

- State: fixed
- Test: `tests/faults/test_staleness.py::test_store_outage_stops_reads_unless_an_absent_standby_has_stopped`

**Found by** a model-run test of histories under faults.

**Symptom.** 40 s after the standby had dropped a user and a table, that user read that table in the other
zone.

**Cause.** Servers forgot a candidate that the primary's lists omitted for 5 s, and the primary omits an
unreachable one too.

**Fix.** A stopping candidate announces that in its answers to probes, and only such a candidate is forgotten.
A refused connection is no evidence, since a firewall gives the same. A candidate that the isolated servers
have never known remains indistinguishable from an outage; see [bounded staleness](../bounded-staleness.md).

**Cost.** After a candidate has died, every store outage stops reads after `--max-staleness`, until that
candidate or all other servers have restarted. A candidate's stop takes 600 ms longer, after it has released
the lease. The primary probes too.
