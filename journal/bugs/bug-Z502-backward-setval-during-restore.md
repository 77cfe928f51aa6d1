# Z502: RESTORE does not skip the values that another session takes and rewinds before the commit

- State: fixed
- Test: `tests/cluster/test_concurrent_sequence_restore.py::test_restored_sequence_follows_the_values_before_a_backward_setval`
- Change: `RESTORE` skips the values that another session takes and rewinds with `setval` before the commit.

**Found by** a model's reading of the fix of Y401, and then reproduced.

**Symptom.** Between `RESTORE` and its commit, another session takes the values up to 5,100 and calls `setval(s, 1)`. The
restored sequence continues at 289. Without the restore, that `setval` would repeat the same values.

**Cause.** The commit compares the new counter with the present position of the former one, and a backward `setval` clears
`Counter::is_generated`.

**Fix.** From the start of its first `RESTORE`, a transaction receives each position that a `setval` leaves behind (`SequenceAllocator::watch_rewinds`), and its commit skips those too.
A `setval` is reported when its write ends, so either the scan of the history or the watch has it.

**Rejected.** One highest position since the start of the server would also skip values that were rewound before the restored position.

**Cost.** None.
