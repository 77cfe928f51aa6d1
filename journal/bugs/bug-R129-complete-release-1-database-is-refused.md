# R129: A complete release 1 database is refused after a failed commit

- State: fixed
- Test: `tests/unit/maintenance/stored_log_test.cpp::reports_no_damage_after_a_failed_commit_of_stopped_release_1`

**Found by** a model-run test of the operator's tools.

**Symptom.** `verify` exits with status 1 on the original bucket.

**Cause.** The checks of R92 and R125 count the table version of that commit as evidence of a missing slot. By reading,
an older open transaction keeps `may_be_open` true for an aborted one.

**Fix.** Those checks are deleted, and `verify` passes. `reincarnate` claims no missing transaction, but asks for the
acceptance of [R125](bug-R125-release-1-copy-without-last-slot.md).
