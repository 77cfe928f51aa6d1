# R22: A late lease renewal stopped its holder at the second read

- State: fixed
- Test: `tests/unit/replication/protocol_node_test.cpp`, `holder_continues_after_reading_its_late_renewal_twice`

**Found by** `make test-minio` at a load of 130 on 32 cores.

**Symptom.** After renewals had timed out, three primaries exited with "`lease` moved back" by one
renewal.

**Cause.** MinIO applied a timed-out renewal after its successor. By reading, the holder forgot that
failed write when it first read it, so it took a second read, after another timeout, for a restore.
The test shows that sequence; the logs do not record the reads.

**Fix.** It forgets a failed write only if that was applied in order. A store that applies a
conditional write late breaks the protocol's assumption, and could replace a log slot in the same
way. That has not been seen.

**Cost.** None.
