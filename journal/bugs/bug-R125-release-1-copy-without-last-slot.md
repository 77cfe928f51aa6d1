# R125: A copy of a stopped release 1 database lost its last commit silently

- State: fixed
- Test: `tests/unit/maintenance/stored_log_test.cpp::refuses_copy_of_crashed_release_1`, `tests/cluster/test_released_formats.py::test_copy_of_release_1_without_its_last_commit_is_refused`

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` and `reincarnate` accepted a copy without its last slot, and a table had 4 of its 5 rows.

**Cause.** The check of R92 exempted a transaction whose INTENT was in the log.

**First attempt.** The exemption applies only to an unreleased lease. After a crash, a complete log has the same contents as such
a copy. With a released lease, a pending INTENT is evidence even without a table version, as after `DROP TABLE`.

**Its cost.** A complete copy needs `--accept-loss-at-lsn` if release 1 released its lease with a pending INTENT.

**Its limit.** After `SIGKILL`, a copy without its last slot was accepted with 4 of 5 rows; without two slots it was refused.
Release 1 records a commit only in its COMMIT slot, so that copy equals the complete bucket of a primary that crashed
just before writing the slot. No check of the copy can distinguish them. Refusing both would report damage after an
ordinary crash during a commit.

**Fix.** No code judges the copy. `reincarnate` requires `--accept-loss-at-lsn` for every database whose lease is of
release 1, and `verify` fails if that lease was not released.

The plan was to refuse only a crashed primary's copy. But a released lease of release 1 records no slot either. A
listing just after the stop omits the last commit's INTENT, COMMIT and uploads together, and release 2 accepts that copy.

**Cost.** A complete copy needs the option too. An upgrade in place does not, nor does a copy that is made after it.
