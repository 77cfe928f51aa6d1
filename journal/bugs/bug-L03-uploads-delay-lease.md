# L03: Write load cost the primary its lease

- State: fixed
- Test: `tests/unit/object_store/upload_queue_test.cpp::limits_concurrent_uploads_and_extends_the_deadlines_of_a_backlog`
- Change: Many concurrent uploads no longer cause a takeover.

**Found by** a model-run test of the log.

**Symptom.** 24 sessions that each wrote 2,000 partitions caused a takeover.

**Cause.** Thousands of concurrent uploads saturated the transfer thread and the store's request limit.

**Fix.** A server runs at most 320 uploads. Requests of the log have their own thread, and one that is
throttled pauses the uploads for 200 ms. A queued upload's timeout counts from the last success.

**Cost.** One thread. An upload can wait behind those of other transactions.
