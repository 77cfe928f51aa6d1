# H603: A restored table and its staging table get different sequences

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_table_and_its_staging_table_share_their_sequence_again`

**Found by** a model-run test.

**Symptom.** With the first fix of F510, both returned the same IDs.

**Cause.** The owner never looked for an earlier copy, and the other table could take a clone's.

**Fix.** The owner adopts an unowned copy, and a clone's sequence has no `original_id`. A copy by release 3 is
found by its name and that of its table.

**Cost.** The restore of a dropped table with a sequence loads all definitions.
