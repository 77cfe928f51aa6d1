# P302: A backup accepts a target whose first listed object was just deleted

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_target_whose_first_listed_object_is_deleted_is_refused`

**Found by** a model-run test.

**Symptom.** A recursive deletion of another database's backup stopped within `objects/`. Within the listing delay,
`backup` accepted that target, exited with 0 and `copied_objects=0`, and the backup was unusable.

**Cause.** `find_database_key` confirmed only the first listed key with a read, and a pass accepted any object of
sufficient size.

**Fix.** It also reads the last listed key. If both are deleted, or not yet listed, the checksums of [P301](bug-P301-backup-of-diverged-copy.md)
still keep a pass from taking a remaining object for its own.

**Rejected.** Reading every listed key delays each start in a prefix that has just been emptied.

**Cost.** Up to two more reads before the first copy, or the first start of a database.
