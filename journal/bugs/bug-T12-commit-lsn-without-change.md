# T12: `fenceline_commit_lsn()` was 0 after an idempotent retry

- State: fixed
- Test: `tests/cluster/test_lock_handover.py::test_commit_lsn_covers_what_a_write_without_effect_has_read`
- Change: After a write that changes nothing, `fenceline_commit_lsn()` covers everything that the write has read.

**Found by** a model-run test of known issues.

**Symptom.** A replica answered without the row, although `min_lsn` had the position of the acknowledged
retry.

**Cause.** A commit without changes has no position of its own, and left the value unchanged.

**Fix.** It takes the position of the server after its predecessors have committed. The recording clients of
tests/faults recognized such a commit by its unchanged value; they now use their model, and require a position
that covers their previous change.

**Cost.** None.
