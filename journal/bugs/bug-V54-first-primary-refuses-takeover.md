# V54: A database's first primary did not replace a successor with another endpoint

- State: fixed
- Test: `tests/faults/test_takeover.py::test_first_primary_replaces_its_successor_with_another_endpoint`

**Found by** a model-run test of the fix of [R97](bug-R97-alias-candidate-starts-in-outage.md).

**Symptom.** The primary was paused, and a standby with another endpoint took over and crashed. The resumed server logged
`not taking over`, so the cluster had no primary.

**Cause.** The evidence for a shared store was two different leases, read as a follower. The first primary reads none
before it leads, so it had seen only the successor's last one.

**Fix.** A server's own acquisition is evidence too: whoever replaces that lease writes to the same store.
