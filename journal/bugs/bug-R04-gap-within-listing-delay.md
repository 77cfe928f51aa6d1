# R04: `reincarnate` and `verify` accepted a gap within the listing delay

- State: fixed
- Test: `tests/faults/test_restores.py::test_gap_that_listings_do_not_show_yet_is_refused`
- Change: `verify` and `reincarnate` wait up to 10 s for delayed listings, so that they find a gap directly after a restore.

**Found by** a model-run test of the operator's tools.

**Symptom.** Directly after a restore that lacked 10 slots, both exited with 0, and the table had 8 of 20
rows.

**Cause.** Only a listing shows a long gap after the last lease renewal, and they listed once, at once.

**Fix.** Both repeat the audit 10 s after the first. They skip that if `lease` was released at the end of the
log, or if a primary renews it. A starting candidate does not wait, which would delay every restart after a
crash.

**Cost.** Both commands take at least 10 s after a crash, a live copy, or on a bucket of release 1.
