# K306: An open CREATE TABLE ... LIKE blocks the restart of its source's sequence

- State: fixed
- Test: `tests/cluster/test_sequence_name_locks.py::test_open_copy_of_a_default_does_not_delay_a_restart`

**Found by** a model-run test.

**Symptom.** `TRUNCATE ... RESTART IDENTITY` and `ALTER SEQUENCE` waited for each transaction that had named the
sequence in a default. The fix of F407 caused it.

**Cause.** That fix locked the sequence, which every change locks exclusively.

**Fix.** A stored expression locks only the sequence's name, which only a rename and a drop take exclusively.

**Cost.** One more lock for a rename or a drop.
