# J504: A backup lacked the blocks of a returned manifest

- State: fixed
- Test: `tests/faults/test_accepted_losses.py::test_blocks_of_a_returned_manifest_reach_the_backup_through_its_successor`

Found by a model-run test of the fix of K101. The operator put a lost manifest back, and a commit replaced it before the next run. The backup succeeded
without the old blocks of the new manifest.

**Cause.** A pass skips each object whose transaction had ended at the backup's position. The children of a lost object are the exception: no pass saw them.

**Fix.** If a lost object has children, a pass probes the target for each child of a new object, up to the epoch of that loss.

**Cost.** Only after such a loss: one request to the target for each such old child of a changed manifest or page.

**Test.** `tests/faults/test_accepted_losses.py::test_blocks_of_a_returned_manifest_reach_the_backup_through_its_successor`.
