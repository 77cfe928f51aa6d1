# F401: A partition from ADD PARTITION becomes a table

- State: fixed
- Test: `tests/cluster/test_partition_names.py::test_add_partition_never_creates_a_table`
- Change: `PARTITION OF` and `ATTACH` no longer turn the table's partitions from `ADD PARTITION` into tables.

**Found by** a model-run test.

**Symptom.** After one `PARTITION OF`, `DROP TABLE IF EXISTS lines_2026_01`, meant for a staging table, dropped the
partition of that name with its rows.

**Cause.** One flag of the table made every partition whose name begins with the table's a table.

**Fix.** The record of a partition can have the mark `has_local_name`, which exempts it from that flag. A new partition
has it if the flag is set, and setting the flag marks the existing ones. Only `TableEditor::set_partition_table` removes
it. A record of format 3 has no mark, and keeps its meaning.

**Rejected.** A list of exceptions in the definition would grow with each partition of the hourly job, and every commit
stores the definition.

**Cost.** One byte in a marked record. The first `PARTITION OF` of a table rewrites the map pages that have partitions
with its prefix. In a table that had the flag in release 3, the partitions that it made tables stay tables: nothing
records their origin.
