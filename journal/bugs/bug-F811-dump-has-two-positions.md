# F811: A dump has the schemas of one position and the tables of another

- State: fixed
- Test: `tests/cluster/test_kept_snapshot.py::test_dump_has_the_schemas_of_its_snapshot`
- Change: `pg_dump` shows schemas, their privileges and tables at one position.

**Found by** a model-run test.

**Symptom.** A transaction committed between the queries for schemas and for tables. The dump had its rows, but also the
schema that it dropped.

**Cause.** The catalogs showed the newest state until `LOCK TABLE`, which then advanced the snapshot to the last catalog
query. Schemas and users were always the newest.

**Fix.** Under `fenceline.keep_snapshot`, the catalogs show the snapshot from the first statement on, with its schemas
and users. The snapshot never advances. Privileges are still checked against the newest state. Without the parameter,
see F405.

**Cost.** None.
