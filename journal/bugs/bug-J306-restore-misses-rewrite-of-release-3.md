# J306: RESTORE PARTITION misses some rewrites by release 3

- State: fixed
- Test: `tests/cluster/test_release_3_history.py::test_rewrite_of_an_empty_or_an_intermediate_table_is_noticed`

**Found by** a model-run test.

**Symptom.** A partition in the former unit was installed if the table was empty at the rewrite, or was dropped and
restored before and after it.

**Cause.** Only a change of rows or of a type counted, and only under two table IDs.

**Fix.** An `ALTER TABLE` of an empty table counts if it has changed nothing visible. The search also covers the
other tables that had the name.

**Cost.** An `ALTER TABLE` of release 3 without any effect on an empty table also causes the refusal. A conversion
of an empty table to the same type stays invisible if its transaction changed the definition otherwise: release 3
stored no trace of it.
