# Y704: A purge is counted before the orphans of a running search are deleted

- State: fixed
- Test: `tests/unit/history/orphan_search_test.cpp::counts_the_searched_purges_after_their_orphans_and_ends_after_a_day`

**Found by** a model-run test.

**Symptom.** `fenceline_erased_purges` rose up to one retention period early, if a repeated search was running at the purge.

**Cause.** That search logged its orphans for no purge, and the purge's own search skipped them as queued garbage.

**Fix.** The orphans of any search belong to the first purge that still awaits its own.

**Cost.** None.
