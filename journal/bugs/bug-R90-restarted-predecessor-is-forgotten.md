# R90: Servers forgot a primary that had restarted, and their staleness had no bound

- State: fixed
- Test: `tests/faults/test_staleness.py::test_store_outage_stops_reads_if_a_stopped_primary_has_restarted`

**Found by** a model-run review of the fix of L58, which caused it. No release has it.

**Symptom.** A primary stopped, restarted, answered a replica's probes and became unreachable. After a later loss of
the store, the replica answered for 60 s with `--max-staleness=4s`, although that candidate could have committed.

**Cause.** The successor reports its stopped predecessor by address. Only an answer after the first member list that
omitted the address counted as a restart, so one before the takeover, or before a gap in the lists, was ignored.

**Fix.** The report counts only if the last answer from that address, if any, was a lease holder's. A delayed
announcement of a stop no longer overrides the answer to a later probe either. A restarted candidate that has reached
no server remains unknown, as guarantees.md states.

**Cost.** A server that receives a stopping primary's answer during its last commits, and then none of its
announcements, keeps awaiting it in a store outage.
