# Z102: `AS OF now()` on the primary omits an acknowledged commit

- State: fixed
- Test: `tests/faults/test_history_clocks.py::test_present_time_selects_a_commit_that_is_dated_ahead_of_the_clock`

**Found by** a model-run test, once in 546 commits, and then reproduced.

**Symptom.** For up to a second after a small step back of the clock, or a takeover by a slightly slower one, a time
from `now()` did not select the session's own earlier commit. `RESTORE` to that time lost it.

**Cause.** No commit is dated before a time that a primary has shown, so it can be ahead of the clock. A difference
within the tolerance is neither corrected nor recorded as ambiguous.

**Fix.** On the primary, `now()` is at least the time of the last commit, if that is at most 2 s ahead. Each later
commit is dated after it.

**Rejected.** Delaying commits until the clock has caught up would lengthen takeovers.

**Cost.** One more atomic load for each statement. `now()` can stand still for that second.
