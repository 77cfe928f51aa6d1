# L70: Slow uploads used every file descriptor

- State: fixed
- Test: `tests/unit/object_store/upload_queue_test.cpp::uses_at_most_half_of_the_file_descriptors`
- Change: Concurrent uploads use at most half of the file descriptor limit.

**Found by** a model-run test of uploads.

**Symptom.** With a hard limit of 1,024 and uploads of 5 s, ten transactions that each created 200 tables all
failed, and the primary could not accept connections.

**Cause.** The limit of 2,048 concurrent uploads ignored `RLIMIT_NOFILE`.

**Fix.** The limit is at most a quarter of the file descriptor limit at start-up. Half was too many, because a
hedged upload has two connections. Also checked: cancellation and
`statement_timeout` end a statement whose uploads are queued.

**Cost.** Fewer concurrent uploads below a limit of 8,192. At 1,024, four of those ten transactions reach the
commit timeout, and the stalled uploads of one transaction can delay the others.
