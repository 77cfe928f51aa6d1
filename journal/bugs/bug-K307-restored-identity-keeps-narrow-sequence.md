# K307: A restored identity column keeps a narrower sequence

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_identity_sequence_gets_the_restored_type_of_its_column`

**Found by** a model-run test.

**Symptom.** After a change to `smallint` was undone, the `bigint` column's sequence still ended at 32,767.

**Cause.** Only a copy of a sequence was widened.

**Fix.** The sequence of an identity column is widened too.

**Cost.** None.
