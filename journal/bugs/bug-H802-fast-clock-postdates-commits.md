# H802: One commit under a fast clock postdated the later ones

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_past_time_selects_the_rows_of_that_time`

Found by a model-run test. After a commit under a clock that was ahead by up to an hour, later commits were dated in the future, so `AS OF` or
`RESTORE` to a time omitted them.

**Cause.** The fix of H103 dates each commit after the last one. A primary whose clock reads less than that cannot tell by itself whether its clock is
behind ([H805](bug-H805-slow-clock-after-last-commit.md)) or the earlier one was ahead.

**Fix.** `CommitClock` takes a third opinion: the `Date` header of the store's responses. A wall clock is overruled if both the store and the clock of
the earlier commits contradict it. Within a term, that clock is the monotonic one. Across a takeover, `lease` says whether the former holder agreed with
the store. An overruled primary corrects `now()` too, since a time that a client takes from it must select the commits before it.

No majority exists if the first primary of a database is wrong, if the store is, or if it sends no `Date`. The commit clock can then move back. Commit
times still ascend, a `CLOCK_STEP` record marks the times that are shown twice, and `AS OF` or `RESTORE` to one of them fails with 22023.
A commit's own `committed_at` stays valid, as H103 requires.

**Options.**

- The refusal alone needs no third clock. But one wrong commit then costs every time of the next 10 minutes for good.
- The store's clock alone makes every commit wrong if a self-hosted store drifts.
- Descending times give the right rows for the later clock, but a commit's own `committed_at` then selects later commits.
- Without the correction of `now()`, `SELECT now()`, a job, and `RESTORE` to that time would keep the job's first commits on a fast primary.
- A stored offset to an untrusted store would overrule a correct clock once that store had drifted during a downtime.

**Cost.** Two fields in `lease`, and one atomic load for each statement. Clocks that differ by up to 2 s count as equal. After a step of a running
primary's wall clock, `now()` follows the step for 30 s and the commits do not. If the store's clock jumps while no primary runs, the next one follows
it until the two agree again, with a warning, and the times of that step stay ambiguous. A primary whose clocks all stop, as in a
paused machine, takes the store's clock for the wrong one. A step back of over an hour without a majority is followed, as before.

**Test.** `tests/faults/test_history_clocks.py::test_past_time_selects_the_rows_of_that_time`,
`test_primary_with_a_wrong_clock_continues_the_time_of_its_predecessor`, `test_time_that_the_primaries_have_shown_twice_is_refused`, and
`tests/unit/replication/commit_clock_test.cpp`.
