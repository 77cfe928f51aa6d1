# S04: A repeated migration step blocked writers

- State: partly fixed
- Test: `tests/cluster/test_format_1_indexes.py::test_migration_follows_a_change_and_blocks_no_writer`, `tests/cluster/test_index_rebuild.py::test_rebuild_follows_a_change_of_the_definition_without_the_lock`, `tests/cluster/test_format_1_indexes.py::test_migration_ends_under_continuous_writes_and_blocks_none`
- Change: A change during the migration, or during the background rebuild of an index, makes the table's writers wait only while the most recently written blocks are indexed.
- Known issue: Continuous updates that are spread over a large partition of format 1 make the table's writers wait once during its migration: 12 s for 8 million rows. Postpone such updates until it ends.

**Found by** a model-run test of the upgrade.

**Symptom.** An INSERT waited 11.6 s on a partition of 8 million rows.

**Cause.** After a conflict with a change, the step built its indexes again under the table's lock,
so that a busy table was migrated at all. The background rebuild of a degraded index did the same
after any change of the definition, such as an exchange of another partition.

**Fix.** A step keeps what it has built, and adds the blocks that were written meanwhile; entries of
replaced blocks are stale, as after a DELETE. It writes manifests and discards objects only at the
end, under the lock. Only a change of the primary key or of the indexed columns, or a replaced
index, repeats a step, and then without the lock. The expected failure raced a clock, and was
replaced by tests that hold a read.

That suffices for appends, exchanges and definition changes, and for updates of one block the wait
fell to 0.7 s. It fails for random single-row updates, which replace blocks faster than a pass indexes
them: the wait stays at 11.5 s, and the migration takes 42 s instead of 11 s
(`test_migration_reads_no_block_under_the_lock` is the expected failure). Waiting for a quiet time
would leave such a partition without an index. Writers would have to extend an incomplete index, which
format 2 cannot describe.

**Cost.** Writers still wait while the step indexes the blocks that were written during its last
pass. A partition whose blocks were mostly replaced is rebuilt once more in the background.
