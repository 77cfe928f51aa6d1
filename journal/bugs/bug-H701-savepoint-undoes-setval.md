# H701: ROLLBACK TO SAVEPOINT undid setval after an earlier ALTER SEQUENCE

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_setval_belongs_to_the_savepoint_of_the_last_alter_sequence`

**Found by** a model-run test.

**Symptom.** `ALTER SEQUENCE; SAVEPOINT; setval; ROLLBACK TO` lost the position, so IDs repeated. Conversely, a `setval`
after `RESTART` survived the rollback of a second `ALTER SEQUENCE`. In PostgreSQL, a position belongs to the last `ALTER
SEQUENCE`.

**Cause.** The first fix of F307 recorded the new counter at the savepoint level of `setval`. A second `ALTER SEQUENCE`
shared its counter with the first. The fix of H702 corrected only positions within the committed bounds.

**Fix.** `ReplacedCounters` lasts for the transaction. After a rollback to a savepoint, it stores a counter of `setval`
again if the options for which it was made are still in force. `ALTER SEQUENCE` copies a counter that only its
transaction uses. A first version also copied it under an open cursor, which computes ahead, and so repeated the
cursor's values.

**Cost.** One more commit for an `ALTER SEQUENCE` of a sequence that its transaction has created or restarted, and used.
A rollback leaves a gap, where PostgreSQL has none, on a committed counter, under an open cursor, and after an `ALTER
SEQUENCE` that changes no option.
