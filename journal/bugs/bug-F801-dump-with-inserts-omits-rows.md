# F801: `pg_dump --inserts` wrote no row of a table with `ADD PARTITION`

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_has_the_rows_of_every_kind_of_partition`

Found by a model-run test. The status was 0, without a warning.

**Cause.** The catalogs show such a table as an ordinary one, so pg_dump read `FROM ONLY lines`, which had no rows for any partitioned table.

**Fix.** `ONLY` follows the catalogs: it has no rows exactly if the name of each partition resolves to it as a table. That is decided when the statement opens the table, because it depends on the partitions and on other names. Where `ONLY` now has rows, changing or locking them fails with 0A000, so a `DELETE FROM ONLY` that did nothing does not begin to empty the table.

[H704](bug-H704-only-reads-partitions.md) limits this to the session of a dump.

**Cost.** `ONLY` looks up the name of each partition. `UPDATE`, `DELETE` and `FOR UPDATE` with `ONLY` are refused for such a table.
