# O92: The fix of O91 deleted a directory named `foreground`

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_down_and_up_keep_other_files`

**Found by** a model-run test of the fixes of the operator's tools.

**Symptom.** `up` and `down` removed a user's `DIR/foreground` with its files. No release had this.

**Cause.** The marker was an entry in a directory of that name, which was removed recursively.

**Fix.** The marker is the file `cluster.foreground.pid`.

**Cost.** None.
