# L21: A piece that no next owner could load blocked a drain

- State: fixed
- Test: `tests/faults/test_unloadable_pieces.py::test_drain_ends_although_an_object_is_unreadable`

**Found by** a model's reading of the fill, and reproduced by the tests in that file.

**Symptom.** `fenceline_drain_replica` never returned if a block or a manifest was missing or corrupt
in the store and in no cache. A piece larger than the next owner's `--disk-cache` would do the same,
but in three attempts the planner's limit for each member kept it out of the plan. Release 1 has no
drain.

**Cause.** A range moved only once its next owner held every piece, or was full.

**Fix.** A range's copy counts as complete without a piece that exceeds the capacity, or that no peer
supplied and the store returned missing or corrupt three times. The fill still retries it, and
`cached_fraction` stays below 1. An outage or throttling of the store still delays the move.

**Cost.** None.
