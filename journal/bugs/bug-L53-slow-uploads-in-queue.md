# L53: The upload queue made commits time out on a store with slow writes

- State: fixed
- Test: `tests/unit/object_store/upload_queue_test.cpp::applies_a_higher_limit_to_slow_uploads`

**Found by** a model-run test of restores and replication.

**Symptom.** On the `slow-map` profile, 11 of 24 transactions that each created 200 tables failed with 40001
after 30 s. Release 1 commits all in 7 s.

**Cause.** The fix of L03 limited a server to 320 concurrent uploads, which is 107 requests/s at 3 s each.

**Fix.** An upload leaves that limit after 500 ms, and then counts only toward a limit of 2,048. Uploads of up
to 3 s therefore start at 640 requests/s or more.

**Cost.** A timer for each upload. The queue is still first in, first out, so a small commit waits behind a
backlog.
