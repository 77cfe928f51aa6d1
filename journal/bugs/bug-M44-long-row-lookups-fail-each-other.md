# M44: Concurrent lookups of long rows failed each other instead of waiting

- State: fixed
- Test: `tests/faults/test_long_rows.py::test_concurrent_lookups_of_long_rows_wait_for_memory`, `test_lookup_does_not_wait_for_a_client_that_does_not_read`
- Change: Concurrent lookups of long rows wait for memory instead of failing with 53200.

**Found by** a model-run stress test.

**Symptom.** With 24 clients, values of 30 MB and a budget of 256 MiB, 15 to 22 of 48 lookups gave
53200. Release 1 refuses them too.

**Cause.** The encoded row was reserved after the statement had returned its batch, when it could no
longer restart. Output buffers belong to sessions, whose memory the queue does not wait for. Nor did it
wait for the first attempt of a lookup, which charges no account.

**Fix.** An attempt whose first batch has a row above 128 KiB extends its grant by the batch and that row's
encoding, and restarts if that is refused. The row is encoded within the grant. The statement stays active
while its client receives 256 KiB in each 3 s, so nobody waits longer for a client that has stopped. The
queue also waits for the decoding of large row groups, and for up to 3 s for other memory of no account.
The text of a `bytea` had two unreserved temporary copies, and is now converted in parts.

A statement that has sent rows still cannot wait: a later batch that needs more than the first can fail.

**Cost.** A result above 16 KiB has the size of each row estimated. A smaller one has one more comparison.
