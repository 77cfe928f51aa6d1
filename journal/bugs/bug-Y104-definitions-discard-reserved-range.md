# Y104: Two definitions of a sequence discard each other's reserved range

- State: fixed
- Test: `tests/cluster/test_sequences.py::test_sessions_with_different_options_share_the_reserved_range`

**Found by** a model-run test.

**Symptom.** Beside an open `ALTER SEQUENCE`, or a statement that began before its commit, each `nextval` needed a commit.

**Cause.** A caller with another definition than the reserved range always replaced that range.

**Fix.** It takes the next reserved value if its own definition gives the same one, and includes the end of the range.

**Cost.** Callers with different increments still replace each other's range.
