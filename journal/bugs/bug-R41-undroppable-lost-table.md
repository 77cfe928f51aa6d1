# R41: A table that `--accept-loss-at-lsn` gave up could never be dropped

- State: fixed
- Test: `tests/faults/test_restores.py::test_accepted_loss_drops_a_table_without_its_version_and_replaces_a_fence`

**Found by** a model-run test of the operator's tools.

**Symptom.** DROP TABLE, DROP USER and the catalogs gave 40001 for ever. Without the users' objects, nobody
could log in.

**Cause.** The option only skipped the check.

**Fix.** The refusal names each table without its version or a map page, and the new snapshot omits it. A lost
fence is replaced. The loss of the users cannot be accepted. A table without a manifest or a block can be
dropped as before.

**Cost.** None.
