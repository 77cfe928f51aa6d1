# R58: A `latest` read could include a slot that a restore had just discarded

- State: fixed
- Test: `tests/unit/log/log_reader_test.cpp::excludes_discarded_slot_that_is_streamed_during_read`
- Change: A `latest` read that begins after a restore no longer shows a discarded commit that reaches the replica during the read.

**Found by** the protocol simulator.

**Symptom.** A read of the log began after a restore and succeeded, although the stream had delivered a
discarded slot in the meantime.

**Cause.** A pass checked the history up to the slot that it found absent, but its callers used the state at its
end. A statement took its snapshot later still.

**Fix.** If the stream delivers the absent slot before the pass ends, the pass reads it again and compares the
checksums. It also compares every read that the stream overtakes. A statement whose snapshot is past the checked
position reads the log once more (`latest_read_returns_no_commit_that_it_has_not_compared_with_the_log`). The simulator's `start_latest_reads` judges
the state at the end of a read again.

**Cost.** One more round trip in a `latest` read during which a slot arrives, and a second read of the log if a
commit arrives between the first and the statement's snapshot.
