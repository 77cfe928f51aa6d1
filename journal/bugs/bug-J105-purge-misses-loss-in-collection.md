# J105: A purge leaves the blocks of a manifest whose loss only the collector has met

- State: fixed
- Test: `tests/cluster/test_purge_orphans.py::test_purge_erases_the_blocks_of_a_manifest_that_the_collector_has_missed`

**Found by** a model-run test.

**Symptom.** A purge succeeded after the loss of a manifest and a `TRUNCATE`, and the blocks stayed.

**Cause.** A purge searched for orphans only if a release or a recovery point had recorded that some can exist.

**Fix.** A search follows every purge. [F614](bug-F614-orphans-keep-erased-value.md) has the design and the cost.

**Failed attempts.** A search in every purge without a history left the case with one. A flag from the collector
comes too late for a purge within the retention period, and the collector cannot tell a lost object from one that
a purge or its own earlier attempt has deleted. Listing the queued garbage again kept it in a backup for the whole
retention, so the search skips it.
