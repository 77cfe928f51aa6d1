# K502: An error that quoted a large value took 40 times its size

- State: fixed
- Test: `tests/faults/test_resident_size.py::test_expanded_value_stays_within_the_documented_size`

Found by a model-run test. `repeat(chr(1), 45000000)::integer` took 1.6 GiB with a budget of 192 MiB.

**Cause.** The message quotes the input. `SqlException` escapes it as JSON, which DuckDB copies and parses, and only the reply was truncated.

**Fix.** `SqlException` keeps the first 64 KiB of the message and of the detail, which is more than a client receives.
