# F013: The expected failures of S01, S02 and L87 were not strict

- State: fixed
- Test: `tests/cluster/test_store_outages.py::test_empty_pool_refuses_no_lookup`, `tests/faults/test_staleness.py::test_replica_with_another_endpoint_answers_in_a_store_outage`

**Found by** a model-run review of the tests.

**Symptom.** Each of these tests could pass or fail without any effect on CI.

| Bug | Why its outcome could vary | Now |
|---|---|---|
| S01 | A fast store and a slow candidate could fit the limit | [Fixed](bug-S01-zone-loss-latency.md), and the test must pass |
| S02 | The fill raced 20 clients, which a loaded machine could slow below the quota | The replica's reads of the blocks are held. It is stopped while 200 connections send one lookup each, so they arrive together at an empty cache |
| L87 | A refusal counted as a pass if the test process was suspended past its end time | Every query must be answered, and the last one starts after that time |

Both remaining marks are strict, and accept only 40001, so a failed setup no longer counts as the expected failure. Each failed as expected in 10 of 10 runs with a load average
of 70 on 32 cores. No expected failure in `tests/` is without `strict=True`.

**Cost.** None.
