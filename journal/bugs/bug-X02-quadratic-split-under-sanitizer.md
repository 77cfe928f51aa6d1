# X02: A statement took over 300 s under ThreadSanitizer

- State: fixed
- Test: `tests/cluster/test_planning_limits.py::test_refuses_planning_beyond_budget`

**Found by** CI.

**Symptom.** `string_to_array(repeat(',', 4000000), ',')` got no reply within the test's 300 s. The
teardown then failed, because the client still awaited that reply.

**Cause.** No hang: the sanitizer's interceptor of `memmem` checks the whole haystack at each call.
The statement makes a million calls on about 3.5 MB each before the budget refuses it. A debugger
showed the query thread in that interceptor, and 4,096 such calls alone took 1.7 s, which makes 430
s for all. Without its timeout, the test passed after 272 s; it now takes 0.6 s. Release builds were
never affected.

**Fix.** A one-byte needle uses `memchr`, whose interceptor checks only the bytes up to the match.
The test is unchanged. `intercept_memmem=0` would have disabled a check. We also read the restart
loop, which doubles its grant and so ends, and the driver's wake-ups, and found no defect.

**Cost.** None.
