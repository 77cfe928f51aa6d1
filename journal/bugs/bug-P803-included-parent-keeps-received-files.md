# P803: A purge that includes a former parent does not rewrite the files that this parent has received

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_rewrites_the_received_files_of_an_included_parent`

**Found by** a model-run test.

**Symptom.** The purge succeeded, and the value stayed in that parent. No release has it.

**Cause.** The fix of [Y707](bug-Y707-purges-refuse-each-other.md) counted the parent as a named table, which `VACUUM FULL` is expected to have rewritten.

**Fix.** The search for stale partitions treats it as any other table.

**Cost.** None.
