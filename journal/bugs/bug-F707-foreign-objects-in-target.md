# F707: A backup took another database's objects for its own

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_target_with_objects_of_another_database_is_refused`

Found by a model-run test. The target still had `objects/` of a removed database. `backup` exited with 0, and the copy was damaged.

**Cause.** `open_log` read four keys and listed nothing, and object IDs repeat among databases.

**Fix.** Before it claims a target, the backup searches it as a server searches a new bucket, with `find_database_key`.

**Cost.** Three listings before the first copy. A target that refuses listings is still accepted unchecked.

**Test.** `tests/faults/test_backup_damage.py::test_target_with_objects_of_another_database_is_refused`.
