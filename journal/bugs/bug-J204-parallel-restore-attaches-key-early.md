# J204: `pg_restore --jobs` attached a partition's key before it existed

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_has_the_dependencies_of_postgresql`

Found by a model-run test. The restore failed, and left the key invalid in PostgreSQL.

**Cause.** `pg_depend` had no rows from an index to its constraint or to its table, so the dump lacked those dependencies.

**Fix.** It has PostgreSQL's rows for each index and key, also of partitions.

**Cost.** `pg_dump` reads one more row for each column of each index.
