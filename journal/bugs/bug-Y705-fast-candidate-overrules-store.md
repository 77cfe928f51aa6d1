# Y705: A restarted candidate with a fast clock overruled the store

- State: fixed
- Test: `tests/unit/replication/commit_clock_test.cpp::the_served_time_of_a_fast_clock_does_not_confirm_that_clock`

**Found by** a model-run test. No release has it.

**Symptom.** Its commits were dated 15 s ahead, so `AS OF` a true time omitted them.

**Cause.** An addition to the fix of [J502](bug-J502-wrong-date-at-takeover.md) distrusted a store that was behind the served time of `lease`. But that time can come from an earlier fast clock.

**Fix.** The addition is undone, with its test: both cases give a new candidate the same evidence, and a wrong clock of a server is the more likely one.

**Cost.** None.
