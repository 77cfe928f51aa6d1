# K501: JSON functions expanded a value outside the memory budget

- State: fixed
- Test: `tests/faults/test_resident_size.py::test_expanded_value_stays_within_the_documented_size`

Found by a model-run test. With a budget of 192 MiB, `to_json` of 45 MB of control characters took 560 MiB, and `json_array_elements` of a 30 MB array
took 960 MiB. Any user could run them.

**Cause.** Quoting takes up to 6 bytes for each byte, and splitting 32 bytes for each element. Neither reserved its result.

**Fix.** `quote_json_string` and `split_json` ask the thread's allocation guard before they allocate.

About 35 other functions with large inputs stayed within the documented size.

**Cost.** Quoting reads its text twice. An operator on a large array can now wait for memory, or fail with 53200.
