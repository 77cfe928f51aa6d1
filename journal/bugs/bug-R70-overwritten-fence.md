# R70: A replica and `verify` accepted an overwritten fence

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_replica_and_verify_detect_an_overwritten_fence`
- Change: `verify` reports a fence that is damaged or overwritten, and a server stops if `checkpoint` shows that it has missed one.

**Found by** a model-run test of the log, after MinIO had applied a conditional write late (R22).

**Symptom.** A former primary's COMMIT slot replaced its successor's fence. A lagging replica answered `latest`
reads with that commit, which the primary did not have, until the next slot. `verify` exited with 0.

**Cause.** Nothing compared the epoch of `checkpoint` with the applied slots, and `verify` checked only that the
key of a fence exists.

**Fix.** A read of the log stops the server if `checkpoint` has a later epoch at a position that the server has
reached. `verify` decodes each fence. Such a store still breaks the protocol's assumption: a `local` read can show
the slot before the check, and so can any read before the successor's first checkpoint or next slot.

**Cost.** None.
