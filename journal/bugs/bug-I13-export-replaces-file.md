# I13: Export replaces a file, its mode or a symbolic link

- State: fixed
- Test: `tests/cluster/transfer/test_transfer_outcome.py::test_export_keeps_a_file_that_appears_meanwhile`
- Change: Export never replaces a file without `--overwrite`, and with it keeps the permissions and follows a symbolic link.

**Found by** a model-run test of import, export and the tools.

**Symptom.** Of two concurrent exports both succeeded, and mode 600 became 644.

**Cause.** Existence was checked only at the start, and a new file was renamed over the name.

**Fix.** `write_file_atomically` renames with RENAME_NOREPLACE, resolves links, copies the owner,
the ACL and the mode, and synchronizes the directory. No test covers ACLs, another owner, or NFS,
where it uses `link`.

**Cost.** One more sync.
