# H605: RESTORE advances an unrelated sequence, or past a corrected setval

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_skips_a_set_position_only_if_rows_can_have_it`

**Found by** a model-run test.

**Symptom.** A wrong default stayed, and its sequence jumped. A corrected `setval` to the limit exhausted a
sequence.

**Cause.** Any sequence of today's default counted as the successor, and each position that `setval` leaves counted
as used.

**Fix.** Only a sequence that is newer than the restored position can be the successor. Each `setval` records both
of its positions. One that no `nextval` has followed counts only if the table was written before its correction,
and never at the sequence's limit.

**Rejected.** Ignoring every such position repeats explicit IDs after a load, its `setval` and a wrong `setval`.

**Cost.** About 40 bytes in the commit of a `setval`.
