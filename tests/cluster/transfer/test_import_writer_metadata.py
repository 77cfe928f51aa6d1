"""Import refuses a Parquet column whose stored values are not those that its writer had."""

import json

import pytest
from support.transfer import run_duckdb


def write_parquet(path, query, metadata):
    entries = ", ".join(f"'{key}': '{json.dumps(value)}'" for key, value in metadata.items())
    run_duckdb(f"COPY ({query}) TO '{path}' (KV_METADATA {{{entries}}})")


@pytest.mark.parametrize(
    ("start", "stop", "step", "expected"),
    [
        (101, 103, 1, [101, 102]),
        (7, 0, -4, [3, 7]),
        (1, 4, 2, [1, 3]),
        (101, 107, 1, None),
        (101, 102, 1, None),
        (5, 0, 1, None),
        (5, 5, 0, None),
    ],
)
def test_range_index_must_describe_the_file(run_import, tmp_path, start, stop, step, expected):
    index = {"kind": "range", "name": "id", "start": start, "stop": stop, "step": step}
    metadata = {"pandas": {"index_columns": [index]}}
    write_parquet(tmp_path / "rows.parquet", "SELECT 9 AS amount FROM range(2)", metadata)
    result = run_import("id int, amount int", "rows.parquet")
    if expected is None:
        assert 'lacks the values of column "id"' in result
    else:
        assert result == [(number, 9) for number in expected]


@pytest.mark.parametrize(
    ("value", "spark_type", "column_type", "message"),
    [
        ("3600000000", "interval day to second", "interval", "unsupported type interval day"),
        ("14", "interval year to month", "int", "unsupported type interval year"),
        ("103000", "integer", "interval", "not interval"),
        ("103000", "integer", "time", "not time"),
        ("DATE '2026-01-02'", "date", "interval", "not interval"),
        ("TIMESTAMP '2026-01-02 10:00:00'", "timestamp_ntz", "time", "not time"),
    ],
)
def test_refuses_values_without_a_unit(
    run_import, tmp_path, value, spark_type, column_type, message
):
    schema = {"type": "struct", "fields": [{"name": "value", "type": spark_type}]}
    metadata = {"org.apache.spark.sql.parquet.row.metadata": schema}
    write_parquet(tmp_path / "rows.parquet", f"SELECT {value} AS value", metadata)
    assert message in run_import(f"value {column_type}", "rows.parquet")
