# F606: A backup keeps what its source failed to delete

- State: fixed
- Test: `tests/cluster/test_backup_erasure.py::test_sweep_deletes_what_the_source_has_failed_to_delete`

**Found by** a model-run test.

**Symptom.** A backup that swept while the source's deletions failed kept the erased value.

**Cause.** The sweep kept the objects, and deferred batches are skipped.

**Fix.** See F605: no first batch covers them, so the sweep deletes them.

**Cost.** See F605.
