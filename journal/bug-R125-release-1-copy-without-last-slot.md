# R125: A copy of a stopped release 1 database lost its last commit silently

- State: partly fixed
- Test: `tests/unit/maintenance/stored_log_test.cpp::refuses_copy_of_stopped_release_1_with_a_pending_intent`
- Known issue: A copy of a release 1 database that lacks its last slot is accepted without that commit if the primary crashed. Stop the primary, wait 10 s, and copy every key.

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` and `reincarnate` accepted a copy without its last slot, and a table had 4 of its 5 rows.

**Cause.** The check of R92 exempted a transaction whose INTENT was in the log.

**Fix.** The exemption applies only to an unreleased lease. After a crash, a complete log has the same contents as such
a copy. With a released lease, a pending INTENT is evidence even without a table version, as after `DROP TABLE`.

**Cost.** A complete copy needs `--accept-loss-at-lsn` if release 1 released its lease with a pending INTENT.

**Limit.** After `SIGKILL`, a copy without its last slot was accepted with 4 of 5 rows; without two slots it was refused.
Release 1 records a commit only in its COMMIT slot, so that copy equals the complete bucket of a primary that crashed
just before writing the slot. No check of the copy can distinguish them. Refusing both would report damage after an
ordinary crash during a commit.
