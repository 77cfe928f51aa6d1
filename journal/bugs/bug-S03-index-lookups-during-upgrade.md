# S03: During an upgrade, each index lookup scanned its table

- State: fixed
- Test: `tests/cluster/test_format_1_indexes.py::test_cold_lookup_reads_one_row_group`
- Upgrade: The upgraded primary [migrates](../../docs/internals/storage-format.md#format-1) secondary indexes in the background, which reads each block once. Until then, lookups use release 1's indexes, which replicas cache only on demand and nothing renews. So a lookup by an index scans each block that a row change has since written in an unmigrated partition of over 16,384 rows or 2 MiB, unless its bounds exclude the value. A change of a partition while it is being migrated makes the table's writers wait until it is indexed again (12 s for 8 million rows). Postpone row changes of large partitions, or exchange them.

**Found by** a model-run test of the operator's tools.

**Symptom.** An upgraded replica needed 10 store requests for each lookup instead of 1.1, used the
store's whole request limit, and refused queries. No answer was wrong. Release 1 is not affected.

**Cause.** Format 2 removed the readers of block indexes and index summaries. A table's first commit
also discarded its summaries, and each rewrite of a manifest the indexes of all its blocks.

**Fix.** `TableScan` searches both for partitions without an index of format 2. A commit keeps a
summary while such a partition remains, and the index of each block that it does not replace. Both
identify a column by its position in an immutable file, so an exchange or a recreated column cannot
make them wrong. A patched block loses the index of its original.

With 60 tables of 120 partitions and 450 lookups/s, half of them by an index, the upgraded replica
answered 4,500 of 4,500 with 0.4 store requests each, and release 1 with 1.1.

**Cost.** Until a table is migrated:

- A lookup by an index reads whole manifests, index pages and row groups from their owners, not
  slices of them.
- A partition whose manifest was rewritten, as by `DROP INDEX`, costs each lookup that manifest.
- Each commit searches the partition map backward for one partition without an index.

A table version of format 2 can now refer to summaries, in the field that format 1 uses.
