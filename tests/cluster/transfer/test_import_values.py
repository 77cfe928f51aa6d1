"""Import keeps each value, or refuses the file."""

from datetime import date, datetime
from decimal import Decimal

import pytest
from support.transfer import run_duckdb

BERLIN = "--time-zone=Europe/Berlin"


@pytest.fixture
def import_fields(run_import, tmp_path):
    def run(column_type, fields, *options):
        rows = "".join(f"{index};{field}\n" for index, field in enumerate(fields))
        (tmp_path / "input.csv").write_text("id;value\n" + rows)
        result = run_import(f"id integer, value {column_type}", "input.csv", *options)
        return result if isinstance(result, str) else [value for _, value in result]

    return run


@pytest.mark.parametrize(
    ("column_type", "text", "options"),
    [
        ("date", "20260131T233000", []),
        ("date", "2026-01-31+05", []),
        ("date", "2026-01-31T09:00:00+09:00", []),
        ("timestamp", "20260131T233000-0500", []),
        ("timestamptz", "20260131T233000.1234567", []),
        ("timestamp", "2026-01-31T23:30:00Z", [BERLIN]),
        ("timestamp", "2026-01-31 23:30:00 UTC", [BERLIN]),
        ("date", "2026-01-31 00:00:00+00", [BERLIN]),
    ],
)
def test_refuses_to_discard_a_time_or_an_offset(import_fields, column_type, text, options):
    assert "would discard" in import_fields(column_type, [text], *options)


def test_loads_dates_and_times_that_lose_nothing(import_fields):
    texts = ["20260131", "20260131T000000", "31 Jan 2026"]
    assert import_fields("date", texts, BERLIN) == [date(2026, 1, 31)] * 3
    assert import_fields("timestamp", ["20260131T233000Z"]) == [datetime(2026, 1, 31, 23, 30)]
    # Berlin's clocks skip the first time, and show the second one twice.
    times = [datetime(2026, 3, 29, 2, 30), datetime(2026, 10, 25, 2, 30)]
    assert import_fields("timestamp", times, BERLIN) == times


@pytest.mark.parametrize(
    ("column_type", "text", "null_text"),
    [("numeric(18,3)", "1,234", "."), ("date", "01/02/2026", "12/31/9999")],
)
def test_null_text_does_not_decide_the_notation(import_fields, column_type, text, null_text):
    assert "is ambiguous" in import_fields(column_type, [text, null_text], f"--null={null_text}")


def test_keeps_whitespace_and_empty_values_of_bytea(import_fields):
    fields = ['""', "", '" signed\n"', '"  "', r" \x00ff"]
    assert import_fields("bytea", fields) == [b"", None, b" signed\n", b"  ", b"\x00\xff"]


@pytest.mark.parametrize(
    ("column_type", "text"),
    [
        ("numeric(20,0)", "4.11111E+15"),
        ("bigint", "1.2346e+10"),
        ("bigint", "1.23E+08"),
        ("bigint", "3.7828225E14"),
        ("bigint", "1.2345679E12"),
    ],
)
def test_refuses_a_rounded_identifier(import_fields, column_type, text):
    assert "may be a rounded integer" in import_fields(column_type, [text])


def test_loads_the_exact_exponents_of_java_and_r(import_fields):
    texts = ["1.25E7", "1.234567E7", "1.25e+08"]
    assert import_fields("numeric(15,0)", texts) == [12_500_000, 12_345_670, 125_000_000]


def test_loads_an_integer_with_an_exponent_unless_it_may_be_rounded(import_fields):
    texts = ["1e+05", "-1.2E7", "1.234567890123000000e+12"]
    assert import_fields("bigint", texts) == [100_000, -12_000_000, 1_234_567_890_123]
    for text in ("4.11111E+15", "4E+15", "1.23457e+06", "1.2345e+06"):
        assert "may be a rounded integer" in import_fields("bigint", [text])
    assert "invalid input" in import_fields("bigint", ["1.25e1"])


@pytest.mark.parametrize(
    ("expression", "column_type", "expected"),
    [
        ("'1234567.25'::float", "numeric(18,2)", Decimal("1234567.25")),
        ("pow(2, 60)", "numeric(20,0)", 2**60),
        ("19.99::double", "numeric(38,18)", Decimal("19.99")),
        ("'1234567.25'::float", "double precision", 1234567.25),
        ("4111111111111111::double", "text", "4111111111111111"),
        ("'abc'", "bytea", b"abc"),
    ],
)
def test_keeps_a_parquet_value_of_another_type(
    run_import, tmp_path, expression, column_type, expected
):
    run_duckdb(f"COPY (SELECT {expression} AS a) TO '{tmp_path}/input.parquet'")
    assert run_import(f"a {column_type}", "input.parquet") == [(expected,)]


def test_refuses_a_parquet_string_with_a_backslash_for_bytea(run_import, tmp_path):
    run_duckdb(rf"COPY (SELECT '\\srv\101' AS a) TO '{tmp_path}/input.parquet'")
    assert "a backslash in a string" in run_import("a bytea", "input.parquet")


def test_ignores_a_column_in_any_spelling(run_import, tmp_path):
    (tmp_path / "Sales Region=us").mkdir()
    (tmp_path / "Sales Region=us/input.csv").write_text("Id,Card Number\n1,4111\n")
    options = ["--ignore-column=card_number", "--ignore-column=sales_region"]
    columns = "id integer, card_number text, sales_region text"
    assert run_import(columns, "Sales Region=us", *options) == [(1, None, None)]
    (tmp_path / "input.csv").write_text("id,ID\n1,2\n")
    assert run_import("id integer", "input.csv", "--ignore-column=ID") == [(1,)]


def test_ignoring_a_name_with_a_leading_underscore_keeps_the_plain_name(run_import, tmp_path):
    (tmp_path / "region=us").mkdir()
    (tmp_path / "region=us/a.csv").write_text("_id,id,_region\nx,1,y\n")
    (tmp_path / "region=us/b.csv").write_text("id\n2\n")
    options = ["--ignore-column=_id", "--ignore-column=_region"]
    assert run_import("id integer, region text", "region=us", *options) == [(1, "us"), (2, "us")]


def test_refuses_concatenated_parquet_files(run_import, tmp_path):
    paths = [tmp_path / f"{number}.parquet" for number in (1, 2)]
    for path in paths:
        run_duckdb(f"COPY (SELECT {path.stem} AS id, 'PAR1PAR1' AS memo) TO '{path}'")
    columns = "id integer, memo text"
    assert run_import(columns, *paths) == [(1, "PAR1PAR1"), (2, "PAR1PAR1")]
    (tmp_path / "both").write_bytes(b"".join(path.read_bytes() for path in paths))
    assert "several Parquet files" in run_import(columns, "both")
