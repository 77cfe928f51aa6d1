# H305: Import read Spark's intervals as seconds

- State: fixed
- Test: `tests/cluster/transfer/test_import_writer_metadata.py::test_refuses_values_without_a_unit`

Found by a model-run test. 1 hour became `1000000:00:00`. A date loaded into an `interval` column, and a timestamp into a `time` column.

**Cause.** Spark stores an interval as a plain integer, and names its type only in its own metadata. Import converted other types through their text.

**Fix.** It reads that metadata, and refuses the column. A `time` or `interval` column takes only times and strings from Parquet.

**Cost.** Such files are refused.
