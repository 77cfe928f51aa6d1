# J301: A purge misses the staging table of rows that moved between partitions

- State: fixed
- Test: `tests/cluster/test_purge_scope.py::test_purge_follows_rows_between_partitions`

**Found by** a model-run test.

**Symptom.** After an exchange, an `UPDATE` of the partition key and a detach, the purge of the detached table left
the value in the staging table.

**Cause.** A lineage belonged to one partition, and no commit recorded a move between two.

**Fix.** An update records each partition that rows have entered, with their source. An `INSERT` or `MERGE` that
reads its own table records any partition as the source. `RowLineage` follows these flows forwards and backwards in
time.

**Rejected.** Joining the two lineages would end the history of a table that took the source partition after the
row had left it. A record for each pair of partitions grows with their square.

**Cost.** A comparison for each updated row of a partitioned table, and up to 40 bytes in a commit for each
partition that rows have entered.
