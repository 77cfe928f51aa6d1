# K104: A purge was counted before the sweep of a crashed primary's uploads

- State: fixed
- Test: `tests/faults/test_late_uploads.py::test_purge_is_counted_after_the_sweep_of_a_crashed_primary`

Found by a model's reading, and reproduced by a model-run test. After a takeover, `fenceline_erased_purges` rose while an uncommitted block of the
former primary still had the value.

**Cause.** The garbage of a purge waits for the retention period, and the sweep of earlier epochs for the listing delay too.

**Fix.** The garbage of a purge is not collected before the round of the first sweep.

**Cost.** Up to 10 s for a purge just after a takeover. A sweep that fails still delays no purge, since it would block the whole queue.

**Test.** `tests/faults/test_late_uploads.py::test_purge_is_counted_after_the_sweep_of_a_crashed_primary`.
