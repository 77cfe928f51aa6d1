# J210: PostgreSQL's dump fails if a default partition, or several hundred others, are newer than their table's `NOT VALID` check

- State: partly fixed
- Test: `tests/cluster/test_dumped_defaults.py::test_restore_accepts_a_partition_that_is_newer_than_an_unvalidated_check`
- Priority: 3
- Workaround: Drop the check before the dump, and add it after the restore.

Found by a model-run test. `ATTACH` fails with 0A000, and nothing is lost.

**Cause.** PostgreSQL gives the newer partition a validated copy of the check. pg_dump writes that copy inside the partition's `CREATE TABLE`, and the parent's check only after the rows.

**Fix.** At `ATTACH`, that copy looks like a constraint of one partition. Discarding it would lose the real ones, and adding it to the parent would refuse the old rows.
In a restore, the parent therefore takes it as `CASE WHEN bounds THEN false ELSE true END OR (condition)`, with a warning, and each further partition adds a branch.
The dump's later `ADD CONSTRAINT` with the same name and condition replaces it. A real constraint of single partitions stays in that form, so it is
enforced too. Nothing new is stored.

**Cost.** The limit of 64 KiB for an expression allows a few hundred such partitions with ranges of timestamps; a further one fails with 54000.
The constraint outlasts its partitions.

**Open.** A newer default partition is still refused, because its bounds change ([Y604](bug-Y604-bounds-of-restored-check.md)).
