# L71: Nothing reported why a drain waited for a block that the store denies

- State: fixed
- Test: `tests/faults/test_unloadable_pieces.py::test_denied_block_is_logged_and_the_drain_ends_once_it_is_readable`
- Change: A replica logs `cannot fill the cache` with the key of a block that the store denies.

**Found by** a model-run test of drains.

**Symptom.** While one block gave 403, `fenceline_drain_replica` did not return, and the new owner logged nothing.
The call returned 8 s after the access was restored.

**Cause.** The fill retried the read without a message.

**Fix.** It logs the error every 10 s. The drain still waits, by design: unlike damage, a denial can apply to the
new owner alone, and the drained replica would then be the only one that can read the block.

**Cost.** None.
