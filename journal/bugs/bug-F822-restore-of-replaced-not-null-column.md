# F822: A dump was refused after a `NOT NULL` column had been renamed and replaced

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_restore_accepts_a_name_that_not_null_would_generate`

Found by a model-run test. `CREATE TABLE` said that the constraint `invoices_total_not_null` already exists.

**Cause.** An explicit name was compared with the generated name of a later column, which had not yet received its own.

**Fix.** In a new table, a generated `NOT NULL` name yields to any explicit constraint name, as in PostgreSQL.

**Cost.** None.
