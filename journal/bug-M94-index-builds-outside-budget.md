# M94: Index builds exceeded the documented memory

- State: partly fixed
- Test: `tests/faults/test_resident_size.py::test_index_build_stays_within_the_documented_size`
- Known issue: Building the indexes of one large partition, as an exchange of unindexed rows does, takes about 80 MiB for each index outside `--query-memory`. With several indexes, a small server can exceed its documented memory. Create the staging table's indexes one by one first.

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

**Cost.** With a budget below 1,280 MiB, `CREATE INDEX` builds fewer than 8 large partitions at once. A write of over about
50,000 index entries to one partition can wait for the builds of other statements.
