# F117: Waits for a sequence blocked unrelated queries

- State: fixed
- Test: `tests/cluster/test_lock_waits.py::test_waits_for_a_sequence_delay_no_query`

**Found by** a model-run test.

**Symptom.** While an upload was slow, 200 inserts with a serial default delayed a query of a cached table until it ended.

**Cause.** Each `nextval` blocked a query thread, and the pool adds at most 64 for long functions.

**Fix.** A thread in a `BlockingScope` does not count toward the concurrency of its pool, which starts another in its stead.

**Rejected.** A bound as for advisory locks would fail ordinary inserts. Restarting the statement instead of waiting never ends for one that needs several ranges.

**Cost.** Up to one thread for each session that waits at once. The threads stay until the server stops.
