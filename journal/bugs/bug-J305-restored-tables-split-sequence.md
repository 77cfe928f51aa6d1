# J305: Restored tables that shared a sequence return the same IDs

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_tables_share_a_sequence_although_one_had_got_a_new_one`

**Found by** a model-run test.

**Symptom.** One table had got a new sequence before the restores, and kept it. The other one got a copy.

**Cause.** The new sequence was not recorded as the successor, and it also preceded an existing copy.

**Fix.** The restore marks it as a copy if the user owns it. An existing copy comes first, and skips the new
sequence's values.

**Cost.** That restore locks the new sequence exclusively.
