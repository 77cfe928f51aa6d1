# T09: The next writer saw a structure change that later failed

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_next_writer_does_not_see_a_definition_whose_commit_fails`
- Change: The next writer of a table no longer sees an `ALTER TABLE` whose commit then fails.

**Found by** a model-run test of recorded histories.

**Symptom.** COPY and SELECT gave 42703 for a column whose DROP failed, and Describe showed a column that
never existed.

**Cause.** A lock holder adopts the proposed version, and planning does not wait for its decision.

**Fix.** A commit that changes any definition version keeps its locks until it is decided, so a proposed
version differs only in rows. That covers grants and partitions too, and needs no wait at each place that
plans.

**Cost.** Structure changes of one table no longer share log slots with its next writer.
