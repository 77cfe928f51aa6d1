# R125: A copy of a stopped release 1 database lost its last commit silently

- State: fixed
- Test: `tests/unit/maintenance/stored_log_test.cpp::refuses_copy_of_stopped_release_1_with_a_pending_intent`

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` and `reincarnate` accepted a copy without its last slot, and a table had 4 of its 5 rows.

**Cause.** The check of R92 exempted a transaction whose INTENT was in the log.

**Fix.** The exemption applies only to an unreleased lease. After a crash, a complete log has the same contents as such
a copy.

**Cost.** A complete copy needs `--accept-loss-at-lsn` if release 1 released its lease with a pending INTENT.
