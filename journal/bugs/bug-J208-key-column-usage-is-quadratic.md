# J208: `key_column_usage` took quadratic time in the number of tables

- State: fixed
- Test: `tests/cluster/test_partition_catalogs.py::test_key_columns_do_not_pair_the_equal_names_of_all_tables`

Found by a model-run test. With 16,000 partition tables, a query for one table exceeded 20 s.

**Cause.** The view joined `pg_attribute` with itself by name, and the planner could do that first.

**Fix.** It finds a referenced column's position in `pg_index.indkey`. No other view took over 1 s on that schema.
