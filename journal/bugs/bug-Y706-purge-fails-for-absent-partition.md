# Y706: Every purge failed with 40001 after a receiver had dropped an emptied partition

- State: fixed
- Test: `tests/cluster/test_purge_changed_receivers.py::test_purge_succeeds_after_the_removal_of_an_emptied_partition`

**Found by** a model-run test of the fix of [Y303](bug-Y303-deleted-value-in-received-files.md), which caused it. No release has it.

**Cause.** The history does not record each way in which a partition becomes empty, nor the removal of an empty one. So the purge kept naming it for a rewrite, which took its absence for a conflict.

**Fix.** An absent partition needs no rewrite. It can have been detached since the purge named it, so the purge names the partitions again, until no further one is absent.

**Cost.** Such a purge is planned three times instead of twice, until the transfer expires.
