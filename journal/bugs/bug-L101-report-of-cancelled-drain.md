# L101: The retry of an undone drain succeeded after a quick restart

- State: fixed
- Test: `tests/unit/residency/plan_publisher_test.cpp`, `IgnoresReportsOfACancelledDrain`

**Found by** a model-run test of the fix of L100.

**Symptom.** The other replica returned within a second, the retry succeeded, and the replica took
its ranges back.

**Cause.** The replica counted as draining until its next report.

**Fix.** The primary ignores that flag from the cancellation until the next request.

**Cost.** None.
