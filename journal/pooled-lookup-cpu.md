# The CPU time of a pooled lookup

## Problem

The target is a third of release 1's CPU time for each query of the mix. **It is missed:** the changes below gain about
2% at a low rate and 5% at a high one.

`scripts/benchmark_pool_cpu.py` on an otherwise idle 32-core AMD EPYC virtual machine, three alternating runs:

| Queries/s on 12 replicas | Release 1, µs | Now, µs | Release 1, p99 in ms | Now, p99 in ms |
|---|---|---|---|---|
| 9,000 | 491, 480, 498 | 482, 480, 462 | 2.4, 2.3, 2.4 | 2.8, 2.6, 2.5 |
| 45,000 | 362, 368, 369 | 357, 349, 341 | 3.5, 4.6, 3.5 | 7.4, 4.2, 3.8 |
| 18,000, with joins | | 487, 492, 494 | | 3.5, 2.8, 2.8 |

The comparison includes every other change since release 1. The warm-up is 12 s, and the script does not check that the
background fill has ended.

## Profile

Before the changes: six replicas at 1,000 queries/s each, on a machine with a load of 50, at 466 µs. A query made 0.5
messages, 1.3 slice evaluations and 1.5 context switches.

| Part | Share |
|---|---|
| Our code, with no function above 1.2% | 37% |
| Kernel: sending 9%, `epoll_wait` 6%, opening and reading cache files 5% | 27% |
| mimalloc | 10% |
| Zstandard | 9% |
| The C library, with the coroutine frames' `malloc` | 7% |
| TLS | 4% |
| Protocol buffers | 3% |

## Changes

They were not measured apart. An attempt to compare two clusters side by side failed, because they had different plans.

- Results and replies are records that are read in place, and a request's messages use an arena.
- An owner reuses one column for a slice, and the asking replica allocates all column objects at once.
- An owner that asks itself skips the pool, and caches the result once.
- `run_concurrently` starts no worker for one task, and no further ones while tasks end without suspending.

## Wrong guess, and what remains

Allocations and copies looked like a fifth of the time, but removing many gained little. The kernel, Zstandard and TLS
alone take 40%, which is above the target. Not tried: a channel for each I/O thread, which would save a wake-up for half
of the replies; open descriptors for cache files; smaller Parquet pages, or a cached form that needs no decompression.
