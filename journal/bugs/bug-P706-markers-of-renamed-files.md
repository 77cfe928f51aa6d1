# P706: Commit markers refused a decompressed file, and missed a symbolic link

- State: fixed
- Test: `tests/cluster/transfer/test_import_commit_markers.py::test_markers_apply_to_decompressed_files`, `::test_markers_apply_to_a_symbolic_link_beside_them`

**Found by** a model-run test of the fix of [Z902](bug-Z902-stale-files-of-databricks.md), which caused the refusal.

**Cause.** Import compared whole names, and read only the markers beside the target of a link.

**Fix.** It compares the names of a job's files without their extensions, and reads the markers beside both the link and its target.

**Cost.** None.
