# M60: Large reports made a server exceed its documented memory

- State: fixed
- Test: `tests/faults/test_resident_size.py::test_concurrent_reports_stay_within_the_documented_size`
- Change: Under many large statements, a server again needs its caches and about 2.5 times `--query-memory`. It took up to 6 times.

**Found by** a model-run test, which saw 680 MiB resident with a budget of 128 MiB.

**Symptom.** Concurrent reports broke promise LIM-3, and also the factor of 3 that had replaced it.

**Cause.** The excess was freed memory, not unreserved memory. mimalloc retains freed pages for a second, and
huge pages make the partly used pages of each thread resident in full.

**Fix.** While over 1/8 of the budget is reserved, each thread reads the resident size after each 4 MiB that it
reserves. If the process has grown by more than its memory cache and half the budget, pages are purged at once
and huge pages are off.

Peak growth beyond the idle process (about 100 MiB) and the cache, as a multiple of a budget of 128 MiB. There
were 24 clients, and one run each on a loaded machine:

| | Reports, 2 threads | Reports, 30 threads | Oversized statements, 2 threads |
|---|---|---|---|
| Before | 2.0 | 6.1 | 3.2 |
| Immediate purging above the whole budget | 1.4 | 3.1 | 2.0 |
| And no huge pages | | 2.0 | |
| Both above half the budget (chosen) | | 1.8 | |

With 256 MiB the last figure is 1.2. Trimming `malloc`, which holds parse trees, changed nothing.

**Cost.** Above that size, statements have more page faults. Purging at once at all times lowered the
completed reports from 45 to 23 in one noisy run. A reservation below 1/8 of the budget has one more comparison.
