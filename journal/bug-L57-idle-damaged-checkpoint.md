# L57: An idle primary did not repair a damaged `checkpoint`

- State: partly fixed
- Test: `tests/faults/test_log_reads.py::test_idle_primary_repairs_a_damaged_checkpoint`
- Known issue: If the primary stops before it has repaired a damaged `checkpoint`, which normally takes a second, no candidate takes over; stop all servers and run `fenceline reincarnate`.

**Found by** a model-run test of restores and replication.

**Symptom.** Nothing reported the damage, and a switchover 40 s later left no primary.

**Cause.** The primary read `checkpoint` only every 64 slots, and a takeover needs it readable.

**Fix.** The primary reads it twice in each lease period, and starts a checkpoint if it is damaged. The rule for
the replacement is unchanged. A standby still cannot repair it, because without `checkpoint` it cannot tell a
truncated slot from the end of the log; `test_standby_takes_over_despite_a_damaged_checkpoint` is the expected
failure.

**Cost.** One GET per second on the primary.
