# Y803: RESTORE repeats concurrent values after CREATE TABLE or a forward setval

- State: fixed
- Test: `tests/cluster/test_concurrent_sequence_restore.py::test_restored_sequence_follows_a_block_that_another_session_has_reserved`

**Found by** a model-run test.

**Symptom.** That of Y401, if the transaction had dropped and created the table, or the other session had ended with
`setval(s, nextval(s) + 99)`.

**Cause.** The new sequence had no link to the dropped one, and each `setval` made the counter count as unused.

**Fix.** A sequence also continues a dropped one of its name. A forward `setval` keeps the counter in use, unless it sets
the limit.

**Cost.** None.
