# N03: Import shifted early dates of Spark and Hive

- State: fixed
- Test: `tests/unit/transfer/parquet_source_test.cpp`

**Found by** a model-run test of import.

**Symptom.** The placeholder 0001-01-01 became 0001-12-30 BC.

**Cause.** Day numbers were read as Gregorian, whatever the footer said.

**Fix.** `find_writer_calendar` follows the writers' source:

| Writer | Hybrid if | Source |
|---|---|---|
| Spark: dates, 64-bit instants | `org.apache.spark.version` is below 3.0, or `org.apache.spark.legacyDateTime` is present | `DataSourceUtils.getRebaseSpec` |
| Spark: INT96 | The version is below 3.1, or `org.apache.spark.legacyINT96` is present | The same |
| Spark: timestamps without a zone | Never | `ParquetWriteSupport` |
| Hive: dates | `writer.date.proleptic` is `false` | `DataWritableWriteSupport` |
| Hive: INT96 | Unknown. The conversion ignores that flag, and differs between versions | `NanoTimeUtils` |

Old versions of Hive write no key at all. So a file with Hive's or Spark's schema name or metadata but no calendar is of unknown
calendar, as is any other INT96 of parquet-mr. Its early values need `--calendar`. That option never overrides a recorded calendar,
because one directory can have files of several versions.

Refusing every early value would be shorter, but 0001-01-01 is a common placeholder, and an archive would have to be rewritten for it.
Dates are therefore converted. Timestamps are converted only for a writer in UTC. For other zones Spark needs a table of Java's offsets
for each zone, and calls values before 1900 ambiguous; import refuses them.

Hive's source showed a second fault. It converts its zoneless timestamps from `writer.time.zone` to UTC, so a `timestamp` column got
another time of day. That zone now counts as the column's zone, which only `timestamptz` accepts.

**Not checked.** The test files have the writers' metadata, but Arrow wrote them.
