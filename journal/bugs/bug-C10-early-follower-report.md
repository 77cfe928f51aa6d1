# C10: An early follower report dereferenced an empty optional

- State: fixed
- Test: `tests/unit/replication/replication_node_test.cpp`, `refuses_a_follower_that_reports_during_construction`

**Found by** a model-run review.

**Symptom.** None observed; a crash was possible.

**Cause.** The stream accepted followers before the protocol node was constructed.

**Fix.** A follower that reports during construction is refused, and reconnects. Without the fix,
the test ends with SIGSEGV.

**Cost.** None.
