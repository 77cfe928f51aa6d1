# B03: An incomplete copy was accepted

- State: fixed
- Test: `tests/faults/test_restores.py::test_copy_that_lacks_only_commits_after_the_last_renewal_is_refused`
- Change: A copy that lacks any commit acknowledged before the copy began is refused. Each commit waits for one more write to the store.

**Found by** a model-run test after release 1.

**Symptom.** A key-by-key copy lacked commits that were acknowledged before it began, and `verify` and
`reincarnate` accepted it.

**Cause.** Its listing omitted the newest slots, and no object recorded the end of the log.

**Fix.** Each renewal records the next slot in `lease`. That alone left out the commits since the last renewal,
so a commit is now acknowledged only once a lease records its slot. The wait outlives the term: a release, or a
successor's renewal, also ends it (`test_former_primary_acknowledges_a_commit_that_its_successor_records`). Its
only failure is 08007 at the commit timeout. A lease that replaces a lost one records the end of the log too.
The simulator checks the invariant at each acknowledgment and each write of `lease`, and detects the planted
defect `OmitsLastSlotFromLease`.

Writing the lease concurrently with the slot would save the round trip, but a crash between the two would look
like a lost commit. A primary of release 1 records no slot, so copies of its bucket remain unverifiable.

**Cost.** A third serial PUT for each commit, shared among concurrent commits. Median latencies on the `s3`
profile, in three alternating runs on a loaded machine:

| Statement | Before (ms) | After (ms) |
|---|---|---|
| `INSERT`, one client | 264, 261, 236 | 361, 384, 359 |
| `ALTER TABLE`, one client | 241, 246, 222 | 360, 361, 329 |
| `INSERT`, 16 clients on one table | 353, 366, 327 | 485, 495, 472 |

A change of definitions holds its locks for that time too. The primary has one write of `lease` in flight, so it
does not conflict with itself; the rate was not tested on Amazon S3. A versioned bucket gains up to one version for
each commit. Under continuous commits the last renewal is closer to a crash, so a standby reads `lease` up to eight
times as often while the log grows. With store requests of up to 200 ms, about 1% of 1,000 simulated takeovers left a
gap above 4 s between acknowledgments, at most 4.25 s. The measured takeover times are about unchanged.

Before the fix, 49 of 20,000 simulated takeovers exceeded 4 s too; after it, 35 of 3,000 do. Three experiments did not
remove them all, and were not kept: polling `lease` without a pause while the log grows (21 of 3,000), a lease period
of 1.7 s (2 of 3,000), and a fence that does not wait for the search for a gap, which is unsafe (9 of 20,000).

**Effect on the lease.** Two candidates and one writer ran on MinIO behind a proxy that delayed requests, with and
without this fix at the same time. The table counts the expirations of the primary's lease.

| Delay | Time for each build | Before | After |
|---|---|---|---|
| All requests stall for 1 to 2.2 s, every 4 s | 450 s | 66 | 42 |
| Log-normal, median 41 ms | 450 s | 9 | 5 |
| One request at a time for each key | 450 s | 17 | 18 |
| 3% of requests take 1 s | 2,250 s | 5 | 11 |
| 6% of requests take 1 s | 6,120 s | 63 | 89 |

A stall of the whole store ends the lease less often, because the last renewal is more recent. Independent timeouts end
it about 1.5 times as often, for 0.2 s on average, as before. There were two takeovers before, and none after. An attempt
renewed eight times in the period after a commit, so that the lease outlasted two consecutive timeouts. It was not kept,
because a simulated takeover then left a gap of 4.45 s between commits, above the tested limit of 4 s.
