# R54: A server on a refreshed copy followed the primary of the original

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_replica_on_a_refreshed_copy_does_not_follow_the_original`
- Change: A server on a copy applies only the commits in that copy, also after the copy is refreshed.
- Upgrade: Give all servers the same bucket name in `--store`, and preferably the same `--endpoint`. A server that uses an alias of the bucket only polls the store.

**Found by** a model-run test of restores and replication.

**Symptom.** After a second copy, the replica applied commits that its bucket lacked.

**Cause.** The fix of R06 took any change of `lease` as proof that its holder writes to this bucket.

**Fix.** `lease` also records a hash of the bucket and prefix alone, and a holder with another one is never
followed. With another endpoint, or behind an earlier release, nothing proves that the bucket is the same.
`StreamVerifier` then applies streamed slots only after it has read the last of them from the server's own store,
and follows only while the lease is renewed there
(`test_replica_on_a_mirror_with_the_same_path_applies_only_its_own_slots`). Answers to probes carry the location,
so neither side takes slots or a lease holder's position from the other. A server on a mirror that is refreshed
within every lease period is still listed among the original's followers. Two stores that have the same endpoint
URL, bucket and prefix on different machines are not distinguished.

**Cost.** Optional fields in `lease` and in answers to probes. Behind a primary with another endpoint or of
release 1, a server lags by one more GET, reads `lease` at each poll, and needs the store to advance and to
confirm its position.
