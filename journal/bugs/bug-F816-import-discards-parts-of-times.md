# F816: Import discarded parts of times, intervals and array elements

- State: fixed
- Test: `tests/cluster/transfer/test_import_times.py::test_keeps_or_refuses_each_part`

Found by a model-run test. `10:00:00+02` lost its offset in a `time` column, an `interval` its nanoseconds, and the elements of `date[]` and `timestamp[]` both.

**Cause.** The checks covered only scalar dates and timestamps.

**Fix.** One function checks a value of any of these types, and each element of an array. The fraction of an interval is checked in its own unit.

**Cost.** Such files are now refused.
