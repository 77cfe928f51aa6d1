# J104: A `latest` read without `lease` took a truncated slot for the end of the log

- State: fixed
- Test: `tests/faults/test_late_checkpoint.py::test_latest_read_without_the_lease_takes_no_truncated_slot_for_the_end`

Found by a model-run test. A replica had no stream and no reply from `lease`, the log was
truncated past it, and a late write had moved `checkpoint` back to its position. A `latest` read lacked an acknowledged row.

**Cause.** A routine pass trusted `checkpoint` alone after 250 ms. Its check of the preceding slot does not help at the checkpoint's own slot, or after a
fence.

**Fix.** Such a pass also reads one byte of the pointer's snapshot, after the absent slot. If that fails, it needs `lease`. A truncation already deleted
the snapshots first, and now deletes no slot unless that has succeeded.

**Options.** Always requiring `lease` was the regression that the shortcut had removed. A bound on the time since the last confirmation would make
`latest` depend on clocks.

**Cost.** One more request for a pass whose read of `lease` fails or is slow. A snapshot that cannot be deleted keeps the slots too. The rule assumes
that the snapshot was listed before the truncation, which a `--retention` below the listing delay does not ensure, and that no late write recreates it.

**Test.** `tests/faults/test_late_checkpoint.py::test_latest_read_without_the_lease_takes_no_truncated_slot_for_the_end`, and
`WITHOUT_SNAPSHOT_PROBE` in `models/replacement.pml`.
