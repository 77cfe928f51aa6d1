# H605: RESTORE advances an unrelated sequence, or past a corrected setval

- State: partly fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_does_not_take_the_sequence_of_another_table`

**Found by** a model-run test.

**Symptom.** A wrong default stayed, and its sequence jumped. A corrected `setval` to the limit exhausted a
sequence.

**Cause.** Any sequence of today's default counted as the successor, and each position that `setval` leaves
counts as used.

**Fix.** Only a sequence that is newer than the restored position can be the successor.

**Open.** A restore still skips to a position that only `setval` had reached, because rows with explicit IDs
can have the values below it. Another `setval` corrects that.

**Cost.** None.
