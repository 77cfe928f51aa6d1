# C02: A timeout or cancel request waited for a stalled store

- State: fixed
- Test: `tests/cluster/test_cancellation.py::test_interrupts_a_wait_for_a_stalled_read`

**Found by** a model-run test after release 1.

**Symptom.** The statement outlasted its timeout, and an INSERT still committed.

**Cause.** Waits for reads and uploads did not check for an interruption.

**Fix.** They check every 50 ms, and leave a shared read running. A commit checks once more before its
proposal.

**Cost.** None.
