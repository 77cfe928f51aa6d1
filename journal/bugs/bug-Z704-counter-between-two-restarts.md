# Z704: RESTORE repeats the values that a committed transaction took between two RESTARTs

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_skips_the_values_between_two_restarts_of_an_earlier_transaction`
- Change: `RESTORE` skips the values that an earlier transaction took between two `RESTART`s, or before it dropped the sequence.

Found by a model-run review of the fix of [Z702](bug-Z702-restore-ignores-uncommitted-restart.md). The restored rows' own IDs are skipped as usual.

**Cause.** Each `RESTART` creates a counter. No committed definition names one that the same transaction has replaced, so the history cannot find it.

**Fix.** The commit names each such counter that was used, in a `CounterRewind` whose ID has a prefix for the sequence. A restore then reads it like any other counter.

**Rejected.** A rewind of the committed counter would hide a preceding `setval` to the limit.

**Cost.** About 40 bytes in such a commit. Release 4 ignores them, and its own commits lack them.
