# The backup

**Problem.** A manual copy of a running database had to finish within 10 minutes, and 62 million blocks take 17 hours at
1,000 requests/s. Replication of the bucket delivers slots before their objects.

## What to copy

| Option | Result |
|---|---|
| `diff_versions` for each commit | Not built. It needs every slot, which a nightly run lacks, reads changed metadata twice, and lists 6 million objects for a restored table that the backup already has |
| Probe the target for each child of a changed object | Not built alone: a version of the largest table has thousands of children |
| **Skip an object whose transaction had ended at the backup's position, and probe the rest** | Built. Garbage never becomes live again, so such an object was live then. It needs no read of the base |

Children are written first, so the probes also resume an interrupted first copy, with no record of progress.

## How to publish

The source writes up to ten slots a second, one after the other, so a sequential copy could never catch up. Concurrent writes leave
gaps. The first new slot is therefore written last, and a backup's `lease` tells the audit that later keys prove nothing. The price:
a slot that the target loses after its last checkpoint looks like an earlier position, until the next run writes it again.

## What to delete

| Option | Result |
|---|---|
| A `HOLD` record in the log | Not built. The backup would need write access or a login, and a dead one would hold until a timeout |
| **A hold in the follower's report** | Built. It names an ordinal of the garbage queue, and ends with the connection |
| Delete after a delay of the backup's own | Not built. It needs its own durable queue |
| **Delete what has left the source's queue, before publishing** | Built. Those batches are garbage at the old position too, so a crash repeats them |

After a gap, a comparison of the two positions would find most garbage without a listing. It misses the blocks of an interrupted
pass, whose parents exist nowhere any more. Those can hold erased values, so the sweep lists the backup. Copying never depends on it.

A dropped partition is one entry, which names a manifest that the backup may have skipped. Its older blocks would then stay for ever,
so a pass also copies the metadata of new garbage trees.

## What the checks found

| Found by | Mistake | Rule now |
|---|---|---|
| Real processes, with a tenth of the responses corrupt | One bad response failed the whole pass, and no pass over 20 slots succeeded in 60 s | Each read and conditional write is repeated by itself |
| The simulator, 1 of 100 seeds | Unpublished slots followed a promotion's fence, so a repeated `reincarnate` saw a damaged log | It accepts a backup that ends with a fence |
| Reading the code | The copy of a fence that a late write had replaced would publish the discarded commit | Only a `TAKEOVER` is copied as a fence |
| Reading the code | `verify` listed the objects of an unfinished pass as orphans | They count as uncommitted |

The model has 34 million states with 6 slots. 1,500 seeds of the simulator ran 20,000 passes, 14,000 failed ones, 990 sweeps and 444
promotions.

## Target T18

`docs/backup.md` has the figures. A promotion first took 31 and 32 s, and 15 s after these two changes, which were not measured apart:

- It audited the log twice, reading up to 1,024 slots one by one. The second audit looks for later keys, which prove nothing in a backup.
- It read every former version. Seven days of 20 corrections a second have 12 million, or over an hour (computed). `verify` still does.

The count of requests gives 9 minutes for 250 TB. The two measured times, on an overloaded machine, extrapolate to 12.
