# Second copies without a cliff

## Problem

The plan gave second copies to the groups with 95% of the popular reads if they all fitted, and otherwise to none. `month-end`
lies on that boundary. At 1/40 of its size, polling `fenceline.cache` showed:

| Run | Months with two copies + with one | Misses for each lookup |
|---|---|---|
| 3 replicas | 0 + 14 throughout | 0.079 |
| 4 replicas, the same capacity | 3 + 3; then 0 + 13 once corrections and two added months had enlarged the data | 0.110 |

In the first, a lost zone would have sent a third of all lookups to the store. In the second, the change left 61 of 123 MB
of the new plan in the pool, at the start of the peak. An earlier run without polling had a p99.9 of 2.7 s, probably for this reason.

## Options

| Rule | Verdict |
|---|---|
| Always rank a second copy like a first one with an eighth of its reads | Not built. Where only three of twelve months fit twice, every total still misses after a zone's loss, and the healthy pool pays for nothing |
| **Add second copies in order while they fit; begin at 85% of the popular reads, and end below 75%** | Built. Growth now costs the least read second copies, one at a time |
| The same, ending below 60% | Tried. Two remaining zones then kept eight months twice, and the loss moved 25% of the planned bytes instead of under 20% |

The same run now keeps 2 + 4.5 months from start to end, with 0.105 misses for each lookup.

## A batch must not remove them

*Popular* is relative to the mean, so a batch that reads whole histories can make every partition popular. The pool then counted as too small,
which dropped all second copies and the other metadata. Now the rule is applied to the groups that lead by two priorities, as long as they have 40%
of all reads. A heavier batch still removes them, because the planner cannot see that it reads in key order and needs few requests.

## Old indexes

At 1/40, a third of the pool of `large-partitions` held two copies of 120 indexes that are not merged. Second copies of unpopular metadata
are now limited to 4% of the pool. At full size, simulated, that lowers the requests for each query from 0.051 to 0.048; after a zone's loss they are 0.067.
Real runs at 1/40 showed no gain (0.064 both times): the large table got no further month, probably because one of the three disks was full.

## The newest partition ranked too low

A merged index counts towards the table's last partition, and its reads for each byte included those bytes. In five of the
[other shapes](workload-shapes.md), the newest partition therefore had no copy while older ones had. The rank now uses only block bytes.

## Where `month-end`'s pool goes

Of 134 MB at 1/40: whole pages 64, narrow pages 19, two copies of the merged indexes 17, and manifests 11, of which 5 is
the rounding of 2,500 small files to 4 KiB. That rounding is negligible at full size.
