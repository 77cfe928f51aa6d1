# F717: Reports on an enum, `char(n)`, `inet` or `interval` column were not aggregated by block

- State: fixed
- Test: `tests/cluster/test_partial_sort_keys.py::test_report_is_aggregated_by_block`

Found by a model-run test. Their plans had no `FENCELINE_PARTIAL_SCAN`.

**Cause.** Such a group key is printed with `first()`, and such an extremum with `arg_min` or `arg_max`. None had a merging function.

**Fix.** `first` merges its own results. A block also returns the key of each `arg_min` and `arg_max`, by which those merge. Computing that key from the
selected value failed, because DuckDB moves a repeated key into a projection.

**Test.** `tests/cluster/test_partial_sort_keys.py::test_report_is_aggregated_by_block`.
