# F209: A numeric sum wrapped around

- State: fixed
- Test: `tests/cluster/test_wide_sums.py::test_sum_beyond_38_digits_fails`

**Found by** a model-run test.

**Symptom.** 200,000 positive `numeric(38,18)` amounts had a negative sum, in place of 22003.

**Cause.** DuckDB combined two 128-bit states without a check.

**Fix.** Patch 44 counts the wraparounds in the state, and checks only the result against 38 digits. A check in the
combination would fail for a node of a window's segment tree that belongs to no frame, as in F216.

**Cost.** None.
