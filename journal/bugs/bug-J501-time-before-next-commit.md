# J501: A time between a step back of the clock and the next commit was not refused

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_time_that_the_primaries_have_shown_twice_is_refused`

Found by a model-run test of the fix of H802. After a first primary whose clock was ahead, `RESTORE` to the successor's `now()` omitted acknowledged rows.

**Cause.** Only a commit recorded the step, so the ambiguous range began at that commit, or did not exist.

**Fix.** The primary appends a `CLOCK_STEP` record as soon as it notices the step, with the range from 1 s before its lowest reading. Commits no longer
record anything.

**Cost.** One slot for each step back of over 1 s.

**Test.** `tests/faults/test_history_clocks.py::test_time_that_the_primaries_have_shown_twice_is_refused`.
