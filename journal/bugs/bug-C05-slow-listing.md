# C05: A slow listing stopped truncation and collection

- State: fixed
- Test: `tests/faults/test_store_behavior.py::test_truncation_and_collection_continue_with_slow_listings`

**Found by** a model-run test after release 1.

**Symptom.** With listings of 3.5 s nothing was deleted, without a warning.

**Cause.** Each listing was aborted as a stalled GET.

**Fix.** A stalled attempt continues beside its duplicate, each page has its own timeout, and a failing
listing is logged.

**Cost.** None.
