# H505: A long generate_series failed under a window or with a volatile bound

- State: fixed
- Test: `tests/cluster/test_row_order.py::test_long_series_streams`

**Found by** a model-run test.

**Symptom.** 54000 or 53200 for a series of many million rows. No release has it.

**Cause.** The first fix of F311 built an array, and that of F203 made each window sort by the ordinals.

**Fix.** A volatile bound is read through a lambda, which DuckDB does not evaluate while it plans. Windows without keys
do not sort if one task reads the function through only filters and projections.

**Cost.** A series with a volatile step is still an array of at most 64 MiB. The result of another window function than
`row_number` is sorted again.
