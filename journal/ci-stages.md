# Running the CI stages side by side

`.ci/run` took 47 to 55 minutes on 32 cores, with one stage after another. The target is 25.

## The floor

CPU seconds of each stage with empty caches, on a machine that other builds shared:

| Stage | CPU s | Stage | CPU s |
|---|---|---|---|
| DuckDB | 2,414 | `make test` | 2,405 |
| Release build | 7,838 | MinIO suite | 2,286 |
| TSan build, with its DuckDB | 5,319 | TSan suite | 6,665 |
| ASan build | 4,338 | ASan suite | 4,951 |
| Lint | 4,147 | Model, fuzzers, demo, package, clients | 397 |

That is 679 CPU minutes, or 21 minutes on 32 full cores. A test worker mostly waits, so builds must use that time,
without delaying the tests.

## Attempts

All but the last ran beside other builds, at load averages of 100 to 180. That hides times, but shows which tests are fragile.

| Attempt | Result |
|---|---|
| Suites on separate cores, other builds with `SCHED_IDLE`, all in one Linux session | `make test` passed. The MinIO suite had 10 failures and 28 errors, nearly all from expired leases |
| A session for each suite and each MinIO, and niceness 19 for the builds | 4 failures and 15 errors. Linux divides the CPU among sessions first; the emulator had always had its own |
| That, with MinIO's data in `/dev/shm` | No expired lease, and one timed-out renewal in place of more than 30. Kept. No test's lease period changed |
| A session for the release build too | The TSan build took half of the CPU and ended first, because niceness counts only within a session. Undone |
| `worksteal` in the order of the files | Each suite ended with minutes on one worker. Tests marked `slow` now start first |
| The sanitizers' unit tests before pytest | 3 minutes in each suite, mostly on three cores. They now run beside it |
| Both sanitizer suites at once, with little other load | 200 runnable threads on 32 cores, and one timeout in each suite. The run still took 28 minutes with a warm ccache. They now run in sequence, each on all cores |
| The TSan suite beside lint | Two runs of about six failed, each in another TSan test. One took a probe for a later slot as proof that the replica had applied the earlier one. The suite now follows lint |

One TSan test, `test_answers_are_right_with_other_keys_large_accounts_and_joins`, failed once at such a load: its
replica answered about 220 of 300 queries/s.

One later run could not listen on a test's random loopback address. No wildcard listener was found, and two live clusters
draw the same address in about 1 run of 100 by estimate. Each process now reserves its addresses.

The change selects the same tests as before: 1,994 in `make test`, 1,222 on MinIO and 1,745 under each sanitizer at `725f8a0`.
A later comparison of the lists lacked only eight functions that fixes had replaced or made obsolete.

## Result

One run in a fresh clone on an otherwise idle machine took 25.2 minutes and 547 CPU minutes. ccache served DuckDB and
most of the release build. With an empty cache, those add about 180 CPU minutes, so the estimate is 31 minutes: the target is missed.
The TSan suite took 8.7 minutes, `make test` 7.9, and the ASan suite 5.1.

## Not tried

- A precompiled header in the release build would save about 35 CPU minutes with an empty cache, but ccache would then serve none of its files.
- Caching the sanitizer builds and clang-tidy would save about 170 CPU minutes, but only on a machine that has run CI before.
