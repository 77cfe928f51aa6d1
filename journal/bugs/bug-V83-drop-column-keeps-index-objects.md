# V83: `DROP COLUMN` kept the objects of the indexes that it dropped

- State: fixed
- Test: `tests/cluster/test_concurrent_index.py::test_drop_column_releases_the_objects_of_its_index`

**Found by** a model-run test of background index builds.

**Cause.** It removed the indexes only from the definition. A partition released their objects at its
next row change, which an archived partition never has.

**Fix.** It discards them as `DROP INDEX` does, and so changes the partition map if the column is indexed.
