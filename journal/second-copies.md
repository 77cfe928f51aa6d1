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

## The newest partition ranked too low

A merged index counts towards the table's last partition, and its reads for each byte included those bytes. In five of the
[other shapes](workload-shapes.md), the newest partition therefore had no copy while older ones had. The rank now uses only block bytes.

## Where `month-end`'s pool goes

Of 134 MB at 1/40: whole pages 64, narrow pages 19, two copies of the merged indexes 17, and manifests 11, of which 5 is
the rounding of 2,500 small files to 4 KiB. That rounding is negligible at full size.
