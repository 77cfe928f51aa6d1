# Which results the memory cache admits

## Problem

In `month-end`, about a tenth of all slices come from memory, yet the owner and the asking server inserted each result.
Insertions and evictions had 3% of the I/O threads' samples, without their allocations, which always touch cold memory.

## Options

| Option | Outcome |
|---|---|
| A ring buffer of results in place of the probation queue | Not built. It keeps every hit, but copies each result, and needs a fixed share of the memory |
| A direct-mapped table of 16-bit hashes, and insertion at the second offer | Chosen. It takes 0.2% of the cache's size, at most 2 MiB, and one cache line for each offer |

A result that recurs is computed once more than before. Until the cache has evicted an entry, it admits everything.

## Gain

Two pools of six replicas ran the base load at the same time, at 900 queries/s for each replica and a load average of 40 to 60. The
builds then changed pools. These are the I/O threads' µs for each query:

| | First assignment | Second assignment |
|---|---|---|
| Every result | 358, 332, 346, 330 | 331, 348, 362, 355 |
| At the second offer | 350, 331, 338, 331 | 326, 342, 354, 351 |

That is 1.4% less, against a guess of 5%. The peak's uniform keys were not measured, nor was the effect on store requests.
