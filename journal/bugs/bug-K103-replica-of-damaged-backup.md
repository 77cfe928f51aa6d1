# K103: A replica of a backup with a lost slot answered from before the gap

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_replica_refuses_a_backup_with_a_lost_slot`

Found by a model-run test, beside H801. A `latest` read gave 2 of 10 rows.

**Cause.** A replica does not list, so it never saw the backup's `ends/`.

**Fix.** A replica of a backup runs the audit of `verify` at its start, and exits if that finds a gap.

**Cost.** That start reads the log twice. It does not wait for the listing delay, and a slot that is lost later only keeps it at its position.

**Test.** `tests/faults/test_backup_damage.py::test_replica_refuses_a_backup_with_a_lost_slot`.
