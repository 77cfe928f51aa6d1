# O05: `verify` waited for ever for an unreachable store

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_verify_fails_if_the_store_never_answers_its_listing`
- Change: `verify` fails with a message when the store is unreachable.

**Found by** a model-run test of the operator's tools.

**Symptom.** No output after 95 s.

**Cause.** Its listing had no deadline.

**Fix.** Each page has 60 s, and the audit of the log ends at the first request that fails for its whole
timeout.

**Cost.** None.
