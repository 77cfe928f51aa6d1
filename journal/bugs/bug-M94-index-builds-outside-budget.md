# M94: Index builds exceeded the documented memory

- State: fixed
- Test: `tests/faults/test_resident_size.py::test_index_build_stays_within_the_documented_size`, `test_delete_rebuilds_many_indexes_within_the_documented_size`, `test_concurrent_build_of_a_large_partition_stays_within_the_documented_size`, `test_insert_extends_many_indexes_within_the_documented_size`, `test_blocking_build_of_a_large_partition_stays_within_the_documented_size`
- Change: An exchange of unindexed rows builds only as many indexes at once as fit half of `--query-memory`.

**Found by** a model-run test of the core.

**Symptom.** With a budget of 128 MiB, whose documented limit is 472 MiB, `CREATE INDEX` on 12 partitions of 1,000,000 rows
reached 777 MiB, and a `DELETE` that rebuilt three indexes 691 MiB.

**Cause.** Each of 8 or 16 concurrent partitions buffered up to 2^20 entries for each index, outside the budget.

**Fix.** The partitions of all statements take turns while their estimated buffers exceed half the size of the budget. The peaks are now
340 and 349 MiB. One partition always runs, with up to about 80 MiB for each index
(`test_exchange_builds_many_indexes_within_the_documented_size`).

Two attempts at that failed, and are not included. With 10 indexes and a limit of 256 MiB, the server grows by about 780 MiB. Dividing
the buffer among the indexes left 731 to 851 MiB, because each block lists its entries for all indexes at once. Also reading only one block at
a time left about 320 MiB.

An exchange now builds its indexes in passes, each of which fits the limit, and grows by 170 to 210 MiB. A `DELETE` of 40% of
those rows still grows by about 520 MiB, because it lists each block's entries while it writes the block. The background rebuild
and the migration also build all indexes at once. One index of 10,000,000 rows takes about 300 MiB, probably because other
blocks fill the next buffer while a full one is written; no fix of that was tried.

**Second fix.** A statement that would buffer over 2^21 entries leaves the rebuild to the background,
which ends the growth of that `DELETE`. [Background builds](../background-index-builds.md) reserve their
memory in the budget, list one column's entries at a time, and read nothing while they write a buffer.

**Third fix.** All indexes of one writer share a buffer of an eighth of the budget, and the largest list is written when that is full.
A block lists only as many columns at a time as fit a quarter of it, and the other blocks wait during the write. The
two earlier attempts had each made only one of these changes. The insert now stays within the documented size. A blocking build of 10,000,000 rows grew by 263 MiB in one run, where 256 are allowed. With a small
budget and many indexes, a statement writes more and smaller segments, which it merges at its end.

**Fourth fix.** A blocking build listed the entries of four blocks at once, each about 50 MB with long keys, before the buffer could
hold them back. The blocks now take the memory of the transaction's rewrites (`IndexWriter::run_throttled`). The build of 10,000,000 rows
grew by 246 MiB before, and by 168 and 176 MiB afterwards, where 256 are allowed.

**Cost.** A statement lists only as many blocks at once as fit a quarter of the budget. With a budget below 1,280 MiB, `CREATE INDEX` builds fewer than 8 large partitions at once. A write of over about
50,000 index entries to one partition can wait for the builds of other statements.
An exchange reads the partition once for each pass; a budget of 160 MiB for each missing index keeps it to one.
