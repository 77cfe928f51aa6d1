# J210: A dump does not restore if a partition is newer than its table's `NOT VALID` check

Found by a model-run test. `ATTACH` fails with 0A000, and nothing is lost.

**Cause.** PostgreSQL gives the newer partition a validated copy of the check. pg_dump writes that copy inside the partition's `CREATE TABLE`, and the parent's check only after the rows.

**Open.** At `ATTACH`, that copy looks like a constraint of one partition, which a table here cannot store. Discarding it would silently lose the real ones, and
adding it to the parent would refuse the old rows that follow. A fix needs constraints for single partitions, so none was built.

**Test.** `tests/cluster/test_dumped_defaults.py::test_restore_accepts_a_partition_that_is_newer_than_an_unvalidated_check` (expected failure)
