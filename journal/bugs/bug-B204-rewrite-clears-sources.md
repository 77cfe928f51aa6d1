# B204: Without a history, a purge misses a value that a receiver deletes after `ALTER TABLE` has rewritten it

- State: fixed
- Test: `tests/cluster/test_purge_receivers.py::test_purge_without_a_history_rewrites_an_altered_receiver`
- Change: Without a history, a purge erases a value that a receiver has deleted after a change of a column's type or of its primary key.

**Found by** a model-run test. Release 4 has it too.

**Symptom.** With `--history-retention=0`, a detached table changes the type of a column, and then deletes a row. The purge of its former parent leaves that value.

**Cause.** `TableEditor::rewrite_rows` writes each partition from no rows, and so without [source tables](bug-Z103-deleted-value-in-moved-partition.md).

**Fix.** It keeps them, except for `VACUUM FULL` and the rewrite of a purge.

**Cost.** The purge of a source table rewrites such a receiver once more, and ends its history.
