# Telling the operator what a larger pool would save

## Problem

The status page showed the total of the store requests. It showed neither which table caused them, nor whether disks would help.

## Options

| Requests by table | Verdict |
|---|---|
| Divide the total by the planner's estimate of each table's misses | Not built. It knows nothing of the demand-filled cache, or of tables without a primary key |
| **Count each request where it is made** | Built. A placement names its table, which adds a varint to each peer request. Manifests and indexes have no table there, and share one row |

| The saving | Verdict |
|---|---|
| A miss ratio curve from sampled reuse distances | Not built. It describes an LRU cache, and 88% of the pool is planned |
| **Run the selection of copies again for each capacity** | Built. It reuses the sorted order, and shows where added space goes to second copies instead |

Doing that in each plan about doubled its time for a million partitions, so it is now repeated only after 60 µs for each partition.

The estimate scales a table's measured requests by its share of reads that are not resident. It ignores that the demand-filled part grows too.
For `month-end` at 1/40, it predicted that twice the disk would leave 60% of the requests. A run with that disk left 52%.
