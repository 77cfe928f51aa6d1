# Z903: Import loaded a file once for each hard link

- State: fixed
- Test: `tests/cluster/transfer/test_import_row_structure.py::test_refuses_a_file_that_a_hard_link_includes_twice`

**Found by** a model-run review of the check for symbolic links.

**Cause.** That check compared canonical paths.

**Fix.** It compares the device and the inode of a file with several links.

**Cost.** Equal files that a deduplication tool has linked need separate commands.
