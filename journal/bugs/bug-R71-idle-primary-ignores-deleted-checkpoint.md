# R71: An idle primary ignored a `checkpoint` that was deleted or had moved back

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_idle_primary_stops_if_the_checkpoint_is_deleted`
- Change: A primary stops within a lease period if `checkpoint` is deleted or moves back, instead of at its next checkpoint.

**Found by** a model-run review of the checkpointer.

**Symptom.** The primary kept running, and could acknowledge up to 64 more slots.

**Cause.** Its periodic read of `checkpoint` looked only for damage.

**Fix.** Both of its reads go through `Checkpointer::read_pointer`.

**Cost.** None.
