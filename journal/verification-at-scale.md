# `verify` and `reincarnate` at 250 TB

## Problem

Both held the whole listing and the children of every object: 36 GB for 67 million objects (calculated). `reincarnate` also read one byte of
each block, with 32 requests in flight, which is 20 h of downtime. The targets are 10 min and 2 GiB.

The floor of `reincarnate` is one read of each manifest, because only a manifest says which blocks must exist. 1.72 million manifests and
67,000 listing pages take 513 s at 3,500 requests/s.

## Options

Only the chosen options were built.

| Question | Option | Consequence |
|---|---|---|
| References against the listing | Sort them on disk, and merge | Temporary files, and a second pass to attribute damage |
| | A Bloom filter | It can hide a missing block |
| | **8 bytes for each object, grouped by transaction** | 0.6 GB; about 3.5 GB in all at 1 PB. A size of 16 MiB or more takes one request |
| Parallel listing | By known prefix | Misses the orphans of unknown epochs, and one transaction can have millions of keys |
| | **Halve the rest of a range after a page** | 1% more requests at full size, and at most twice as many |
| Objects of clones and former versions | Walk them again | Grows with the history |
| | **Await the first visit, and keep only damaged IDs** | Each object is read once |
| Resuming | A cursor | A concurrent walk of a changing database has none |
| | **Record each parent whose children were intact** | 80 MB. The metadata is read again, so orphans are still found |

A listing can show a deleted object, which was the reason for the read of one byte. The listing whose sizes count now begins after the listing delay.

## Measurements

`docs/performance.md` has the figures. `reincarnate` at full size first took 640 s, of which the listing took 90, because one thread parsed
all keys. Parsing on 8 worker threads, with 128 ranges instead of 96, gave 591 s; we did not separate these. The benchmark has no XML, whose
parsing on those threads is not measured.

## Limits

- The garbage collector already treated a dropped table as one root, whose long deletion moves to the end of the queue. Its duration at 25 TB is not measured.
- `verify` does not join the servers' quota.
- If a collection overtakes a verification of over 100,000 objects, the totals include objects that only an earlier position referenced.
