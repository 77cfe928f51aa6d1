"""An import loads the values that the file's writer had, or fails and names the cause."""

import itertools
import json
import os

import pytest
from support.transfer import run_duckdb, run_transfer_command


@pytest.fixture
def import_memos(run_import, tmp_path):
    def run(content, *arguments):
        (tmp_path / "input.csv").write_text(content)
        result = run_import("id int PRIMARY KEY, memo text", "input.csv", *arguments)
        return result if isinstance(result, str) else [memo for _, memo in result]

    return run


@pytest.mark.parametrize(
    ("content", "expected_memos"),
    [
        (
            '"id","memo"\n"1","27\\" monitor"\n"2",\\N\n"3","a\\\\b"\n',
            ['27" monitor', None, "a\\b"],
        ),
        ("id,memo\n1,\\\\host\\share\n2,C:\\new\n", ["\\\\host\\share", "C:\\new"]),
        ('id,memo\n1,"[""a"",""x\\\\y\\n""]"\n', ['["a","x\\\\y\\n"]']),
        ('"id","memo"\n1,"{""a"":""x\\\\y""}"\n', ['{"a":"x\\\\y"}']),
        ('id,memo\n1,NA\n2,"NULL"\n3,"\\N"\n', ["NA", "NULL", "\\N"]),
    ],
)
def test_the_file_decides_whether_a_backslash_is_an_escape(import_memos, content, expected_memos):
    assert import_memos(content) == expected_memos


@pytest.mark.parametrize(
    ("content", "option", "expected_memos"),
    [
        ('"id","memo"\n"1",\\N\n"2","C:\\\\data"\n', "--escape backslash", [None, "C:\\data"]),
        ('"id","memo"\n"1","C:\\\\data"\n', "--escape none", ["C:\\\\data"]),
        ('"id","memo"\n"1","a\\\nb"\n', "--escape backslash", ["a\nb"]),
        ("id,memo\n1,a\\,b\n2,\\\\N\n3,\n", "--escape backslash", ["a,b", "\\N", ""]),
        ('id\tmemo\n1\t"a"\\tb\\n\n2\t\\N\n', "--escape backslash", ['"a"\tb\n', None]),
        ("id,memo\n1,\\N\n2,C:\\data\n", "--null '\\N'", [None, "C:\\data"]),
        ("id|memo\n1|a\\nb\n2|c\\td\n", "--escape backslash", ["a\nb", "c\td"]),
        ("id,memo\n1,C:\\temp\n", "--escape none", ["C:\\temp"]),
        ('id,memo\n1,C:\\temp\n2,"a,b"\n', "--escape none", ["C:\\temp", "a,b"]),
        ('id,memo\n1,"{""a"":""x\\\\y""}"\n', "--escape none", ['{"a":"x\\\\y"}']),
        ('"id","memo"\n1,"a\\nb"\n', "--escape backslash", ["a\nb"]),
        ("id,memo\n1,NULL\n", "--null 'NULL'", [None]),
        ("id,memo\n1,NULL\n", "--null ''", ["NULL"]),
        ('"id","memo"\n1,NA\n2,"NA"\n', "--null 'NA'", [None, "NA"]),
    ],
)
def test_an_ambiguous_file_needs_the_option_that_the_error_names(
    import_memos, content, option, expected_memos
):
    message = import_memos(content)
    assert option in message and "input.csv: line " in message
    assert import_memos(content, *option.replace("'", "").split(" ")) == expected_memos


@pytest.mark.parametrize("options", [["--quote=none"], []])
@pytest.mark.parametrize("delimiter", ",|\t")
@pytest.mark.parametrize("memo", ['"Acme"', 'size ""5""', '"a""b"'])
def test_refuses_control_sequences_beside_a_value_in_quotes(import_memos, options, delimiter, memo):
    content = f"id|memo\n1|a\\nb\n2|{memo}\n".replace("|", delimiter)
    assert "--escape backslash" in import_memos(content, *options)
    assert import_memos(content, "--escape=backslash", "--quote=none") == ["a\nb", memo]


def test_refuses_text_after_a_closing_quote(import_memos):
    assert "text follows the closing quote" in import_memos('id,memo\n1,"27" monitor"\n')


def test_does_not_skip_blank_text_that_may_be_a_row(run_import, tmp_path):
    (tmp_path / "input.csv").write_text('code,label\nx,y\n"",""\n ,\n')
    arguments = ("code text PRIMARY KEY, label text", "input.csv")
    assert "line 3: an empty row may be" in run_import(*arguments)
    assert run_import(*arguments, "--empty-rows=null") == [("", ""), (" ", None), ("x", "y")]


def test_refuses_a_fraction_of_a_microsecond(run_import, tmp_path):
    (tmp_path / "input.csv").write_text("at\n2026-01-02 03:04:05.123456000\n")
    assert run_import("at timestamp", "input.csv")[0][0].microsecond == 123456
    (tmp_path / "input.csv").write_text("at\n2026-01-02 03:04:05.123456789\n")
    assert "fraction of a microsecond" in run_import("at timestamp", "input.csv")


TEXTS = [None, "", " ", "\n", "\r", "\t", ",", '"', '""', ";", "\\", "\\\\", "\\N", "\\.", '\\"']
TEXTS += ["a\\\\b,c", "a\\\nb", "NULL", "NA", " x ", "\ufeff", "a,b", "C:\\temp"]
EXPORTED_TABLES = {
    **{f"only_{text!r}": ("a text", [(text,)]) for text in TEXTS},
    "one_column": ("a text", [(text,) for text in TEXTS]),
    "two_columns": ("a text, b text", list(itertools.product(TEXTS, repeat=2))),
    "blank_key": ("a text PRIMARY KEY, b text", [("x", "y"), ("", ""), (" ", None)]),
    "null_numbers": ("a integer", [(None,), (1,), (None,)]),
    "three_decimals": ("a float8", [(-123.456,), (7,)]),
    "three_decimals_in_a_later_field": ("a text, b float8, c int", [("x", 1.125, 1)]),
    "three_decimals_in_a_mantissa": ("a float8", [(1.234e20,)]),
    "empty_bytes": ("a bytea, b date", [(b"", None), (None, None)]),
    "spaces_in_names": ('"a,1" text, " b" text', [(" x", " y"), (None, None)]),
    "backslash_in_names": ('"a\nb" text, "c\\" text', [("x", "y")]),
    "magic_number": ('"PAR1" integer', [(1,)]),
    "total_label": ("a text, b integer", [("x", 1), ("y", 2), ("Total", 3)]),
    "total_without_key": ("a integer, b integer", [(1, 1), (2, 2), (None, 3)]),
    "column_names": ("a text, b text", [("a", "b")]),
    "only_column_name": ("a text", [("x",), ("a",)]),
    "later_byte_order_mark": ("a text", [("x",), ("\ufeffy",)]),
    "reordered_column_names": ("a text, b text", [("B", "a ")]),
    "numeric_column_names": ('"1" integer, "2" integer', [(2, 1)]),
    "rows_in_a_value": ("a integer, b text", [(1, "x\n2,y\n3,z")]),
    "several_buffers": ("a text", [(f"{index:0200}",) for index in range(12_000)] + [(None,)]),
}


@pytest.mark.parametrize("extension", ["csv", "parquet"])
@pytest.mark.parametrize("name", EXPORTED_TABLES)
def test_imports_exactly_what_was_exported(
    cluster, database, run_import, tmp_path, name, extension
):
    columns, rows = EXPORTED_TABLES[name]
    database.execute(f"CREATE TABLE source ({columns})")
    with database.cursor().copy("COPY source FROM STDIN (HEADER)") as copy:
        copy.write("header\n")
        for row in rows:
            copy.write_row(row)
    path = tmp_path / f"rows.{extension}"
    result = run_transfer_command(cluster.primary_dsn, tmp_path, "export", "--table=source", path)
    assert result.returncode == 0, result.stderr
    imported_rows = run_import(columns, path)
    assert isinstance(imported_rows, list), imported_rows
    assert sorted(imported_rows, key=repr) == sorted(rows, key=repr)
    if extension == "csv":
        # The mark of an ambiguous file changes no value for other readers.
        database.execute("TRUNCATE target")
        with database.cursor().copy("COPY target FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(path.read_bytes())
        copied_rows = database.execute("TABLE target").fetchall()
        assert sorted(copied_rows, key=repr) == sorted(rows, key=repr)


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_reads_columns_from_hive_directories(run_import, tmp_path, file_format):
    run_duckdb(f"""COPY (FROM (VALUES (1, 'us', 2026), (2, 'a/b c', 2027)) t(id, region, year))
                   TO '{tmp_path}/batch=1' (FORMAT {file_format}, PARTITION_BY (region, year))""")
    paths = sorted(tmp_path.rglob(f"*.{file_format}"))
    columns = "id int, region text DEFAULT 'eu', year int"
    assert run_import(columns, *paths) == [(1, "us", 2026), (2, "a/b c", 2027)]
    assert run_import(columns, paths[1], "--ignore-column=region") == [(1, "eu", 2026)]

    def import_under(directory, *arguments):
        (tmp_path / directory).mkdir(parents=True, exist_ok=True)
        (tmp_path / directory / "data").write_bytes(paths[1].read_bytes())
        return run_import(columns, f"{directory}/data", *arguments)

    assert import_under("region=__HIVE_DEFAULT_PARTITION__") == [(1, None, None)]
    assert "--null 'NULL'" in import_under("region=NULL")
    assert import_under("region=NULL", "--null=NULL") == [(1, None, None)]
    assert 'directory "year=x": invalid input' in import_under("year=x")
    assert "names this column twice" in import_under("year=1/year=2")


@pytest.mark.parametrize(
    ("value", "pandas_column", "column_type", "expected_message"),
    [
        ("672", {"numpy_type": "period[M]"}, "text", "unsupported type period[M]"),
        ("1000", {"numpy_type": "timedelta64[ns]"}, "bigint", "unsupported type timedelta64"),
        (
            "make_timestamp(2026, 1, 31, 23, 0, 0)",
            {"numpy_type": "datetime64[us]", "metadata": {"timezone": "Europe/Berlin"}},
            "timestamp",
            "would discard its UTC offset",
        ),
        ("interval '1 day'", {}, "bytea", "unsupported type INTERVAL"),
        ("uuid()", {}, "bytea", "has the type uuid, not bytea"),
    ],
)
def test_refuses_parquet_values_that_would_change(
    run_import, tmp_path, value, pandas_column, column_type, expected_message
):
    metadata = json.dumps({"columns": [{"name": "a", **pandas_column}]})
    run_duckdb(f"""COPY (SELECT {value} AS a) TO '{tmp_path}/input.parquet'
                   (KV_METADATA {{pandas: '{metadata}'}})""")
    assert expected_message in run_import(f"a {column_type}", "input.parquet")


def test_exports_to_the_longest_file_name(cluster, database, tmp_path):
    database.execute("CREATE TABLE source (id integer)")
    path = tmp_path / ".csv".rjust(os.pathconf(tmp_path, "PC_NAME_MAX"), "x")
    result = run_transfer_command(cluster.primary_dsn, tmp_path, "export", "--table=source", path)
    assert result.returncode == 0, result.stderr
    assert path.read_text() == "id\n"
