# K304: RESTORE PARTITION is refused after release 3 has added a key

- State: fixed
- Test: `tests/cluster/test_release_3_history.py::test_partition_is_restored_across_a_new_key`

**Found by** a model-run test.

**Symptom.** The restore failed with 42804 after `ADD UNIQUE`.

**Cause.** Release 3 recorded no rewrite, so each `ALTER TABLE` that had changed manifests counted as one. The
build of an index changes them too.

**Fix.** Such a commit counts only if it has replaced a block.

**Cost.** The restore reads the manifests before and after each such commit.
