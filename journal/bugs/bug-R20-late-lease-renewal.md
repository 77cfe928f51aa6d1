# R20: A late lease renewal stopped a standby

- State: fixed
- Test: `tests/unit/replication/protocol_node_test.cpp::standby_stops_only_if_a_lease_that_moved_back_expires`

**Found by** a model-run load test on MinIO.

**Symptom.** A server exited with "the bucket was restored", although it was not.

**Cause.** The store appeared to apply a conditional PUT that had timed out after its successor, so `lease`
moved back. Only the holder tolerated that.

**Fix.** A standby that reads an older lease of the same epoch waits, because the holder either overwrites it
or exits. It stops only if that lease expires. A holder that has released the lease releases it again. A late
write across a takeover, or just before the holder dies, still looks like a restore; such a store lacks the
atomic writes that the protocol assumes. The fix was not run against MinIO.

**Cost.** A standby notices a restore up to one lease period later.
