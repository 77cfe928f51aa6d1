# M09: A timestamptz[] parameter at the minimum closed the connection

- State: fixed
- Test: `tests/cluster/test_array_transfer.py::test_accepts_the_minimum_instant_in_a_western_time_zone`
- Change: The earliest `timestamptz` is accepted in every time zone, in array parameters too.

**Found by** a model-run test of release 1.

**Symptom.** The connection closed without a message.

**Cause.** West of UTC, the element was formatted with the day before the minimum date, which the
parser refused. The conversion of parameters threw, and only the listener caught that.

**Fix.** The parser applies the limit to the instant, and the conversion returns errors.
`run_concurrently`, where an exception would have ended the process, now passes it to its caller
(`concurrency_test.cpp`).

**Cost.** None.
