# H605: RESTORE advances an unrelated sequence, or past a corrected setval

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_restore_skips_a_set_position_below_the_limit`

**Found by** a model-run test.

**Symptom.** A wrong default stayed, and its sequence jumped. A corrected `setval` to the limit exhausted a
sequence.

**Cause.** Any sequence of today's default counted as the successor, and each position that `setval` leaves counted
as used.

**Fix.** Only a sequence that is newer than the restored position can be the successor. Each `setval` records both
of its positions, and one at the sequence's limit does not count.

**Rejected.** Ignoring the other positions that only `setval` had reached repeats explicit IDs, even if that is done
only for a table without writes since the restored position (J701).

**Cost.** About 40 bytes in the commit of a `setval`. A restore skips to a corrected `setval` below the limit.
