# J503: A late upload of a failed statement kept an erased value

- State: fixed
- Test: `tests/faults/test_late_uploads.py::test_upload_of_a_failed_statement_that_lands_after_both_sweeps_is_deleted`

Found by a model-run test of the fix of F614. The store applied the upload of a canceled `INSERT` after both sweeps of its transaction.

**Cause.** Only the deletion of a key started its repeated deletions, and a sweep deletes only what it lists.

**Fix.** Once the log records the first sweep of an abandoned transaction, each of its keys with an unanswered attempt counts as deleted.

**Cost.** The primary decodes each new batch of garbage once more, outside the commit.

**Test.** `tests/faults/test_late_uploads.py::test_upload_of_a_failed_statement_that_lands_after_both_sweeps_is_deleted`.
