# P705: The original's slots follow the last slot of a copy's backup

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_slots_of_an_interrupted_run_do_not_follow_those_of_a_copy`

**Found by** a model-run test of the fix of [P301](bug-P301-backup-of-diverged-copy.md).

**Symptom.** An interrupted run had stored only the later slots of the original. A run from a copy, whose log ended just
before those, exited with 0, and `verify` found the backup damaged.

**Cause.** A pass compared only the slots that it wrote.

**Fix.** Before it publishes a position, a pass reads the next slot of the target, and refuses one that does not continue it.

**Cost.** One read for each pass that copies something.
