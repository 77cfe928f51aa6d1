# F510: A restored default uses an unrelated sequence of the same name

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_tables_share_the_copy_of_their_dropped_sequence`

**Found by** a model-run test.

**Symptom.** The invoice numbers were 1, 2, 3, 1, and the other sequence advanced.

**Cause.** The name was the fallback for a dropped sequence.

**Fix.** The table gets a copy of the dropped sequence, which later restores of other tables find by
`original_id`. A column that already has a new sequence keeps it. Each named sequence is locked, so a
concurrent rename cannot leave a stale name.

**Cost.** The search for a copy loads all definitions.
