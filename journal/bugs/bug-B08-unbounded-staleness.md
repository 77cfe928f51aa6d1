# B08: A replica that was cut off served dropped users and tables for ever

- State: fixed
- Test: `tests/faults/test_staleness.py::test_isolated_replica_refuses_and_resumes`

**Found by** a model-run test after release 1.

**Symptom.** After 300 s a dropped user read a dropped table, and `/ready` was 200.

**Cause.** Nothing limited a server's lag.

**Fix.** A server refuses once it has not confirmed its position for `--max-staleness`; see [bounded
staleness](../bounded-staleness.md) and [R43](bug-R43-forgotten-standby.md).

**Cost.** Cached reads used to outlast any store outage (TKO-7). They now stop after 30 s if a known candidate
is dead, unreachable or of release 1. `--max-staleness 0` restores the old behaviour. Each statement reads two
clocks.
