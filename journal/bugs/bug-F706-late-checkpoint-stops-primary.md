# F706: One late write of `checkpoint` stopped a healthy primary

- State: fixed
- Test: `tests/faults/test_late_checkpoint.py::test_primary_replaces_its_own_late_checkpoint`

Found by a model-run test. It exited with status 3, and said that the bucket was restored.

**Cause.** `Checkpointer::read_pointer` took every older pointer for a restore.

**Fix.** Any older pointer can be a late write. The primary waits for a later renewal, which fails after a restore, and then writes a checkpoint.
Other servers meanwhile use the pointer in `lease`, so a late pointer whose snapshot is deleted does no harm either. An absent `checkpoint` still
stops the primary. A first attempt tolerated only the pointers of failed writes, and missed that the store's client repeats an attempt that has timed
out.

**Test.** `tests/faults/test_late_checkpoint.py::test_primary_replaces_its_own_late_checkpoint`,
`test_servers_outlast_a_late_checkpoint_of_a_predecessor_without_its_snapshot`, and the simulator's `NoServerExitsIfOnlyTheCheckpointIsReplaced`,
which had 39 exits in 250 seeds.
