# F905: TRUNCATE restarted a sequence of another owner

- State: fixed
- Test: `tests/cluster/test_acting_role.py::test_only_the_owner_restarts_an_identity`

Found by a model-run test. A user with only `TRUNCATE` made a table that shares the sequence repeat its IDs.

**Cause.** `restart_owned_sequences` checked no privilege on the sequences.

**Fix.** It requires their ownership, as PostgreSQL does.
