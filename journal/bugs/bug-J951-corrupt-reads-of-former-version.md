# J951: Two corrupt reads of a former manifest let a purge keep the value

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_corrupt_reads_of_a_former_version_leave_no_erased_value`

Found by a model-run test. The stored object was intact, and the purge gave no notice. The fix of J307 caused it.

**Cause.** The plan gave up the manifest's blocks as orphans. The search for orphans then read the manifest intact, and took its blocks as retained.

**Fix.** A purge fails with 40001 if an object that it has already read intact then reads as corrupt.
