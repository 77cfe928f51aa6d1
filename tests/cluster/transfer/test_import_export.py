"""`fenceline import` and `fenceline export` against a running cluster."""

import pty
import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal

import pytest
from support.transfer import run_duckdb, run_transfer_command

HEADER = "line_id,billed_on,amount,note\n"
CLEAN_CSV = HEADER + '1,2026-01-02,1234.5,Café\n2,2026-01-31,-0.25,"a, ""b"""\n'
EXPECTED_ROWS = [
    (1, date(2026, 1, 2), Decimal("1234.5"), "Café"),
    (2, date(2026, 1, 31), Decimal("-0.25"), 'a, "b"'),
]


def make_csv(first_date, second_date, first_amount="1234.5", second_amount="-0.25"):
    return (
        "line_id;billed_on;amount;note\n"
        f'1;{first_date};{first_amount};Café\n2;{second_date};{second_amount};"a, ""b"""\n'
    )


@pytest.fixture
def database(cluster):
    with cluster.connect() as connection:
        connection.execute("""
            DROP TABLE IF EXISTS lines;
            CREATE TABLE lines (line_id bigint, billed_on date, amount numeric(18,4) NOT NULL,
                                note text, PRIMARY KEY (line_id, billed_on))
              PARTITION BY RANGE (billed_on);
            ALTER TABLE lines
              ADD PARTITION january FOR VALUES FROM ('2026-01-01') TO ('2026-02-01'),
              ADD PARTITION february FOR VALUES FROM ('2026-02-01') TO ('2026-03-01')""")
        yield connection


@pytest.fixture
def run_transfer(cluster, tmp_path):
    def run(*arguments, table="lines", server=None, stderr=subprocess.PIPE):
        dsn = cluster.get_dsn(server)
        return run_transfer_command(dsn, tmp_path, *arguments, "--table", table, stderr=stderr)

    return run


@pytest.fixture
def import_csv(run_transfer, tmp_path):
    def run(content, *arguments, **options):
        data = content if isinstance(content, bytes) else content.encode()
        (tmp_path / "input.csv").write_bytes(data)
        return run_transfer("import", "input.csv", *arguments, **options)

    return run


def read_rows(database, table="lines"):
    return database.execute(f"SELECT * FROM {table} ORDER BY 1, 2").fetchall()


EQUIVALENT_FILES = {
    "clean": CLEAN_CSV,
    "byte_order_mark": CLEAN_CSV.encode("utf-8-sig"),
    "utf16": CLEAN_CSV.encode("utf-16"),
    "crlf": CLEAN_CSV.replace("\n", "\r\n"),
    "cr": CLEAN_CSV.replace("\n", "\r"),
    "no_final_newline": CLEAN_CSV.rstrip(),
    "empty_rows": CLEAN_CSV.replace("\n", "\n\n,,,\n  \n"),
    "title": 'Invoice lines, January\n"Exported; by billing"\n\n' + CLEAN_CSV,
    "header_spelling": CLEAN_CSV.replace(HEADER, "Line ID, BilledOn ,AMOUNT,Note\n"),
    "trailing_delimiter": CLEAN_CSV.replace("\n", ",\n"),
    "column_order": "note|amount|billed_on|line_id\nCafé|1234.5|2026-01-02|1.0\n"
    '"a, ""b"""|-.25|2026-01-31|2\n',
    "space_after_delimiter": make_csv("2026-01-02", "2026-01-31")
    .replace(";", "; ")
    .replace('; "', ';"'),
    "tabs": make_csv("2026/01/02", "20260131").replace(";", "\t"),
    "day_first": make_csv("02.01.2026", "31.1.2026"),
    "month_first": make_csv("1/2/2026", "1/31/2026 00:00"),
    "month_names": make_csv("2 Jan 2026", "January 31, 2026"),
    "decimal_comma": make_csv("2026-01-02", "2026-01-31", "1.234,50", "-0,25"),
    "grouping_and_brackets": make_csv("2026-01-02", "2026-01-31", "1,234.50", "(0.25)"),
    "grouping_by_spaces": make_csv("2026-01-02", "2026-01-31", "1\u00a0234,5", "0,25-"),
}


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_loads_csv_as_people_save_it(database, import_csv, name):
    result = import_csv(EQUIVALENT_FILES[name])
    assert (result.stdout, result.stderr) == ("imported 2 rows into lines\n", "")
    assert read_rows(database) == EXPECTED_ROWS


REFUSED_FILES = {
    'line 2, column 2 ("billed_on"): "01/02/2026" is ambiguous': make_csv(
        "01/02/2026", "02/02/2026"
    ),
    'line 2, column 3 ("amount"): "1.234" is ambiguous': make_csv(
        "2026-01-02", "2026-01-31", "1.234", "7"
    ),
    'column 3 ("amount"): "1,234" is ambiguous': HEADER + '1,2026-01-02,"1,234",\n',
    '"-12.500" is ambiguous': HEADER + "1,2026-01-02,-12.500,\n2,2026-01-02,750,\n",
    '"01/31/2026" contradicts the notation of line 2': make_csv("13/01/2026", "01/31/2026"),
    '"0.25" contradicts the notation of line 2': make_csv(
        "2026-01-02", "2026-01-31", "1,5", "0.25"
    ),
    'date "02/01/26" is ambiguous': make_csv("02/01/26", "31/01/26"),
    "would discard the time of day": make_csv("2026-01-02 13:00", "2026-01-31"),
    '"1,23,4" is not a valid value': make_csv("2026-01-02", "2026-01-31", "1,23,4"),
    'line 4, column 3 ("amount"): no value': HEADER + '1,2026-01-02,1,"a\nb"\n2,2026-01-02,,\n',
    'line 4, column 1 ("line_id"): invalid input': CLEAN_CSV + "Total,,1234.25,\n",
    'line 4, column 4 ("note"): the row ends': CLEAN_CSV + "3,2026-01-02,1\n",
    "line 4, column 5: the header has no name": CLEAN_CSV + "3,2026-01-02,1,a,b\n",
    "line 4: a quoted field has no closing quote": CLEAN_CSV
    + '3,2026-01-02,1,"a\n4,2026-01-02,1,b\n',
    'line 1, column 4 ("memo") is none of': CLEAN_CSV.replace("note", "memo"),
    'column 4 ("Amount") occurs twice': CLEAN_CSV.replace("note", "Amount"),
    "a space precedes the opening quote": 'line_id, billed_on, amount, note\n1, 2026-01-02, 1, "a"',
    "line 1: may be a row": "3,2026-01-02,1,a\n" + CLEAN_CSV,
    "none of the first 100 lines is a header": CLEAN_CSV.removeprefix(HEADER),
    "pass the file's --encoding": CLEAN_CSV.encode("cp1252"),
    "SQLSTATE 23505": CLEAN_CSV + "1,2026-01-02,1,\n",
    "SQLSTATE 23514": CLEAN_CSV + "3,2027-01-02,1,\n",
}


@pytest.mark.parametrize("expected_message", REFUSED_FILES)
def test_refuses_csv_and_changes_nothing(database, import_csv, expected_message):
    result = import_csv(REFUSED_FILES[expected_message])
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert read_rows(database) == []


def test_options_decide_what_the_file_does_not(database, import_csv):
    content = (
        "line_id;billed_on;amount;note;extra\n1;01/02/2026;1.234;Café;x\n2;02/02/2026;7;NA;y\n"
    )
    result = import_csv(
        content.encode("cp1252"),
        "--date-order=dmy",
        "--decimal-separator=comma",
        "--encoding=windows-1252",
        "--null=NA",
        "--ignore-column=extra",
    )
    assert result.returncode == 0, result.stderr
    assert read_rows(database) == [
        (1, date(2026, 2, 1), 1234, "Café"),
        (2, date(2026, 2, 2), 7, None),
    ]


def test_a_distant_value_decides_the_notation(database, import_csv):
    rows = "".join(f'{number};01/02/2026;1.234;"é\r\né"\r\n' for number in range(30_000))
    content = "line_id;billed_on;amount;note\r\n" + rows + "-1;13/02/2026;0,5;\r\n"
    assert import_csv(content.encode("utf-16")).returncode == 0
    summary = "SELECT min(billed_on), max(amount), count(*) FROM lines WHERE note = E'é\\r\\né'"
    assert database.execute(summary).fetchone() == (date(2026, 2, 1), 1234, 30_000)


def test_an_empty_row_is_ambiguous_if_every_column_is_nullable(database, import_csv):
    database.execute('CREATE TABLE "Odd ""name" (a text, b timestamptz, c integer DEFAULT 7)')
    arguments = ('a,b\n"",2026-07-01 12:00\n,\n', "--time-zone=Europe/Berlin")
    assert "line 3: an empty row" in import_csv(*arguments, table='Odd "name').stderr
    assert 'no column "c"' in import_csv(*arguments, "--empty-rows=null", table='Odd "name').stderr
    assert read_rows(database, '"Odd ""name"') == [
        ("", datetime(2026, 7, 1, 10, tzinfo=UTC), 7),
        (None, None, 7),
    ]


def test_an_error_in_a_later_file_discards_the_earlier_ones(database, import_csv, tmp_path):
    (tmp_path / "second.csv").write_text(HEADER + "3,2026-01-32,1,\n")
    assert "second.csv: line 2, column 2" in import_csv(CLEAN_CSV, "second.csv").stderr
    assert read_rows(database) == []


def test_replaces_one_partition(database, import_csv):
    database.execute("INSERT INTO lines VALUES (8, '2026-01-05', 1), (9, '2026-02-05', 1)")
    original_rows = read_rows(database)
    assert "SQLSTATE 23514" in import_csv(CLEAN_CSV, "--partition=february").stderr
    assert "no rows" in import_csv(HEADER, "--partition=january").stderr
    assert import_csv(CLEAN_CSV, "--partition=march").returncode == 1
    assert read_rows(database) == original_rows

    assert import_csv(CLEAN_CSV, "--partition=january", table="public.lines").returncode == 0
    assert read_rows(database) == [*EXPECTED_ROWS, original_rows[1]]
    assert not database.execute("SELECT * FROM pg_tables WHERE tablename ~ '^import'").fetchall()


def test_shows_progress_on_a_terminal(database, import_csv):
    controller, terminal = pty.openpty()
    with open(controller, "rb", buffering=0) as screen, open(terminal, "wb") as stderr:
        assert import_csv(CLEAN_CSV, stderr=stderr).returncode == 0
        assert b"#] 100% 2 rows" in screen.read(4096)


def test_converts_parquet_types(database, run_transfer, tmp_path):
    def import_query(query):
        run_duckdb(f"COPY ({query}) TO '{tmp_path}/input.data' (FORMAT parquet)")
        return run_transfer("import", "input.data")

    query = """FROM (VALUES (1::utinyint, timestamp_ns '2026-01-02', 1234.5::double, 'Café'),
                            (2, '2026-01-31', -0.25, 'a, "b"'))
                 t("Line ID", billed_on, amount, note)"""
    message = import_query(query.replace("-31", "-31 08:00")).stderr
    assert 'row 2, column 2 ("billed_on"): type date would discard' in message
    assert "unsupported type list" in import_query("SELECT [1] AS line_id").stderr
    assert import_query(query).returncode == 0
    assert read_rows(database) == EXPECTED_ROWS

    (tmp_path / "cut.parquet").write_bytes((tmp_path / "input.data").read_bytes()[:-9])
    assert "cut.parquet: " in run_transfer("import", "cut.parquet").stderr


def test_imports_whole_floats_as_integers_only_if_exact(database, run_transfer, tmp_path):
    def import_line_id(line_id):
        query = f"SELECT {line_id} line_id, date '2026-01-02' billed_on, 1 amount"
        run_duckdb(f"COPY ({query}) TO '{tmp_path}/input.parquet'")
        return run_transfer("import", "input.parquet").returncode == 0

    assert import_line_id("1234567::float") and import_line_id("1234567890123456::double")
    for inexact in ("16777217::float", "9007199254740993::double", "1.5::double"):
        assert not import_line_id(inexact)
    assert [row[0] for row in read_rows(database)] == [1234567, 1234567890123456]


@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_every_type_survives_export_and_import(
    cluster, database, run_transfer, tmp_path, extension
):
    database.execute(r"""
        DROP TABLE IF EXISTS source, target;
        CREATE TABLE source (a integer PRIMARY KEY, b boolean, c smallint, d bigint, e numeric(9,3),
                             f numeric(38,10), g real, h double precision, i text, j varchar(3),
                             k date, l timestamp, m timestamptz, n uuid, o bytea);
        CREATE TABLE target (LIKE source INCLUDING ALL);
        INSERT INTO source (a) VALUES (1);
        INSERT INTO source VALUES
          (2, true, -32768, 9223372036854775807, 1.234, -1234567890123456789012345678.0123456789,
           0.1, 1e-300, E' a,"b"\r\n', '', '0001-01-01', '2026-01-02 03:04:05.678901',
           '2026-01-02 03:04:05+05:30', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x00ff'),
          (3, false, 0, 0, 0, 0, 'NaN', '-Infinity', '\.', 'é', 'infinity', '-infinity',
           '0044-03-15 12:00 BC', NULL, '')""")
    cluster.connect_after(database).close()
    result = run_transfer("export", f"rows.{extension}", table="source", server="replica-1")
    assert result.stdout == f"exported 3 rows to rows.{extension}\n", result.stderr
    assert run_duckdb(f"SELECT a, e FROM '{tmp_path}/rows.{extension}' WHERE a = 2") == "2,1.234\n"
    result = run_transfer("import", f"rows.{extension}", table="target")
    assert result.returncode == 0, result.stderr
    source, target = (
        cluster.run_psql(f"TABLE {table} ORDER BY a").stdout for table in ("source", "target")
    )
    assert source == target != ""


def test_export_leaves_no_partial_file_and_overwrites_only_on_request(
    database, run_transfer, tmp_path
):
    assert "SQLSTATE 42P01" in run_transfer("export", "rows.parquet", table="absent").stderr
    assert ".csv or .parquet" in run_transfer("export", "rows.txt").stderr
    assert list(tmp_path.iterdir()) == []

    (tmp_path / "rows.parquet").write_text("old")
    assert "--overwrite" in run_transfer("export", "rows.parquet").stderr
    assert (tmp_path / "rows.parquet").read_text() == "old"
    assert run_transfer("export", "rows.parquet", "--overwrite").returncode == 0
    assert run_duckdb(f"SELECT count(amount) FROM '{tmp_path}/rows.parquet'") == "0\n"
