# P303: The backup's lag is wrong after a takeover by a candidate with another wall clock

- State: fixed
- Test: `tests/faults/test_backup_link.py::test_lag_ignores_the_wall_clock_of_the_next_primary`

**Found by** a model-run test.

**Symptom.** With a clock that was 600 s behind, `fenceline_backup_lag_seconds` of a stopped backup fell to 0. With one that was ahead, it rose by 600 s.

**Cause.** The time in `lease` was converted with the wall clock, and already by the standby.

**Fix.** Only a primary converts it, with the corrected clock of `now()`.

**Failed attempt.** Converting it between the acquisition of `lease` and the term lost the time at a takeover.

**Cost.** None.
