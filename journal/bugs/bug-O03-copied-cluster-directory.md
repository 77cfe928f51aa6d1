# O03: `cluster down` on a copy stopped the original

- State: fixed
- Test: `tests/cluster/test_local_cluster.py::test_copied_directory_has_no_processes`
- Change: The `cluster` commands on a copied directory leave the original's processes alone.

**Found by** a model-run test of the operator's tools.

**Symptom.** `status` and `down` on a copy of a running cluster's directory acted on the original's
processes.

**Cause.** A `pid` file named a process, but not its directory.

**Fix.** The file also has the directory's device and inode, which a move keeps and a copy does not.
A file of release 1 lacks them and is still accepted, so that its running cluster can be stopped.

**Cost.** None.
