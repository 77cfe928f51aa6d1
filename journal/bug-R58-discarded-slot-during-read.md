# R58: A `latest` read can include a slot that a restore has just discarded

- State: open
- Test: `tests/unit/log/log_reader_test.cpp::excludes_discarded_slot_that_is_streamed_during_read`
- Known issue: If a backup is restored under running servers, a `latest` read in progress can show a commit that the restore discarded, before the replica exits at its next read of the log; stop every server before a restore.

**Found by** the protocol simulator.

**Symptom.** A read of the log began after a restore and succeeded, although the stream had delivered a
discarded slot in the meantime.

**Cause.** A pass checks the history up to the slot that it found absent, but its callers use the state at its
end.

**Fix.** None. Reading on until the state is checked never ends under steady commits (L02). Callers would have
to use the checked position, or the stream would have to wait for the pass. The simulator's `start_latest_reads`
judges the state at the start of a read because of this bug, and must judge it at the end once this is fixed.

**Cost.** None.
