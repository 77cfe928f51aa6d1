# R15: `reincarnate` accepted a missing fence, and leaked uploads when repeated

- State: fixed
- Test: `tests/faults/test_restores.py::test_repeated_reincarnation_collects_the_uploads_of_a_discarded_epoch`
- Change: A repeated `reincarnate` no longer leaves the uploads of a discarded history.

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` failed after a successful run. After an interrupted run, the uploads of discarded epochs
stayed for ever.

**Cause.** Fences were not checked, and the second run listed only the epochs after the first run's fence.

**Fix.** It reads each fence, and lists from the last epoch that has a transaction.

**Cost.** None.
