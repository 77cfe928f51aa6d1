# B10: A store with non-atomic preconditions passed the start-up check

- State: fixed
- Test: `tests/faults/test_store_behavior.py::test_refusal_of_a_non_atomic_store_stands_until_it_is_deleted`

**Found by** a model-run test after release 1.

**Symptom.** 2 of 20 starts passed with a race window of 1 ms, and systemd restarted until one did.

**Cause.** The check had three rounds, and its refusal was not recorded.

**Fix.** It races until such a store would pass under 1 start in 1,000 (`store_checks_test.cpp`), and a
refusal stays in `store-refusal`. On a slow store it ends after 5 s with a warning.

**Cost.** About 2,200 PUTs at each start of a candidate.
