# Z404: The catalogs omitted the foreign keys of a partition table

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_catalogs_show_the_foreign_keys_of_a_partition`

**Found by** a model-run test of `information_schema.key_column_usage`.

**Cause.** `pg_constraint` repeated only the keys, `CHECK` and `NOT NULL` constraints for each partition.

**Fix.** It repeats the foreign keys too, with `conparentid`, by which pg_dump and psql skip them.

**Cost.** A query of all foreign keys now visits each partition table.
