# F611: No purge finds a table that a recovery has dropped

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_finds_a_table_that_a_recovery_has_dropped`

**Found by** a model-run test.

**Symptom.** The purge gave 42P01, and `AS OF` still returned the rows.

**Cause.** `reincarnate` drops a table without a commit.

**Fix.** Each table that had the name and is absent counts as dropped (F604). `reincarnate` also adds its
`TableLink`.

**Cost.** None.
