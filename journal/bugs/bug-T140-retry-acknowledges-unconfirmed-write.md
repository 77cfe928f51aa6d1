# T140: A retry acknowledged a commit whose slot write had no outcome yet

- State: fixed
- Test: `tests/faults/test_commit_confirmation.py::test_retry_waits_for_a_commit_that_is_visible_before_its_write_has_an_outcome`

**Found by** the [transaction simulator](../transaction-simulator.md), in 1 of its first 6,000 seeds, and in 10 of 1,500 once it
also stalled the responses of writes. Release 2 has it.

**Symptom.** After 08007, a retry got 23505, or committed with `ON CONFLICT DO NOTHING`, although `lease` did not record the slot
of the first attempt. As in R80, a copy of the bucket could then lack that commit and be accepted.

**Cause.** The fix of R80 assumed that a primary applies its own slot when the write has an outcome, and marked a late commit only
then. But a read of the log applies it earlier if only the response is delayed: a `latest` read, or the polls of a primary whose
lease has expired. After the commit timeout, such a commit was visible, and was neither a predecessor nor marked.

**Fix.** Reporting an unknown outcome tells `LeaseKeeper` the index of the slot. From the moment that slot is applied, by any path,
23505 and a commit without changes wait until `lease` records it. Marking the log's end at the time of the report was rejected: the
read can also follow the report, as it does in the test.

**Cost.** None without an unknown outcome.
