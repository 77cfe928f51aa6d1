# Y702: Without a history, a deleted value stays in a detached partition

- State: open
- Test: `tests/cluster/test_purge_receivers.py::test_purge_without_a_history_rewrites_a_receiver`

**Found by** a model-run test.

**Symptom.** With `--history-retention=0`, Y303 remains. `VACUUM FULL` of the receiver before the purge erases the value.

**Cause.** A commit that skips the history records only an undirected link, so `ReceivedRows` never learns of the transfer.

**Fix.** None was tried. `HistoryState::skip_commit` could update `row_holders`, if the commit carried its row transfers.

**Cost.** Open, with an expected failure.
