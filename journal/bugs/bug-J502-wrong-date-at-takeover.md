# J502: A wrong `Date` during a takeover overruled a correct clock

- State: fixed
- Test: `tests/unit/replication/commit_clock_test.cpp::a_store_that_jumps_at_the_takeover_does_not_overrule_a_standby`

Found by a model-run test. No release has it: the fix of H802 caused it. `now()` was wrong for as long as the header, and 10 minutes of the history became
ambiguous.

**Cause.** A new primary had no earlier reading of its own, so it took each disagreement with a trusted store for a fault of its own clock.

**Fix.** A standby compares its clock with the store at each read of `lease`. If they agreed within 10 minutes, and its clock has not stepped since, it is
the store that has moved.

**Cost.** None. A candidate that has seen only the wrong dates still follows them, since it cannot tell that from H805.
Ignoring dates that precede the served time of `lease` caused [Y705](bug-Y705-fast-candidate-overrules-store.md).

**Test.** `tests/unit/replication/commit_clock_test.cpp::a_store_that_jumps_at_the_takeover_does_not_overrule_a_standby`.
