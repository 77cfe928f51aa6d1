# Z502: RESTORE does not skip the values that another session takes and rewinds before the commit

- State: open
- Test: `tests/cluster/test_concurrent_sequence_restore.py::test_restored_sequence_follows_the_values_before_a_backward_setval`
- Known issue: If another session takes values of a sequence during an open `RESTORE`, and then moves it back with `setval`, the restored sequence can return those values again. Run `setval` after the commit instead.

**Found by** a model's reading of the fix of Y401, and then reproduced.

**Symptom.** Between `RESTORE` and its commit, another session takes the values up to 5,100 and calls `setval(s, 1)`. The
restored sequence continues at 289. Without the restore, that `setval` would repeat the same values.

**Cause.** The commit compares the new counter with the present position of the former one, and a backward `setval` clears
`Counter::is_generated`.

**Fix.** None yet. `SequenceAllocator` would have to keep the highest generated position since `record_restore`. One
since the start of the server would also skip values that were rewound before the restored position.

**Cost.** None.
