# R21: A paused primary acknowledged a slot beyond the end of a restored log

- State: fixed
- Test: `tests/faults/test_restores.py::test_commit_that_lands_beyond_the_end_of_a_restored_log_is_not_acknowledged`

**Found by** the simulator, in 1 of 150,000 seeds.

**Symptom.** Between a restore and `reincarnate`, a primary resumed and acknowledged a commit that no reader
could reach.

**Cause.** A write that outlasted the lease checked only the incarnation, which had not yet changed.

**Fix.** It also requires the previous slot, unless that is truncated.

**Cost.** One GET, only for a slot write that outlasts the lease.
