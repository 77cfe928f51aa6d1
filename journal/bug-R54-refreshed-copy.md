# R54: A server on a refreshed copy follows the primary of the original

- State: open
- Test: `tests/faults/test_log_reads.py::test_replica_on_a_refreshed_copy_does_not_follow_the_original`
- Known issue: A server on a copy that was not reincarnated follows the original's primary once the copy is refreshed, and then shows the original's commits or fails with 40001; stop a copy's servers before copying again, and run `fenceline reincarnate` before starting them.

**Found by** a model-run test of restores and replication.

**Symptom.** After a second copy, the replica applied commits that its bucket lacked.

**Cause.** The fix of R06 takes any change of `lease` as proof that its holder writes to this bucket.

**Fix.** None. A copied renewal has the same bytes as a real one. Following only a holder with the same URL
would take the stream from servers that reach one bucket by different URLs, and from those behind a primary of
release 1.

**Cost.** None.
