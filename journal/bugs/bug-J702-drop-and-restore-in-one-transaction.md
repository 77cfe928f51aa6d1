# J702: DROP TABLE and RESTORE in one transaction repeat IDs

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_skips_the_values_of_a_copy_that_its_transaction_has_dropped`

**Found by** a model-run test.

**Symptom.** The restored sequence returned the values of the copy that the transaction had dropped.

**Cause.** Only committed drops were searched.

**Fix.** Those of the transaction are searched too.

**Cost.** None.
