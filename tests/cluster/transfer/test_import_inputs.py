"""Import reads compressed files, pipes, directories and files without a header."""

import csv
import gzip
import os
import subprocess
import threading

import pytest
from support.programs import BIN_DIRECTORY
from support.transfer import run_duckdb, run_transfer_command

COLUMNS = "id int PRIMARY KEY, memo text"
CONTENT = b"id,memo\n1,a\n2,b\n"
ROWS = [(1, "a"), (2, "b")]


@pytest.mark.parametrize("compression", ["gzip", "zstd"])
def test_reads_a_compressed_file_and_refuses_a_truncated_one(run_import, tmp_path, compression):
    path = tmp_path / "rows"
    query = "SELECT range AS id, md5(range::text) AS memo FROM range(50000)"
    run_duckdb(f"COPY ({query}) TO '{path}' (FORMAT csv, COMPRESSION {compression})")
    assert [row[0] for row in run_import(COLUMNS, path)] == list(range(50000))
    for size in (path.stat().st_size - 1, 100_000, 5):
        os.truncate(path, size)
        assert "Truncated" in run_import(COLUMNS, path)


def test_reads_each_member_of_a_gzip_file(run_import, tmp_path):
    (tmp_path / "rows.gz").write_bytes(gzip.compress(CONTENT[:12]) + gzip.compress(CONTENT[12:]))
    assert run_import(COLUMNS, "rows.gz") == ROWS


def test_reads_a_named_pipe(run_import, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    writer = threading.Thread(target=(tmp_path / "pipe").write_bytes, args=[CONTENT], daemon=True)
    writer.start()
    assert run_import(COLUMNS, "pipe") == ROWS


@pytest.mark.parametrize("name", ["-", "/dev/stdin"])
def test_reads_standard_input_and_leaves_no_file(cluster, database, tmp_path, name):
    database.execute(f"CREATE TABLE target ({COLUMNS})")
    subprocess.run(
        [
            BIN_DIRECTORY / "fenceline",
            "import",
            "--dsn",
            cluster.primary_dsn,
            "--table=target",
            name,
        ],
        input=gzip.compress(CONTENT),
        env={**os.environ, "TMPDIR": str(tmp_path)},
        check=True,
    )
    assert database.execute("TABLE target ORDER BY 1").fetchall() == ROWS
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("file_format", ["parquet", "csv, COMPRESSION gzip"])
def test_reads_a_hive_directory_without_its_metadata(run_import, tmp_path, file_format):
    root = tmp_path / "lines"
    query = "FROM (VALUES (1, 'eu'), (2, 'us'), (3, 'us')) t (id, memo)"
    run_duckdb(f"COPY ({query}) TO '{root}' (FORMAT {file_format}, PARTITION_BY memo)")
    (root / "_temporary").mkdir()
    for name in ("_SUCCESS", "memo=us/.data.crc", "_temporary/part.csv"):
        (root / name).write_text("id\n9\n")
    (root / "memo=us/empty").touch()
    assert run_import(COLUMNS, root) == [(1, "eu"), (2, "us"), (3, "us")]
    (root / "_delta_log").mkdir()
    assert "may hold deleted rows" in run_import(COLUMNS, root)


def test_refuses_a_directory_with_no_file_or_a_bad_one(run_import, tmp_path):
    (tmp_path / "lines").mkdir()
    assert "has no data files" in run_import(COLUMNS, "lines")
    (tmp_path / "lines/a.csv").write_bytes(CONTENT)
    (tmp_path / "lines/notes.txt").write_text("January\n")
    assert "lines/notes.txt: none of the first" in run_import(COLUMNS, "lines")


OUTFILE = ["--no-header", "--escape=backslash"]


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        ("1,a\n2,b\n", ["--no-header"], ROWS),
        ("\ufeff\r\n1;a,b\r\n", ["--no-header", "--delimiter=;"], [(1, "a,b")]),
        ("a|x|1\nb|y|2\n", ["--columns=memo,note,id", "--ignore-column=note"], ROWS),
        ("1\n2\n", ["--columns=id"], [(1, None), (2, None)]),
        ("", ["--no-header"], []),
        ("1\t\\N\n2\tC:\\\\a\\\n\\\tb\n3\t\n", OUTFILE, [(1, None), (2, "C:\\a\n\tb"), (3, "")]),
        ('1,"27\\" wide"\n2,\\N\n', OUTFILE, [(1, '27" wide'), (2, None)]),
        ('1\t\\N\n2\t"b"\n', [*OUTFILE, "--quote=double"], [(1, None), (2, "b")]),
        ('1\t"a\n2\t"b"\n', [*OUTFILE, "--quote=none"], [(1, '"a'), (2, '"b"')]),
        ("1\tNULL\n2\t\\N\n", OUTFILE, [(1, "NULL"), (2, None)]),
        ("1\ta\r\n2\tb\r\\\nc\rd\n", OUTFILE, [(1, "a\r"), (2, "b\r\nc\rd")]),
        ("1\ta\r\n2\tb", OUTFILE, ROWS),
        ("1\ta\r2\tb\r", OUTFILE, ROWS),
        (",id,memo\n0,1,a\n1,2,b\n", [], ROWS),
        (",id,memo\n17,1,a\n4,2,b\n", [], ROWS),
        (",id\n0,1\n1,2\n", [], [(1, None), (2, None)]),
        (",id,memo\nx,1,a\ny,2,b\n", ["--ignore-column", ""], ROWS),
    ],
)
def test_reads_columns_without_names(run_import, tmp_path, content, options, expected):
    (tmp_path / "rows").write_text(content)
    assert run_import(COLUMNS, *options, "rows") == expected


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("1,a\n", [], "pass --no-header"),
        ("memo,id\na,1\n", ["--no-header"], "line 1: names the table's columns"),
        ("1,a,b\n", ["--no-header"], "no delimiter divides the first row into 2 fields"),
        ("1;a,b\n", ["--no-header"], "more than one delimiter"),
        ("1,a\n2\n", ["--no-header"], "line 2, column 2"),
        ("1,a\n", ["--columns=id,note"], '--columns, column 2 ("note")'),
        ("1\tC:\\\\a\n", ["--no-header"], "--escape backslash"),
        ('1\t\\N\n2\t"b"\n', OUTFILE, "line 2: a quote may enclose a field"),
        ('1|"a"\n', OUTFILE, "line 1: a quote may enclose a field"),
        ('id,memo\n1,"a"\n', ["--escape=backslash"], "line 2: a quote may enclose a field"),
        ("a\nn,\n", ["--columns=memo", "--escape=backslash"], "line 2: the row has 2 fields"),
        ("1\tNULL\n", OUTFILE, "--null 'NULL'"),
        ('id,memo\n1,NULL\n2,"27\\" monitor"\n', [], "--null 'NULL'"),
        ("1\tcaf\\303\\251\n", OUTFILE, "unsupported escape sequence"),
        ("a\n\\.\n", ["--columns=memo", "--escape=backslash"], "unsupported escape sequence"),
        (",id\n7,1\n", [], "--ignore-column ''"),
    ],
)
def test_refuses_ambiguous_columns_without_names(run_import, tmp_path, content, options, message):
    (tmp_path / "rows").write_text(content)
    assert message in run_import(COLUMNS, *options, "rows")


def test_reads_escaped_bytea_as_bytes_or_hexadecimal(run_import, tmp_path):
    (tmp_path / "rows").write_bytes(b"1\t \xff\n2\t\n3\t\\\\101\\0\n4\t\\\\x00ff\n")
    rows = run_import("id int, content bytea", *OUTFILE, "rows")
    assert [row[1] for row in rows] == [b" \xff", b"", b"\\101\0", b"\0\xff"]
    assert "would change" in run_import(
        "id int, content bytea", *OUTFILE, "--encoding=latin1", "rows"
    )


def test_refuses_an_empty_name_in_the_column_list(cluster, tmp_path):
    (tmp_path / "rows").write_text("1,skipped,\n")
    command = ["import", "--table=target", "--columns=id,,memo", "rows"]
    assert "a name is empty" in run_transfer_command(cluster.primary_dsn, tmp_path, *command).stderr


@pytest.fixture
def import_standard_input(cluster, database):
    database.execute(f"CREATE TABLE target ({COLUMNS})")

    def run(content, directory=None):
        options = ["--dsn", cluster.primary_dsn, "--table=target", "-"]
        command = [BIN_DIRECTORY / "fenceline", "import", *options]
        result = subprocess.run(command, input=content, cwd=directory, capture_output=True)
        return database.execute("TABLE target ORDER BY 1").fetchall(), result.stderr.decode()

    return run


def test_standard_input_takes_no_value_from_the_working_directory(import_standard_input, tmp_path):
    (tmp_path / "memo=a").mkdir()
    assert import_standard_input(b"id\n1\n", tmp_path / "memo=a")[0] == [(1, None)]


def test_refuses_a_pipe_that_ends_inside_a_line(import_standard_input):
    rows, message = import_standard_input(CONTENT + b"3,trunc")
    assert rows == [] and "the pipe ends inside a line" in message
    assert import_standard_input(CONTENT.decode().encode("utf-16")) == (ROWS, "")


def test_reports_the_row_counts_of_a_replaced_partition(cluster, database, tmp_path):
    database.execute(
        f"""CREATE TABLE target ({COLUMNS}) PARTITION BY RANGE (id);
        ALTER TABLE target ADD PARTITION low FOR VALUES FROM (0) TO (100);
        INSERT INTO target SELECT generate_series(1, 40)"""
    )
    (tmp_path / "rows").write_bytes(CONTENT)
    command = ["import", "--table=target", "--partition=low", "--allow-shrink", "rows"]
    result = run_transfer_command(cluster.primary_dsn, tmp_path, *command)
    assert "partition low had 40 rows and now has 2\n" in result.stdout, result.stderr


def test_spreadsheet_export_keeps_formulas_as_text(cluster, database, tmp_path):
    memos = ["=1+1", "+1", "-1", "@a", "\t=1", "\uff1d1", "'a", 'a "b",\n=c', "", None]
    database.execute('CREATE TABLE source (id int, "=memo" text, amount float8)')
    for index, memo in enumerate(memos):
        amount = -1.5 if index else float("-inf")
        database.execute("INSERT INTO source VALUES (%s, %s, %s)", [index, memo, amount])

    def export_rows(*options):
        command = ["export", "--table=source", "--overwrite", *options, "rows.csv"]
        assert run_transfer_command(cluster.primary_dsn, tmp_path, *command).returncode == 0
        with (tmp_path / "rows.csv").open(encoding="utf-8-sig", newline="") as file:
            header, *rows = csv.reader(file)
        return header, sorted(rows)

    header, rows = export_rows("--spreadsheet")
    assert (tmp_path / "rows.csv").read_bytes().startswith("\ufeff".encode())
    assert header == ["id", "'=memo", "amount"]
    assert [row[1] for row in rows] == [f"'{memo}" for memo in memos[:7]] + [memos[7], "", ""]
    assert [row[2] for row in rows[:2]] == ["'-Infinity", "-1.5"]
    assert [row[1] for row in export_rows()[1]] == [memo or "" for memo in memos]
