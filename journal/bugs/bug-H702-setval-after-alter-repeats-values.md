# H702: nextval repeated values after ALTER SEQUENCE and setval in one transaction

- State: fixed
- Test: `tests/cluster/test_sequence_calls.py::test_setval_after_alter_sequence_repeats_no_value_of_another_session`

**Found by** a model-run test.

**Symptom.** The values that another session took before the commit were returned again after it. No release has it.

**Cause.** The first fix of F307 gave the transaction a new counter, and the commit discarded the progress of the former
one.

**Fix.** Only a position that the other sessions cannot reach gets a new counter. A move back is refused, since neither
counter is safe for it unless `nextval` waits for the transaction.

**Cost.** A `setval` that moves the sequence back fails with 0A000 in the transaction that has changed its options.
