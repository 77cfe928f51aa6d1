# F717: Reports on an enum, `char(n)`, `inet` or `interval` column were not aggregated by block

Found by a model-run test. Their plans had no `FENCELINE_PARTIAL_SCAN`.

**Cause.** Such a group key is printed with `first()`, and such an extremum with `arg_min` or `arg_max`. None had a merging function.

**Fix.** `first` merges its own results. So do `arg_min` and `arg_max`, if their key depends only on their value.

**Test.** `tests/cluster/test_partial_sort_keys.py::test_report_is_aggregated_by_block`.
