# B05: A replica answered from a discarded history

- State: fixed
- Test: `tests/faults/test_restores.py::test_replica_stops_when_the_bucket_is_restored`

**Found by** a model-run test after release 1.

**Symptom.** It did so with `latest` too, and `/ready` stayed 200.

**Cause.** An absent next slot meant that the replica was current.

**Fix.** Each read of the log's end also requires the last applied slot, and the server exits without it.

**Cost.** One concurrent GET for each such read, `latest` included.
