# H801: A backup of a backup with a lost slot lacked the later commits

- State: fixed
- Test: `tests/faults/test_backup_damage.py::test_copy_of_a_backup_with_a_lost_slot_is_refused`

Found by a model-run test. A backup of a backup that had lost a log slot succeeded, and its promotion had 2 of 10 rows.

**Cause.** `fetch_log` read a source that is a backup up to its first absent slot, and ignored its `ends/`. It is the remainder of H301.

**Fix.** The last listed `ends/` of such a source takes the place of its lease's `next_slot`, so the pass fails before it publishes, and names the
slot. `find_last_log_end` and the audit now share one rule for an `ends/` of another incarnation. The first counted it, which refused an intact
backup. The second stopped at it, which hid a lost slot.

**Cost.** A backup of a backup first waits for `--listing-delay`, and with `--follow` lists the source's `ends/` once in each such period.

**Test.** `tests/faults/test_backup_damage.py::test_copy_of_a_backup_with_a_lost_slot_is_refused` and
`test_recorded_end_of_another_incarnation_is_ignored`.
