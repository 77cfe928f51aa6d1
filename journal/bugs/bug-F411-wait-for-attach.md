# F411: A statement that waits for ATTACH finds no table

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_statement_that_waits_for_attach_can_be_retried`
- Change: A statement that waits for `ATTACH PARTITION` of its table gets `40001`.

**Found by** a model-run test.

**Symptom.** It got 42P01 or 42809, and `DROP TABLE IF EXISTS` succeeded without effect.

**Cause.** `lock_relation` looked only for a relation after its wait, and a partition has no entry.

**Fix.** If the table that had the name is gone and a partition has it now, `lock_relation` fails with 40001, as a write
does after `DETACH`.

**Cost.** One more name search for each table that a statement locks.
