# F812: A partitioned table without partitions was dumped as an ordinary table

- State: fixed
- Test: `tests/cluster/test_dump_fidelity.py::test_dump_keeps_the_key_of_a_table_without_partitions`

Found by a model-run test. The restored table refused `PARTITION OF`, and accepted any row.

**Cause.** `relkind` became `p` only once a partition table had existed.

**Fix.** A partitioned table has `p` unless it has a partition that is no table. Its indexes have `I`.

**Cost.** None.
