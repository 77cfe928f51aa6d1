# L57: No candidate took over while `checkpoint` was damaged

- State: fixed
- Test: `tests/faults/test_log_reads.py::test_standby_takes_over_despite_a_damaged_checkpoint`
- Change: A candidate starts and takes over although `checkpoint` is damaged, and then repairs it.

**Found by** a model-run test of restores and replication.

**Symptom.** If the primary stopped before it had repaired the damage, no candidate took over.

**Cause.** Only a primary repairs `checkpoint`, and a takeover needed it to tell a truncated slot from the end of
the log.

**Fix.** A truncation waits until a renewal of the lease has followed its checkpoint, so no slot from the lease's
`next_slot` on is deleted. A candidate that reads the same damaged bytes three times uses that bound and the
newest listed snapshot (`read_truncation_bound`). For an earlier slot that no listed snapshot covers, or a lease of
release 1, it first waits for the listing delay, as `reincarnate` does. Behind an older primary whose retention is
below the lease period, the listing and the previous slot are the only evidence. The Spin model has the lease's
bound but no listings; the simulator damages `checkpoint` at random.

The first version compared entity tags, which are equal after corruption in transit, and listed under the quota of
garbage collection, of which a standby has none. The simulator also showed that a repair whose write had no
confirmation was not repeated, which left superseded slots in the bucket.

**Cost.** With a `--retention` below 90% of the lease period, slots stay that long. Listings of snapshots count as
requests of the log.
