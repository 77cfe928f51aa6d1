# J952: Candidates that started together exceeded the request limit

- State: fixed
- Test: `tests/faults/test_store_behavior.py::test_candidates_that_start_together_stay_within_the_limit`

Found by a model-run test. With a limit of 300 requests/s, three candidates got 267 throttled requests, and needed 31 s for a primary instead of 13.

**Cause.** Without a primary, each checked the store at 3/4 of the limit ([S01](bug-S01-zone-loss-latency.md)), and learned of the others only through a 503.

**Fix.** Candidates without a grant take turns through a lease on one probe key, which expires after 2 s without a renewal. It only paces them, so a failed request for it stops no check.

| Attempt, with a limit of 200 requests/s | Runs with a 503 |
|---|---|
| The lease alone | 4 of 6, with three candidates. A candidate that has joined also polls the log, at first with 50 requests/s |
| The holder's own reads of the log count towards its 3/4 | 0 of 8 with three candidates, 2 of 2 with five. Each handover began with a full burst |
| **Also a pause of 0.5 s after a handover** | 0 of 8, and 0 of 2 |

**Rejected.** A smaller share would delay every start of a single candidate.

**Cost.** 8 requests/s for the holder, and 4 for each waiting candidate. A handover takes up to 0.75 s, and a candidate that follows one that crashed during its check waits 2.5 s.

**Test.** `tests/faults/test_store_behavior.py::test_candidates_that_start_together_stay_within_the_limit`, and `store_checks_test.cpp` in virtual time
