# L07: A restarted primary followed itself

- State: fixed
- Test: `tests/faults/test_lease.py::test_restarted_primary_does_not_connect_to_itself`
- Change: A restarted primary no longer follows itself, which let replicas delay its commits.

**Found by** a model-run test of the log.

**Symptom.** It was its own standby in `fenceline.replicas`, and a replica without the store delayed a commit
by 3 s.

**Cause.** It followed the lease of its previous process, and its own heartbeats restored the members of the
cache pool.

**Fix.** A server follows neither its own address nor a lease of an earlier epoch, and a primary ignores
heartbeats.

**Cost.** None.
