# K310: A restore by an owner without USAGE leaves a sequence that repeats IDs

- State: fixed
- Test: `tests/cluster/test_restore_sequence_copies.py::test_restore_without_usage_is_refused_if_ids_would_repeat`

**Found by** a model-run test.

**Symptom.** The restore succeeded, and the restarted sequence returned the restored IDs.

**Cause.** A sequence that the user may not move was skipped.

**Fix.** The restore fails with 42501 if that sequence would repeat its values.

**Cost.** None.
