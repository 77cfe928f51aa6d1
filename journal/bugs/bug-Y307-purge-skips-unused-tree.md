# Y307: A purge skips the block of a clone that existed within one transaction

- State: fixed
- Test: `tests/unit/history/history_test.cpp::a_purge_takes_an_unused_tree_without_the_children_that_another_table_needs`

**Found by** a model-run test.

**Symptom.** Once the source version of the clone had expired, a block that the transaction had written for the clone
kept the erased row until that commit expired.

**Cause.** The purge skipped an unused tree with an older child that it had not marked, because the history of another
table of the commit might need that child.

**Fix.** In that case it marks the other tables of the commit too. It then takes every unused tree of a commit of a
purged table, and leaves only the children that a readable version references.

**Cost.** Such a purge plans twice, and reads the metadata of those tables.
