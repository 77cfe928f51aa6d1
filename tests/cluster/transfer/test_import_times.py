"""Import discards no part of a time, an interval or an array element."""

import pytest
from support.transfer import run_duckdb


@pytest.mark.parametrize(
    ("type_name", "text", "expected"),
    [
        ("time", "10:00:00+02", None),
        ("time", "10:00-0530", None),
        ("time", "2026-01-01 10:00:00+02", None),
        ("time", "10:00:00Z", "10:00:00"),
        ("time", "10:00 PM", "22:00:00"),
        ("time[]", "{10:00,10:00+02}", None),
        ("time[]", "{10:00:00.1234567,10:00:00.5}", None),
        ("interval", "0 days 01:02:03.123456789", None),
        ("interval", "PT0.0000005S", None),
        ("interval", "1.5 microseconds", None),
        ("interval", "0.0005 ms 1.5 hours", None),
        ("interval", "1.500 ms", "00:00:00.0015"),
        ("interval", "0.00000025 hours", "00:00:00.0009"),
        ("interval", "01:02:03.123456000", "01:02:03.123456"),
        ("interval[]", "{01:02:03.123456789}", None),
        ("date[]", "{2026-01-01,2026-01-01 10:00}", None),
        ("date[]", "{2026-01-01 00:00,NULL}", "{2026-01-01,NULL}"),
        ("timestamp[]", "{2026-01-01 10:00:00+02}", None),
        ("timestamp[]", "{2026-01-01 10:00:00.123456789}", None),
        ("timestamptz[]", "{2026-01-01 10:00:00.123456789+02}", None),
    ],
)
def test_keeps_or_refuses_each_part(database, run_import, tmp_path, type_name, text, expected):
    (tmp_path / "values.csv").write_text(f'id,value\n1,"{text}"\n')
    result = run_import(f"id int, value {type_name}", "values.csv")
    if expected is None:
        assert "would discard" in result
    else:
        assert database.execute("SELECT value::text FROM target").fetchall() == [(expected,)]


@pytest.mark.parametrize(("type_name", "size"), [("timestamp", 8), ("timestamptz", 8), ("date", 4)])
def test_lowest_integer_is_not_read_as_negative_infinity(run_import, tmp_path, type_name, size):
    """NumPy's NaT has that value."""
    path = tmp_path / "input.parquet"
    query = f"SELECT '-infinity'::{type_name} AS paid"
    run_duckdb(f"COPY ({query}) TO '{path}' (COMPRESSION uncompressed)")
    assert run_import("paid text", path.name) == [("-infinity",)]
    lowest, infinity = (
        (offset - 2 ** (8 * size - 1)).to_bytes(size, "little", signed=True) for offset in (0, 1)
    )
    path.write_bytes(path.read_bytes().replace(infinity, lowest))
    assert "out of range" in run_import(f"paid {type_name}", path.name)
