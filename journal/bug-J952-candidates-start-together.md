# J952: Candidates that start together exceed the request limit

Found by a model-run test. With a limit of 300 requests/s, three candidates got 267 throttled requests, and needed 31 s for a primary instead of 13.

**Cause.** Without a primary, each checks the store at 3/4 of the limit ([S01](bug-S01-zone-loss-latency.md)), and learns of the others only through a 503.

**Open.** No fix was built. A smaller share would delay every start of a single candidate.

**Test.** `tests/faults/test_open_bugs.py::test_candidates_that_start_together_stay_within_the_limit` (expected failure)
