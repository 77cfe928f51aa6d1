# The CI on 8 cores, and the unity build

## Problem

The CI moved from 32 cores to 8, with the same limit of 90 minutes. That allows 720 CPU minutes at full use. A run needed about 930 by estimate, and below 16 cores
its stages ran in sequence with 4 test workers. Each clone also installed its own toolchain, and compiled both sanitizer builds and ran clang-tidy from scratch.

## Compile time

Headers dominate: GCC takes 12 s to parse those of `sql/ddl/bounded_checks.cpp`, and 18 s for the whole file of 125 lines. CPU seconds for that file, on a busy machine:

| Option | GCC | Clang | clang-tidy | Outcome |
|---|---|---|---|---|
| Each source alone | 18.7 | | 14.0 | |
| A precompiled header of the libraries | 13.5 | 9.2 | 10.9 | The project's own headers remain |
| A precompiled header for each module | | 2.2 | 6.5 | Not built. GCC's file exceeds 330 MB for each module, and the sanitizer builds had no compiler cache with theirs |
| **12 sources of that module in one unit**, for each source | 5.4 | | | Chosen. It helps all three tools, and ccache serves it |

A search found about 89 file-local names that two sources of a module share. Renaming them would leave the risk that a later pair compiles and selects another overload.
So `scripts/unity_build.py` never combines such sources. It finds names by regular expressions, and misses the enumerators of an unscoped enum, macros and nested namespaces.

The cost: an edit of one source recompiles its unit, 30 to 70 s instead of about 12, and a missing `#include` can go unnoticed until the groups change.

What failed on the way:

- GCC treats an included source as a header. `-Wsubobject-linkage` then reports each coroutine with a local type, and the same check crashes GCC 14 for one coroutine template (`block_index.cpp`).
- `using enum` at namespace scope leaks into the next source, so it separates sources too.
- A visitor whose body was only `std::unreachable()` became an empty function, with the unwind entry of [V191](bugs/bug-V191-empty-unwind-entries.md). Its test found that.
- Some checks of clang-tidy read only the main file, so it gets a concatenation instead of includes.

## The suites

One run each at `eecd4160` and the commits just after it, on a 32-core AMD EPYC virtual machine. The column for 8 cores is from four runs side by side, each pinned to its own cores.

| Stage | CPU minutes, without a cache | Minutes on 8 cores |
|---|---|---|
| DuckDB; DuckDB for TSan | 54; about 40 | |
| The release build; TSan; ASan | 89; about 77; 121 | |
| Lint | 58 (formerly about 170) | |
| `make test`, 4,400 cases | 84 | 14.7, with 12 workers |
| MinIO: all; a quarter | 53; 20 | 5.2, with 4 workers |
| TSan: all, at `a0147201`; a quarter | 219; 80 | 13.1, with 6 workers |
| ASan: all, at `a0147201`; a quarter | 165; 63 | 13.1, with 6 workers |

With every cache warm, the complete suites alone would take 65 minutes of 8 fully used cores, and a changed header adds up to 43 minutes. So below 16 cores, the three suites
that repeat `make test` run a fixed quarter of each file's cases. All unit tests still run under both sanitizers, and no test changed. The other cases run with `--complete` or on a larger machine.
A sample that rotates with the commit would cover more over time, but a commit's result would then depend on its hash.

**A machine without any cache needs about 700 CPU minutes, which is at the limit.** Build once before the first timed run.

## On 32 cores

At `a0147201`, the complete suites passed on the 32-core machine in 41 minutes, with all three builds and lint compiled again, but without the model, demo, package and client stages.
The two sanitizer suites took 9.6 and 14.5 minutes in sequence, and `make test` 9.2. With warm caches that is about 34 minutes (calculated), so target T20's 30 is missed.
The suites need 520 CPU minutes, or 16 minutes of 32 cores. A third of the sanitizers' time is in the kernel, probably for the start of processes, so shared clusters are the next thing to try.

## Lost leases

The last failure on 32 cores, in which unrelated clusters lost their leases under the sanitizers, did not recur, and its logs are gone. Its cause is unknown.
Beside eight builds, the slowest of 200 `fsync` calls took 6 ms, so the emulator's data stays on the disk, and the tests keep their lease periods.
