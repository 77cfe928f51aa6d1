# N02: Import loaded deleted rows from a part of a table with a transaction log

- State: fixed
- Test: `tests/cluster/transfer/test_import_table_formats.py`

**Found by** a model-run test of import.

**Symptom.** One partition directory of a Delta Lake table gave three rows instead of one, with exit status 0.

**Cause.** The log was looked for only while a directory was listed: never above an argument, and never for a file.

**Fix.** The check applies to each file, however it was named. It examines every directory above the file, and above the target of
each symbolic link in its path. The resolved path alone misses a partition directory that links to another disk, and the written path
alone a link into the table. Each directory is examined once.

| Format | Evidence |
|---|---|
| Delta Lake, Hudi, Spark Structured Streaming | `_delta_log`, `.hoodie` or `.hoodie_partition_metadata`, `_spark_metadata` |
| Iceberg, Paimon | A numbered `metadata/*.metadata.json`, `manifest/manifest-list-*`. The directory names alone are too common |
| Hive ACID, DuckLake | Their log is in a database, so the names `base_0000005`, `delta_0000006_*` and `ducklake-<UUID>.parquet` |
| Iceberg or Hudi, apart from the log | The footer keys `iceberg.schema` and `hoodie_min_record_key` |

The check for a file that is included twice had the same fault: it covered one argument, so `archive/*` with a link `latest` doubled a
month. It now covers all arguments.

**Rejected.** Reading the logs needs each format's checkpoints, deletion vectors and column mappings. An option to skip the check
would load deleted rows even from a list of the current files, because of deletion vectors.

**Undetectable.** A Delta Lake file that was copied away from its log is ordinary Parquet.
