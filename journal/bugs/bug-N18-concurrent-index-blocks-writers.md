# N18: `CREATE INDEX CONCURRENTLY` blocked writers

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_writer_waits_for_no_upload_of_the_build`, `test_build_follows_changes_and_blocks_none`

[The design decision](../background-index-builds.md) has the cause and the fix.
