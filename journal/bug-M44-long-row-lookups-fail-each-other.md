# M44: Concurrent lookups of long rows fail each other instead of waiting

- State: open
- Test: `tests/faults/test_long_rows.py::test_concurrent_lookups_of_long_rows_wait_for_memory`
- Known issue: Many concurrent queries that each return rows of tens of megabytes can fail with 53200 instead of waiting for each other. Retry, or raise `--query-memory`.

**Found by** a model-run stress test.

**Symptom.** With 24 clients, values of 30 MB and a budget of 256 MiB, 15 to 22 of 48 lookups gave
53200. Release 1 refuses them too.

**Cause.** The encoded row is reserved after the statement has returned its batch, when it can no
longer restart. Output buffers belong to sessions, whose memory the queue does not wait for.

**Fix.** None attempted. The encoding would have to use the statement's grant, and the queue would
have to wait for clients that are reading.

**Cost.** None.
