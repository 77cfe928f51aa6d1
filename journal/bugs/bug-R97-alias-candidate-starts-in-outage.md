# R97: Staleness is unbounded if a candidate with an alias starts after the primary has lost the store

- State: fixed
- Test: `tests/faults/test_staleness.py::test_candidate_with_an_alias_that_starts_in_a_store_outage_is_awaited`
- Change: A candidate does not take over from an unchanging lease with another store location, unless `--store-relation` says whether its store is the same or a copy.

**Found by** a model-run test of storage.

**Symptom.** The primary and a replica lost the store. A new candidate with an alias took over and committed. 15 s later
the replica answered without that commit, with `--max-staleness=4s`.

**Cause.** A candidate probes a holder with another store location only after `lease` has changed in its own store,
because that store may be a copy. A primary without the store renews nothing, so it never learns of the candidate.

**Attempts.** In one attempt, the candidate probed that holder with the epoch and renewal count of the lease that it
had read, and ignored the answers. The holder accepted it as a candidate only if it had lost the store and knew no
later lease.

| The new candidate's store | Result of the attempt |
|---|---|
| An alias | The replica refused reads, as expected |
| A copy from before the primary's last renewal | The original's replica answered, as expected |
| A copy from after that renewal, without `reincarnate` | The original's replica refused reads, although nothing committed to its bucket |

In the first and last cases, the candidate reads the same bytes and the original's servers read nothing, so no
comparison of contents distinguishes them. The attempt was reverted, because a server on a copy must not affect the
original. `test_candidate_on_a_copy_from_a_store_outage_is_not_awaited` fails with it.

No other fix keeps every promise. Until the outage ends, each server receives the same object contents and messages in
the first and last cases, so any protocol acts alike in both. A marker that the candidate writes does not help, because
no other server can read the store. That leaves three behaviors:

| In both cases | With an alias | With a copy |
|---|---|---|
| The candidate commits, and the others answer (today) | This bug, within the exception of DUR-12 | Correct |
| The candidate commits, and the others refuse (the attempt) | Correct | Breaks TKO-18: cached reads stop although every candidate of the original answers |
| The candidate does not take over while the holder answers (not built) | No primary, although a candidate has the store | The copy has no primary until the original's outage ends, which also fails that test |

The store's metadata is no proof either: a copy has the same ETags, and a copy of the store's disks has the same
modification times too. Only the operator knows which case applies.

**Fix.** The candidate stays a standby until the operator declares the case. `same` gives the second behavior, and `copy`
the first. One flag for "the same store" was not enough: `cluster up` on a copied directory would then have probed the original.

No option is needed where either case is safe. A holder that recorded its stop, or whose peer address this candidate now
has, never answers that it has no store, so its servers confirm nothing in an outage.

A candidate also did not probe the holder of a *released* lease, even at the same location. If that holder then lost the
store, the staleness was unbounded on a healthy network. It now probes each holder that has not recorded its stop.

**Cost.** A candidate on a copy of a running or crashed database needs `reincarnate`, as the manual already said, or the option.
