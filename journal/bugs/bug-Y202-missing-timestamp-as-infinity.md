# Y202: An import stored a missing pandas timestamp as -infinity

- State: fixed
- Test: `tests/cluster/transfer/test_import_times.py::test_lowest_integer_is_not_read_as_negative_infinity`

**Found by** a model-run test with fastparquet's `has_nulls='infer'`.

**Cause.** NaT is the lowest 64-bit integer. In microseconds it needed no conversion, and the encoder sends every value up to `-INT64_MAX` as -infinity.

**Fix.** It is out of range, as it already was in the other units. So is the lowest integer in a date column.

**Cost.** None.
