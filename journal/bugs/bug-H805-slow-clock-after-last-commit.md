# H805: A slow clock changed AS OF a time after the last commit

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_primary_with_a_wrong_clock_continues_the_time_of_its_predecessor`

Found by a model-run test. A primary whose clock was behind dated its commits early, so `AS OF` or `RESTORE` to an earlier time could include them.

**Cause.** A commit was dated after the last commit, not after the last time that the former primary had served. It is the remainder of H103.

**Fix.** That of [H802](bug-H802-fast-clock-postdates-commits.md), which has the options and the cost. `lease` also carries the latest time that its
holder's clock has shown. No commit is dated before that, or after a crash before the lease's expiry.

**Test.** `tests/faults/test_history_clocks.py::test_past_time_selects_the_rows_of_that_time` and
`test_primary_with_a_wrong_clock_continues_the_time_of_its_predecessor`.
