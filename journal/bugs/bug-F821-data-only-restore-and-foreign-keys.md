# F821: The documented restore of large tables failed on a foreign key

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_documented_restore_of_large_tables_keeps_foreign_keys`

Found by a model-run test. `--schema-only` and then `--data-only` gave 23503 if a referencing table sorted before its parent.

**Cause.** pg_restore loads the tables of a full dump in the order of their names.

**Fix.** The procedure restores the foreign keys last, with two lists. That also covers cycles. A test runs it.

**Rejected.** `--disable-triggers` would leave valid foreign keys over unchecked rows.

**Cost.** None.
