# Y305: A backup of a copy connected to the primary of the original

- State: fixed
- Test: `tests/faults/test_backup_link.py`

Found by a model-run test. The `lease` of a copy names the original's primary. A backup of that copy kept that primary from deleting garbage and purged objects, and made its backup lag look healthy.

**Cause.** `PrimaryLink` connected to any holder, without the comparison of stores that servers make.

**Fix.** That comparison is now the class `HolderCheck`, which servers and the backup both use. With another endpoint, the backup keeps reading `lease`, and disconnects once that stops changing.

**Cost.** With another endpoint than the primary's, the backup connects only after two renewals. With another bucket name, such as an alias, it does not connect.

**Test.** `tests/faults/test_backup_link.py`.
