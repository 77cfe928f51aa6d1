# H604: RESTORE misses an owned sequence without a default, and a reversed one

- State: fixed
- Test: `tests/cluster/test_restore_meaning.py::test_owned_sequence_follows_the_restored_values`

**Found by** a model-run test.

**Symptom.** The sequence returned the restored IDs.

**Cause.** A partition's restore visited only defaults, and an adopted sequence kept its direction.

**Fix.** It visits the owned sequences too, and an adopted one takes the former direction.

**Cost.** None.
