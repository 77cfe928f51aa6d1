# R06: A server on a copy followed the primary of the original

- State: fixed
- Test: `tests/faults/test_restores.py::test_replica_on_a_copy_does_not_follow_the_primary_of_the_original`
- Change: A server on a copy of a bucket no longer follows the primary of the original.

**Found by** a model-run test of the operator's tools.

**Symptom.** Without `reincarnate`, the copy showed later changes of the original, and checkpointed references
to objects that it lacked.

**Cause.** The copied lease names the original's primary, and the copy has the same peer secret.

**Fix.** The lease records a hash of its holder's endpoint, bucket and prefix. With another hash or none, a
server follows the holder only once it has seen the lease change in its own bucket. Refusing another location
would lock out servers that reach one bucket by different URLs, and would not cover release 1.

**Cost.** An optional field in `lease`. Behind a primary of release 1 or with another URL, a starting server
opens its stream up to a quarter of a lease period later.
