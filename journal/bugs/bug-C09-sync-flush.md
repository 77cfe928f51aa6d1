# C09: Sync did not flush

- State: fixed
- Test: `tests/cluster/test_client_connection.py::test_sync_flushes_before_the_next_statement_completes`

**Found by** a model-run test after release 1.

**Symptom.** The reply to a committed INSERT waited for the next statement of its pipeline.

**Cause.** Output was sent only when the input was empty, or at 64 KiB.

**Fix.** Sync schedules a flush within a millisecond, so fast pipelines still share packets.

**Cost.** None.
