"""Import refuses the lines that SQL clients print around a result."""

import pytest
from support.transfer import run_transfer_command

ONE_COLUMN, TWO_COLUMNS = "code text", "code text, country text"


@pytest.fixture
def import_text(run_import, tmp_path):
    def run(columns, content, *options):
        (tmp_path / "input.csv").write_text(content, newline="")
        return run_import(columns, "input.csv", *options)

    return run


@pytest.mark.parametrize(
    ("content", "line"),
    [
        ("code,country\r\n----,-------\r\nK1,DE\r\n", 2),
        ("code\tcountry\n----------\t--\nK1\tDE\n", 2),
        ("code;country\n\n====;=======\nK1;DE\n", 3),
        ("|code|country|\n|:--|--:|\n|K1|DE|\n", 2),
        (" code | country\n------+--------\n K1   | DE\n", 2),
        ("code|country\n────|───\nK1|DE\n", 2),
        ("code,country\nK1,DE\n----,-------\n", 3),
        ("code,country\nK1,DE\n\n(1 rows affected),\n", 4),
    ],
)
def test_refuses_a_decoration_in_two_columns(import_text, content, line):
    assert f"line {line}: may be an underline" in import_text(TWO_COLUMNS, content)


@pytest.mark.parametrize(
    "footer",
    [
        "(2 rows)",
        "(1 row)",
        "(2 Zeilen)",
        "(2 row(s) affected)",
        "(2 rows affected)\nK3",
        "2 rows selected.",
        "  2 record(s) selected.",
        "2 rows in set (0.00 sec)",
        "+------+\n2 rows in set (0.00 sec)",
        "COPY 2",
        "Time: 0.412 ms",
        "SQL> spool off",
    ],
)
def test_refuses_a_footer_in_one_column(import_text, footer):
    assert "line 4: may be an underline" in import_text(ONE_COLUMN, f"code\nK1\nK2\n{footer}\n")


def test_refuses_decorations_without_a_header_or_rows_and_in_a_later_batch(import_text):
    assert "line 2: may be" in import_text(ONE_COLUMN, "code\n(0 rows)\n")
    assert "line 2: may be" in import_text("a text, b text", "a,b\n-,-\nK1,DE\n")
    content = "Changed database context to 'billing'.\nK1\n"
    assert "line 1: may be" in import_text(ONE_COLUMN, content, "--no-header")
    content = "code\n" + f"{'x' * 99}\n" * 30000 + "(30000 rows)\n"
    assert "line 30002: may be" in import_text(ONE_COLUMN, content)


@pytest.mark.parametrize(
    "values",
    [
        ["-", "K1", "-"],
        ["K1", "-----", "(7 rows)", "K2"],
        ["K1", "(5 items)"],
        ["K1", "1 row boat"],
    ],
)
def test_loads_values_that_resemble_decorations(import_text, values):
    rows = import_text(ONE_COLUMN, "code\n" + "\n".join(values))
    assert sorted(rows) == sorted((value,) for value in values)


def test_quotes_and_options_make_a_decoration_a_row(import_text):
    assert import_text(ONE_COLUMN, 'code\n"----"\n') == [("----",)]
    assert import_text(ONE_COLUMN, "code\n----\n", "--keep-decorations") == [("----",)]
    assert import_text(ONE_COLUMN, "code\n--\n", "--null=--") == [(None,)]


@pytest.mark.parametrize("value", ["----", "(0 rows)", "SQL> exit"])
def test_exported_file_keeps_such_a_row(cluster, database, run_import, tmp_path, value):
    database.execute(
        f"DROP TABLE IF EXISTS codes; CREATE TABLE codes AS SELECT '{value}'::text code"
    )
    result = run_transfer_command(cluster.primary_dsn, tmp_path, "export", "--table=codes", "a.csv")
    assert result.returncode == 0, result.stderr
    assert run_import(ONE_COLUMN, "a.csv") == [(value,)]
