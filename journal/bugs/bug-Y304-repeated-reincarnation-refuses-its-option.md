# Y304: After a failure, the same `reincarnate --accept-loss-at-lsn` command was refused

- State: fixed
- Test: `tests/faults/test_repeated_reincarnation.py`

Found by a model-run test, for a failure between the swaps of `checkpoint` and of `lease`. A run of 12 kinds of loss against a failure at each write then showed three causes.

**Cause.** The value is a hash of the problems, which the failed run had changed:

1. Its checkpoint records the lost objects, drops tables, ends the history and replaces fences, so fewer problems remain.
2. The fence of an earlier point lies far ahead. Without the checkpoint, it shows a gap in the log, which is one more problem.
3. A lost `lease` is still lost after the swap of `checkpoint`, but the point is now the newest one.

**Fix.** A value with the LSN of the newest point selects it if that point loses only what its state already records as given up. A lost `lease` counts as such while `identity` has the former incarnation,
because no server can have started. The value of an earlier point no longer depends on the problems of the log, all of whose later slots it gives up anyway.

**Rejected.** The audit could ignore the fence of a failed run. But that fence also keeps servers from starting on the half-recovered bucket, and it would hide the slot before it from the listing.

**Test.** `tests/faults/test_repeated_reincarnation.py`.
