# V190: a cached plan ignored a new partition that hides its table

- State: fixed
- Test: `tests/cluster/test_partition_tables.py::test_new_partition_in_an_earlier_schema_hides_a_planned_table`

**Cause.** A session keeps a plan while each of its names resolves to the same table. A partition table has no entry in the
snapshot, so after `CREATE TABLE public.sales_4 PARTITION OF sales` the name `sales_4` still resolved to a table of a later schema
in the search path. Queries read that table and an `INSERT` wrote to it, prepared or not, while a new session used the partition.

**Fix.** The validation also calls `find_parent_table`, as the binder does. It loads a table only if an earlier schema has one
whose name begins the searched name, or that lists it. Shared lookups already had such a check.
