# L13: A join waited twice in a store outage

- State: fixed
- Test: `tests/cluster/test_store_outages.py::test_join_does_not_repeat_a_read_that_timed_out`
- Change: In a store outage, a join fails after one read timeout instead of two.

**Found by** a model-run stress test.

**Symptom.** A join with an equality on a key failed after 8 s instead of 4 s.

**Cause.** The planner ignored the failed read of its row estimate, and the scan repeated the read.

**Fix.** A read that fails after more than 2 s ends the statement. A quick failure, such as a lack
of quota, is still ignored, because the scan may not need that read. The original query now runs on
the lookup path, so the test turns that path off.

**Cost.** None.
