# O120: A rolling restart kept or lost `fenceline_set_refill(false)`, depending on its timing

- State: fixed
- Test: `tests/faults/test_pool_failover.py::test_paused_refill_survives_a_rolling_restart_until_all_candidates_are_down`
- Change: `fenceline_set_refill(false)` also survives a takeover by a standby that has just started.

**Found by** a model-run test of the operator's tools.

**Symptom.** The setting outlived a rolling restart, although operations.md said that it ends with "a restart of all
candidates". That sentence was changed to "when all candidates are down at once". A test of the new sentence then showed
that a rolling restart which only waits for `/ready` ends the setting.

**Cause.** The first sentence was ambiguous, and its change weakened no promise. A rolling restart is a series of
takeovers, which the setting must survive (OPS-28). Only the saved plan omits it, so that the pool fills after a cold
start. But a standby that took over before it had received a plan also used the saved one, which broke OPS-28.

**Fix.** Replicas report the setting. A primary that has received no plan keeps the refill paused if every replica that
is connected at the start of its planning reports that, and if it has had a message from another primary or a stopping
candidate. A standby whose primary dies before any such message cannot distinguish that from a cold start. The new
primary and the replicas need this version.

**Cost.** An optional field in residency reports.
