# M94: Index builds exceeded the documented memory

- State: fixed
- Test: `tests/faults/test_resident_size.py::test_index_build_stays_within_the_documented_size`

**Found by** a model-run test of the core.

**Symptom.** With a budget of 128 MiB, whose documented limit is 472 MiB, `CREATE INDEX` on 12 partitions of 1,000,000 rows
reached 777 MiB, and a `DELETE` that rebuilt three indexes 691 MiB.

**Cause.** Each of 8 or 16 concurrent partitions buffered up to 2^20 entries for each index, outside the budget.

**Fix.** The partitions of all statements take turns while their estimated buffers exceed half the size of the budget. The peaks are now
340 and 349 MiB. One partition always runs, with up to about 80 MiB for each index. Smaller buffers would bound that too, but
would store more segments, which each lookup reads.

**Cost.** With a budget below 1,280 MiB, `CREATE INDEX` builds fewer than 8 large partitions at once. A write of over about
50,000 index entries to one partition can wait for the builds of other statements.
