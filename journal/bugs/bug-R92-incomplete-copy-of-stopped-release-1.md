# R92: An incomplete copy of a stopped database of release 1 was accepted

- State: fixed
- Test: `tests/unit/maintenance/stored_log_test.cpp::refuses_copy_of_release_1_with_an_unlogged_table_version`
- Change: `verify` and `reincarnate` also refuse a copy of a stopped release 1 database whose objects show commits that its log lacks.

**Found by** a model-run test of the operator's tools.

**Symptom.** A copy lacked its last 20 slots. `verify` and `reincarnate` accepted it, and a table had 5 of its 15 rows.

**Cause.** The check of R61 ran only for an unreleased lease, but a released lease of release 1 records no slot either.

**Fix.** It runs for every lease of release 1. As in R61, a copy that also lacks the table versions of its missing
commits has no evidence of them.

**Cost.** A complete copy needs `--accept-loss-at-lsn` if its primary stopped while a failed commit had uploaded a
table version. `serve` accepts that bucket.
