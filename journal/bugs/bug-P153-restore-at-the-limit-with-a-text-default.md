# P153: RESTORE fails across a setval to the limit of bigint if a text default uses the sequence

- State: open
- Test: `tests/cluster/test_restore_at_sequence_limit.py::test_restore_follows_a_corrected_setval_despite_a_text_default` (expected failure)
- Priority: 3
- Workaround: Copy the rows with `INSERT ... SELECT` from the table `AS OF` that position.

**Found by** a model-run test.

**Symptom.** If the sequence was at its limit at the restored position, and a `text` or `numeric` column uses it, the restore fails with 2200H, although a later `setval` has corrected it. With `serial`, the restore exhausts the sequence again.

**Cause.** Only the rows of integer columns can replace that position, and an exhausted `bigint` sequence has no first value.

**Fix.** None has been built. Ignoring the position would repeat values, as in P604. A copy that starts exhausted would let the restore succeed.
