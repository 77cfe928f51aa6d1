# F216: A moving sum of intervals failed for rows outside its frames

- State: fixed
- Test: `tests/cluster/test_wide_sums.py::test_moving_sum_ignores_rows_outside_its_frames`

**Found by** a model-run test.

**Symptom.** 22008 although the sum of each frame fits.

**Cause.** The window's segment tree adds rows that share no frame.

**Fix.** The state has 128 bits for each field, and only the result is checked.

**Cost.** None.
