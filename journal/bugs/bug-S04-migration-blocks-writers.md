# S04: A repeated migration step blocked writers

- State: fixed
- Test: `tests/cluster/test_format_1_indexes.py::test_migration_follows_a_change_and_blocks_no_writer`, `tests/cluster/test_index_rebuild.py::test_rebuild_follows_a_change_of_the_definition_without_the_lock`, `tests/cluster/test_format_1_indexes.py::test_migration_ends_under_continuous_writes_and_blocks_none`, `test_migration_reads_no_block_under_the_lock`

**Found by** a model-run test of the upgrade.

**Symptom.** An INSERT waited 11.6 s on a partition of 8 million rows.

**Cause.** After a conflict with a change, the step built its indexes again under the table's lock,
so that a busy table was migrated at all. The background rebuild of a degraded index did the same
after any change of the definition, such as an exchange of another partition.

**First fix.** A step keeps what it has built, and adds the blocks that were written meanwhile; entries of
replaced blocks are stale, as after a DELETE. It writes manifests and discards objects only at the
end, under the lock. Only a change of the primary key or of the indexed columns, or a replaced
index, repeats a step, and then without the lock. The expected failure raced a clock, and was
replaced by tests that hold a read.

That suffices for appends, exchanges and definition changes, and for updates of one block the wait
fell to 0.7 s. It fails for random single-row updates, which replace blocks faster than a pass indexes
them: the wait stays at 11.5 s, and the migration takes 42 s instead of 11 s.
Waiting for a quiet time
would leave such a partition without an index. Writers would have to extend an incomplete index, which
format 2 cannot describe.

**Fix.** Format 3 describes such an index, so a step reads no block under the lock, and repeats none
after a row change. See [background index builds](../background-index-builds.md).
