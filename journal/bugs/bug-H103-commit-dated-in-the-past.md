# H103: A slow clock dates a commit before earlier ones

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_clock_that_is_set_back_dates_no_commit_before_an_earlier_one`

**Found by** a model-run test.

**Symptom.** After a switchover, `AS OF` the time of an `INSERT` included a later `UPDATE`.

**Cause.** A commit had the raw time of the primary's clock.

**Fix.** Its time is at least 1 µs after that of the last commit.

**Rejected.** Without a bound, one clock that was a year ahead would date all commits of that year. So a step
back of over an hour is still followed.

**Cost.** Within the skew, the times differ by microseconds.
