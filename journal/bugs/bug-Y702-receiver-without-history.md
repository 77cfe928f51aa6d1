# Y702: Without a history, a deleted value stays in a detached partition

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_without_a_history_rewrites_a_receiver`

**Found by** a model-run test.

**Symptom.** With `--history-retention=0`, Y303 remained: the purge succeeded, and the detached table kept the value.

**Cause.** A commit that skips the history records only an undirected link, so `ReceivedRows` never learns of the transfer.

**Fix.** That of [Z103](bug-Z103-deleted-value-in-moved-partition.md), which needs no history.

**Rejected.** Updating `row_holders` in `skip_commit` would have covered only receivers without partitions, and raced with `HISTORY` records.

**Cost.** See Z103.
