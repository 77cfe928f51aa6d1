# F003: Full caches made a server exceed its documented memory

- State: fixed
- Test: `tests/faults/test_full_caches.py::test_versions_of_another_size_replace_dropped_ones`, `tests/unit/cache/capacity_limiter_test.cpp`

**Found by** a model-run benchmark ([archive.md](../archive.md)), and a profile of the primary ([history.md](../history.md)).

**Symptom.** A replica held 1.7 to 2.5 GB with a memory cache of 512 MiB. The primary grew by 0.4 MiB a simulated month.

**Method.** Each soak had a primary and two replicas on a loaded machine, and sampled `smaps_rollup` every 20 s. Shorter repetitions preloaded a library that wrapped `mi_new` and `mi_free`,
summed the live bytes, and sampled their stacks. `mi_heap_visit_blocks` gave the use of pages. The free lists of `operator new` make such a profile blame a small block on its first owner.

## The replica

The profile `archive-job` ran with `--memory-cache 512MiB --query-memory 256MiB`. Both caches together have 1,280 MiB, so the bound is 1,984 MiB, of which statements may take 640.
With nearly no statement memory in use, replicas had 2,125 to 2,220 MiB, and the primary 1,910 to 1,980. Neither grew after the third minute. That soak ended after 14 minutes of load, because its index build filled the disk.

| Of a replica's 2,066 MiB | MiB |
|---|---|
| The caches, by their own count, at most | 1,280 |
| Further live blocks: size classes, the plan, reads in flight | 150 |
| The program, stacks and `malloc` | 75 |
| Free blocks in partly used pages, and the untouched parts of huge pages | 560 |

`mi_collect` returned 8 MiB. On the primary, the planner and the system catalogs also hold about 140 MiB for 9,000 tables.

**Cause.** A cache counted its entries, and nothing counted the rest, which grows with the caches. Entries of many sizes replace each other, and a page serves only one size.

**Fix.** `CapacityLimiter` reads the resident size 20 times a second. The target is the caches' sizes, half the budget, and twice the reserved memory. The caches' capacity falls
from all to half within the last eighth of their size below it, and to a quarter beyond it. Meanwhile the allocator purges at once, and takes no huge pages.

| Variant | Replicas in the soak, MiB | Growth in the test, MiB; its bound is 944 |
|---|---|---|
| Before | 2,125 to 2,220 | 1,289 |
| Down to half | 1,470 to 1,690 | 956 |
| And immediate purging | | 904 |
| And down to a quarter (chosen) | 1,450 to 1,500, and up to 1,670 while sessions reserved 90 | 821 to 823 |

The soak of the chosen variant lasted 30 minutes at 100 lookups a second instead of 150, and was flat for its last 14. The primary had 1,395 to 1,570 MiB, and no lookup was refused or wrong in its measured phases.

A fixed factor on each entry's size was not tried: the overhead was 60% in the soak and depends on the sizes, and every server would pay it.

The profile also led to [K401](bug-K401-map-pages-outside-the-cache.md).

## Growth

A soak of 36 minutes ran the profile `small` with a memory cache of 32 MiB: 10,500 partition changes, 1,068,934 checked queries with unique reports, and 33,546 connections that each prepared a new statement.
From the fifth minute to the end, the primary went from 366 to 406 MiB, and the replicas from 278 and 288 to 300 and 320. Two profiled runs of about 14,000 commits each explain that:

| Growth of the live heap | Holder | Bound |
|---|---|---|
| 1.1 KB a commit on the primary, twice that on a replica | Replaced pages of a map that has several | The cache of table versions |
| 0.8 KB a commit | Former definitions, probably in the shared plans of the unique statements. Absent in the run without them | Those plans leave the same cache |
| 48 bytes an exchange | The history's table links | 65,536 links, or 1.5 MB |
| About 80 bytes a commit | Collected batches in the first chunk of the garbage queue, by the stack and the code | 256 batches |

Without the first two, the primary's live heap stayed at 33 to 34 MiB. A simulated month has 5,840 exchanges, so the links alone are 0.27 of its 0.4 MiB. No growth without a bound was found.

**Cost.** A server whose caches are full, and whose budget is small beside them, caches less: 50 to 80% of the sizes in the soak. Its statements then have more page faults. With the
default budget, half of it is enough for the overhead unless the caches take over about a fifth of the machine. A lookup does no further work.
