# K101: An object that returned to the source never reached the backup

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_object_that_returns_to_the_source_reaches_the_backup`

Found by a model's reading of the fix of F001, and reproduced by a model-run test. A recovery point gave up a block, the backup omitted it, and the
operator put it back into the source. Every later run succeeded without it.

**Cause.** A pass skips each object whose transaction had ended at the backup's position.

**Fix.** Each run probes the objects that were given up. If the source has one with a new content and the backup lacks it, a walk of the backup's
metadata finds its checksum, and it is copied with its children.

**Cost.** Only after a recovery point: at most one more request per second to the source, and a walk for each start while such an object is damaged.

**Test.** `tests/faults/test_accepted_losses.py::test_object_that_returns_to_the_source_reaches_the_backup`.
