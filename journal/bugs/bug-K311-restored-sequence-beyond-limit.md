# K311: A restored sequence shows a last_value beyond its limit

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_exhausted_sequence_is_restored_at_its_limit`

**Found by** a model-run test.

**Symptom.** An exhausted sequence had a position that `setval`, and so a dump, refuses.

**Cause.** The restore stores the next unused value.

**Fix.** Such a position reads as the limit, already returned. The stored value applies again once the limit is
raised.

**Cost.** None.
