# B303: A pause of 1.3 s caused refusals far below the request limit

- State: fixed
- Test: `tests/unit/object_store/quota_divider_test.cpp`
- Change: A server that was only paused may borrow quota while the cluster's lookups fit the limit.

**Found by** a model-run test.

**Symptom.** After a pause of the primary or a replica, 4 to 21 lookups were refused at 23% of the limit. No release had this.

**Cause.** A follower counts as unreachable after 1 s without a report, and then received the grant of an overload. One that is really cut off receives no grant, and limits itself.
