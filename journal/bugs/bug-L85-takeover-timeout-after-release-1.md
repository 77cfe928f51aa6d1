# L85: After a primary of release 1, a damaged `checkpoint` made every takeover time out

- State: fixed
- Test: `tests/unit/replication/protocol_node_test.cpp::takes_over_with_damaged_checkpoint_and_lease_without_next_slot`

**Found by** a model-run test of the fix of L57.

**Symptom.** No candidate became the primary, and the log gained a fence about every 25 s.

**Cause.** A lease of release 1 records no slot, so the check after the fence waited for the listing delay of 10 s.
That exceeded the write timeout of 6 s, and the candidate released the lease, again without a slot.

**Fix.** Once the fence is stored, its timeout is extended by the listing delay if the previous lease records no slot.
A fence that is not stored has the same timeout as before.

**Cost.** After such a lease, a candidate that stores its fence but cannot read `checkpoint` keeps the lease 10 s longer.
