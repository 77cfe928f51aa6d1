# K303: An unqualified name misses the history of a dropped schema

- State: fixed
- Test: `tests/cluster/test_past_reads.py::test_name_of_a_partition_in_a_dropped_schema_precedes_that_of_a_later_schema`

**Found by** a model-run test.

**Symptom.** After `DROP SCHEMA a CASCADE` with `search_path = a, public`, `AS OF` read a table of `public` under
the name of a former partition. `ALTER TABLE IF EXISTS ... PURGE HISTORY` of a table of `a` did nothing.

**Cause.** Both searched only the schemas that exist today.

**Fix.** Both search every schema of `search_path`.

**Cost.** None.
