# Key counts, and misses by key

## Problem

5% of `month-end`'s queries ask for an account's latest 20 lines without a date, and a fifth of the accounts closed in a
random month. Such a lookup read 1, 2, 4 and then 8 partitions, and one row group in each, because a row group's bounds
enclose an absent account. By calculation that is about 60 store reads in 6 rounds for a cold closed account, of which one or two
return rows. Separately, a miss put a row group of 28 KB into the cache for 575 bytes of rows.

## Options for absent keys

| Option | Size for `month-end` | Verdict |
|---|---|---|
| The index's hash filter for each partition | 18 bits for each account and month, 0.39% (calculated) | Not built. It removes the empty reads, but the round that reaches the account's last month still reads up to 32 partitions for 20 rows, or needs a round for each |
| A table-level list of each key's last month | Smaller | Not built. Each correction and exchange would invalidate it |
| **Row counts by value, in each row group's entry** | About 8 bits for dense integers, 0.2%; about 17 for hashes (calculated) | Built |

Counts tell a `LIMIT` which row groups it needs, so it reads exactly those, at once. In the row group's entry they need no
object of their own, follow a correction's slices, are split with the manifest's sections, and are resident with them.

The owner uses counts only to decide how many of the offered manifests to evaluate. The asking server counts the real rows and
asks again if they are too few, so a shared code costs a round and never a row.

**A failure:** with a budget of 1/64 of the row group, text keys with 7 narrow rows each fell back to 30 codes for each value,
and a test read 5 row groups instead of 3. The budget is 1/32.

A lookup's sample for the planner now lists only the partitions whose row groups it read. Before, a closed account made
every month that it passed look popular.

## Misses by key

Once the demand-filled disk cache is full, an owner stores the slice under its row group and selector, in place of the row group. That
key survives a correction of another row group, unlike a manifest's. While there is room it stores row groups, because
[the simulation](month-end-floor.md) showed that single keys leave a cache empty.

Two rules keep row groups from occupying the cache anyway. A second key of the same row group is not a second miss. And a slice
resets its row group's use count: with 13,000 row groups for each replica and 19,000 misses in one cycle of the cache (calculated), nearly every row
group would otherwise be used once in each cycle, and stay for ever.

## Results

`month-end` at 1/40: 14 million rows, 4 replicas with 8 MiB of memory and 32 MiB of disk, 250,000 queries of warm-up, and
`--scale 0.05`. One run each on a loaded machine, before packed pages and residency by column. No answer was wrong.

| | Reads on demand for each base query | p99 of the worst minute | Refused once |
|---|---|---|---|
| Before | 0.161 | 867 ms | 2.5% |
| Key counts | 0.102 | 56 ms | 0.03% |
| Key counts and misses by key | 0.102 | 55 ms | 0.05% |

The first row was at the request limit, so its demand was higher than its reads. **Misses by key gained nothing here**, where the simulation
predicted 0.011.

## Why misses by key gained nothing

The warm-up's 30,000 misses fill the demand-filled cache with slices only about once, so nearly every miss is a first read, which no
capacity prevents. And a slice is cached by its selector, not by its key: an account's month, each of its invoices, its latest lines and its
total miss separately, whereas one row group served them all. A model of the traffic with seven resident months and an unlimited cache gives
these requests for each query:

| A miss caches | Uniform | An account's month | Invoice | 60 totals | Latest lines | Sum |
|---|---|---|---|---|---|---|
| Nothing | 0.044 | 0.040 | 0.015 | 0.008 | 0.005 | 0.111 |
| Its selector, as built | 0.044 | 0.028 | 0.012 | 0.007 | 0.002 | 0.093 |
| Its account, as the floor assumed | 0.044 | 0.026 | 0.008 | 0.006 | 0.002 | 0.086 |

That explains 0.007 of the 0.011. Most of it is out of reach: an index locates a row group, not an account, so a lookup of an invoice
cannot know that one account's rows are all its matches. Caching all columns of an account for the other kinds would save about 0.003, and was not built.
