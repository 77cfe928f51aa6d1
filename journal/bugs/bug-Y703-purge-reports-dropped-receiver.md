# Y703: A purge failed with 42P01 for a staging table that a job dropped meanwhile

- State: fixed
- Test: `tests/cluster/test_purge_changed_receivers.py::test_purge_can_be_retried_if_the_receiver_loses_its_name`

**Found by** a model-run test of the fix of [Y303](bug-Y303-deleted-value-in-received-files.md), which caused it. No release has it. A script could take the error for "nothing to purge".

**Cause.** The rewrite of a receiver resolves its name before it compares its ID.

**Fix.** A name that no longer means a table gives 40001 too.

**Cost.** None.
