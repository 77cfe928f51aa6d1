"""Each line of a CSV file is loaded as one row, is skipped as a title, or causes an error."""

import gzip

import pytest

COLUMNS = "id integer, memo text, amount numeric(12,2), discount numeric(12,2)"
HEADER = "id,memo,amount,discount\n"
ROWS = "1,rent,5.00,\n2,power,6.00,1.00\n"
TEXT_COLUMNS = "name text, city text, note text"
INVOICE_COLUMNS = "invoice text, amount integer, memo text"
INVOICES = "invoice,amount,memo\nx,1,a\n"


@pytest.fixture(params=[bytes, gzip.compress], ids=["plain", "gzip"])
def import_text(request, run_import, tmp_path):
    def run(content, *options, columns=COLUMNS):
        (tmp_path / "input").write_bytes(request.param(content.encode()))
        return run_import(columns, "input", *options)

    return run


@pytest.mark.parametrize(
    "lines",
    [
        "7,,10.00,",
        "7,,,",
        ",rent,10.00,",
        "NULL,rent,$10,",
        "7,rent,n/a,",
        "7,rent,10.00",
        "id,amount\n7,10.00",
        "id;memo\n7;rent",
        "id\n7",
    ],
)
def test_refuses_rows_above_the_header(import_text, lines):
    message = import_text(f"{lines}\n{HEADER}{ROWS}")
    assert "precedes the header" in message or "line 1: is a header" in message


@pytest.mark.parametrize(
    "title",
    [
        "Invoice lines,,,",
        "2026 invoice lines,,,",
        "2026",
        "Exported on January 31, 2026",
        "Account:,12345,,\nPeriod,2026-01-01,2026-01-31,",
        "=====,,,",
    ],
)
def test_skips_titles(import_text, title):
    assert [row[0] for row in import_text(f"{title}\n,,,\n{HEADER}{ROWS}")] == [1, 2]


@pytest.mark.parametrize(
    "title",
    ["Account,12345\n", "Account:,12345", "Account:,12345,\n,,", "Invoice\nAcme Ltd", "sep=,"],
)
def test_skips_titles_above_a_text_column(import_text, title):
    assert import_text(f"{title}\n{INVOICES}", columns=INVOICE_COLUMNS) == [("x", 1, "a")]


@pytest.mark.parametrize("lines", ["Fwd:,4,\nRe:,5,", "y,5", "y,5,\n", "y,,b", "invoice\ny"])
def test_refuses_rows_that_resemble_titles(import_text, lines):
    assert "precedes the header" in import_text(f"{lines}\n{INVOICES}", columns=INVOICE_COLUMNS)


@pytest.mark.parametrize("line", ["Bob,,", "Bob,Rome"])
def test_a_valid_row_is_a_title_only_above_an_empty_line_or_on_request(import_text, line):
    content, expected = "name,city,note\nAda,London,\n", [("Ada", "London", None)]
    assert "--header-line 2" in import_text(f"{line}\n{content}", columns=TEXT_COLUMNS)
    assert import_text(f"{line}\n{content}", "--header-line=2", columns=TEXT_COLUMNS) == expected
    assert import_text(f"{line}\n,,\n{content}", columns=TEXT_COLUMNS) == expected


@pytest.mark.parametrize(("line_count", "rows"), [(1, "Ada,,\n"), (1, ""), (6, "Ada,London,\n")])
def test_an_empty_line_does_not_turn_complete_rows_into_titles(import_text, line_count, rows):
    content = "Bob,,\n" * line_count + "\nname,city,note\n" + rows
    assert "line 1: may be a row" in import_text(content, columns=TEXT_COLUMNS)


@pytest.mark.parametrize("memo", ["a", '"a"'])
def test_header_line_skips_a_title_with_an_unclosed_quote(import_text, memo):
    content = f'"Invoices\ninvoice,amount,memo\nx,1,{memo}\n'
    assert import_text(content, "--header-line=2", columns=INVOICE_COLUMNS) == [("x", 1, "a")]


def test_skips_a_padded_title_that_lacks_a_required_value(import_text):
    columns = "invoice text, amount integer NOT NULL, memo text"
    assert import_text(f"Invoices,,\n{INVOICES}", columns=columns) == [("x", 1, "a")]


def test_header_line_must_be_the_header(import_text):
    content = ROWS * 60 + HEADER + ROWS
    assert len(import_text(content, "--header-line=121")) == 2
    for line in (120, 122, 999):
        assert f"--header-line {line} names none" in import_text(content, f"--header-line={line}")


def test_refuses_a_repeated_header(import_text):
    content = "name,city,note\nAda,London,\n" * 2
    assert "line 3: repeats the header" in import_text(content, columns=TEXT_COLUMNS)


@pytest.mark.parametrize(
    "header", ['\ufeff"name","city"', "name,city ", "Name,City", "city,name", "name,note"]
)
def test_refuses_a_second_header_in_any_order_and_spelling(import_text, header):
    content = f"name,city\nname,name\n{header}\nBob,Rome\n"
    assert "line 3: repeats the header" in import_text(content, columns=TEXT_COLUMNS)


@pytest.mark.parametrize(
    ("content", "columns"),
    [
        ('memo|paid\n"big|None\n27"|None\n', "memo text, paid date"),
        ('memo\n"big\n27"\n', "memo text"),
        ('name,city,note\nAda,",a\nBob,",b\n', TEXT_COLUMNS),
        ('name,city,note\nAda,"big,a\nBob,27",b\n', TEXT_COLUMNS),
    ],
)
def test_does_not_merge_rows_without_typed_values(import_text, content, columns):
    assert "line 2: a quote may be text" in import_text(content, "--null=None", columns=columns)
    assert len(import_text(content, "--null=None", "--quote=none", columns=columns)) == 2
    assert len(import_text(content, "--null=None", "--quote=double", columns=columns)) == 1


@pytest.mark.parametrize("delimiter", "\t,|")
def test_does_not_merge_rows_between_two_quotes(import_text, delimiter):
    rows = '1,"Premium,5.00,\n2,rent,6.00,\n3,27",7.00,\n'.replace(",", delimiter)
    content = HEADER.replace(",", delimiter) + rows
    assert "line 2: a quote may be text" in import_text(content)
    assert "line 1: a quote may be text" in import_text(rows, "--no-header")
    assert "--quote" in import_text(content.replace('27"', '27" monitor'))
    assert [row[1] for row in import_text(content, "--quote=none")] == ['"Premium', "rent", '27"']
    assert [row[0] for row in import_text(content, "--quote=double")] == [1]


def test_loads_a_value_with_line_ends_and_delimiters(import_text):
    address = "Main Street\nSpringfield, IL"
    for key_type, key in (("integer", 1), ("text", "1")):
        rows = import_text(f'id,memo\n1,"{address}"\n', columns=f"id {key_type}, memo text")
        assert rows == [(key, address)]


@pytest.mark.parametrize(
    ("content", "options", "columns"),
    [
        (HEADER + ROWS + "3,tax,1,234.50,\n", [], COLUMNS),
        (HEADER + "3,tax,1,234.50,\n", [], COLUMNS),
        (HEADER + "3,tax,1,50,\n", [], COLUMNS),
        (ROWS + "3,tax,1,234.50,\n", ["--no-header"], COLUMNS),
        (ROWS + "3,tax,1,234.50,\\N\n", ["--no-header", "--escape=backslash"], COLUMNS),
        ("name,city,note\nSmith, John,York,\nDoe, Jane,Bath,\n", [], TEXT_COLUMNS),
        ("name,city,note\nSmith, John,York,\n", ["--ignore-column=name"], TEXT_COLUMNS),
        ("fee,city,note\n1,234.50,York,\n", ["--ignore-column=fee"], TEXT_COLUMNS),
        (HEADER.replace("\n", ",\n") + ROWS + "3,tax,1,234.50,\n", [], COLUMNS),
    ],
)
def test_refuses_a_row_with_shifted_fields(import_text, content, options, columns):
    assert "fields, expected" in import_text(content, *options, columns=columns)


def test_loads_rows_that_all_end_with_a_delimiter(import_text):
    rows = import_text(HEADER + ROWS.replace("\n", ",\n"))
    assert rows == [(1, "rent", 5, None), (2, "power", 6, 1)]


@pytest.mark.parametrize(
    "content",
    [
        "id,status,memo\n1,200,a,\n2,404,b,\n",
        "id, status, memo\n1, 200, a,\n2, 404, b,\n",
        "memo, id, status\na, 1, 200,\nb, 2, 404,\n",
        "memo,id,status,\na,1,200,\nb,2,404,\n",
        "id,memo,status,\n1,a,200,\n2,b,404\n",
    ],
)
def test_loads_trailing_delimiters_that_shift_no_field(import_text, content):
    rows = import_text(content, columns="id integer, status integer, memo text")
    assert rows == [(1, 200, "a"), (2, 404, "b")]


@pytest.mark.parametrize(
    "content",
    [
        ",memo,amount\n0,a,1.5\n1,b,2.5\n2,Total,4.0\n",
        "memo\tamount\na\t1.5\nb\t2.5\nNA\t4.0\n",
        "id,memo,amount\n1,a,1.5\n2,b,2.5\nNA,Total,4.0\n",
        "memo,amount\na,0.1\nb,0.2\nc,-0.3\nTotal,0.00\n",
    ],
)
def test_refuses_a_total_with_a_row_number_null_text_or_zero_sum(import_text, content):
    line_count = content.count("\n")
    assert f"line {line_count}: may be a total" in import_text(content, "--null=NA")
    assert len(import_text(content, "--null=NA", "--keep-totals")) == line_count - 1


@pytest.mark.parametrize("total", [",Total,11.00,", ",Grand total:,11.01,", ",,11,1", ",Razem,11,"])
def test_refuses_a_total_row_in_a_table_without_a_key(import_text, total):
    content = f"{HEADER}{ROWS}{total}\n3,tax,1.00,\n"
    assert "line 4: may be a total" in import_text(content)
    assert [row[0] for row in import_text(content, "--keep-totals")] == [1, 2, 3, None]


def test_refuses_a_total_whose_label_is_a_valid_key(import_text):
    content = "rent;1.005\npower;6,25\nSumme;1.011,25\n"
    columns = "memo text PRIMARY KEY, amount numeric(12,2)"
    assert "line 3: may be a total" in import_text(content, "--no-header", columns=columns)


@pytest.mark.parametrize(
    ("rows", "line"),
    [
        ("Acme,a,5,,\nAcme Total,,5,,\nBolt,b,1,,\nBolt,c,2,,\nBolt Total,,3,,\n", 3),
        ("Total,,8,,\nAcme,a,5,,\nBolt,b,3,,\n", 2),
        ("Total,a,9,,\nAcme,a,5,,\nTotal Gas,a,1,,\nBolt,a,3,,\n", 2),
        ("Acme Total,,5,,\nAcme,a,2,,\nAcme,b,3,,\nBolt Total,,1,,\nBolt,c,1,,\n", 2),
        ("Acme,a,5,1,6\nBolt,b,3,1,4\n,,8,2,10\n", 4),
        ("Acme,a,8,,\n,,8,,\n", 3),
        ("Acme,a,5001,,\nBolt,b,3001,,\nTotal due,,8001,,\n", 4),
        *(
            (f"Acme,a,5,,\nBolt,b,3,,\n{label},,8,,\n", 4)
            for label in ("Total(EUR)", "TOTAL.", "Subtotals", "GrandTotal")
        ),
        *(
            (f"Acme,a,5,,\nBolt,b,3,,\n{label},,8,,\n", 4)
            for label in ('"Total, USD"', "Total=", "Total....:")
        ),
        ("Acme,a,5,,\nBolt,b,1,,\nBolt,c,2,,\nBolt Total,,3,,\nTotal due,,8,,\n", 6),
        ("A,a,4,,\nA,b,6,,\nA Result,x,10,,\nB,c,3,,\nB Result,x,3,,\nGrand Total,x,13,,\n", 4),
        ("A,a,4,,\nA,b,6,,\nA Result,x,10,,\nTotal Result,x,10,,\nPrinted today,,,,\n", 4),
        ("A,a,5,19,\nB,b,1,19,\nB,c,2,19,\nB Total,,3,19,\nTotal due,,8,19,\n", 6),
        ("Acme,a,5,,\nBolt,b,3,,\nTotal\u00a0:,,8,,\n", 4),
    ],
)
def test_refuses_the_totals_of_a_spreadsheet(import_text, rows, line):
    options = ["--ignore-column=tax", "--ignore-column=gross"]
    content = "invoice,memo,amount,tax,gross\n" + rows
    assert f"line {line}: may be a total" in import_text(content, *options, columns=INVOICE_COLUMNS)


@pytest.mark.parametrize(
    "rows",
    [
        "Total Gas,1,7,a\nBP,1,5,b\nTotal Gas,1,9,c\n",
        "BP,1,5,a\nTotal Gas,1,8,\nShell,1,9,c\n",
        "BP,1,900000,a\nBP,1,-900000,b\nTotal Gas,1,731,\n",
        "BP,1,5,a\nShell,1,9,b\nsuma.rao@example.com,2,7,c\n",
        "BP,1,5,a\nShell,1,9,b\nTotal Gas,1,7,c\nTotal Gas,2,8,d\n",
        "BP,1,5,a\nShell,1,9,b\nTotal Gas,1,8,c\n",
        'BP,1,5,a\nShell,1,9,b\n"Total, Inc.",1,8,c\n',
        "BP,1,5,a\nShell,1,5,b\nTotal Gas,1,5,c\n",
    ],
)
def test_loads_names_that_contain_the_label_of_a_total(import_text, rows):
    content = "name,quantity,amount,memo\n" + rows
    assert len(
        import_text(content, columns="name text, quantity int, amount int, memo text")
    ) == rows.count("\n")


@pytest.mark.parametrize(
    ("totals", "line"),
    [
        ("A Result,10\nTotal Result,10", 4),
        ("A Result,10\nB,3", 4),
        ("A Razem,10\nTotal,10", 5),
        ("A Razem,10\nTotal due,10", 5),
        ("Total,11", 4),
    ],
)
def test_refuses_a_grand_total_above_a_numeric_footer(import_text, totals, line):
    content, columns = f"name,amount\nA,4\nA,6\n{totals}\nPage,1\n", "name text, amount int"
    assert f"line {line}: may be a total" in import_text(content, columns=columns)
    assert len(import_text(content, "--keep-totals", columns=columns)) == content.count("\n") - 1


def test_keeps_a_row_that_equals_an_unlabelled_total_on_request(import_text):
    content = "coupon,amount\nSAVE,9.99\n,9.99\n,9.99\n"
    columns = "coupon text, amount numeric(10,2)"
    message = import_text(content, columns=columns)
    assert "line 3: may be a total" in message
    assert "--keep-totals" in message
    assert len(import_text(content, "--keep-totals", columns=columns)) == 3


def test_refuses_concatenated_files_of_one_column_or_without_a_header(import_text):
    assert "line 3: repeats the header" in import_text("name\na\nname\nb\n", columns="name text")
    message = import_text('\ufeff"1"\n\ufeff"2"\n', "--no-header", columns="name text")
    assert "line 2: starts with a byte order mark" in message


@pytest.mark.parametrize(
    ("rows", "line"),
    [
        ("East,USD,10\nEast Total,USD,10\nWest,USD,20\nWest,USD,35\nWest Total,USD,55\n", 3),
        ("Oslo,USD,10\nEast Total,USD,10\nBonn,USD,20\nRome,USD,35\nGrand Total,USD,65\n", 6),
    ],
)
def test_refuses_totals_without_a_blank_after_a_group_of_one_row(import_text, rows, line):
    columns = "name text, currency text, amount int"
    message = import_text("name,currency,amount\n" + rows, columns=columns)
    assert f"line {line}: may be a total" in message


def test_refuses_the_subtotal_of_one_row_that_repeats_a_text(import_text):
    content = "name,currency,amount,memo\nAcme,USD,5,x\nAcme Total,USD,5,\nBP,USD,1,x\n"
    columns = "name text, currency text, amount int, memo text"
    assert "line 3: may be a total" in import_text(content, columns=columns)


def test_loads_a_single_value_that_resembles_a_column_name(import_text):
    assert len(import_text("state\nCA\nID\nState\n", columns="id integer, state text")) == 3


def test_refuses_a_file_that_a_symbolic_link_includes_twice(run_import, tmp_path):
    (tmp_path / "archive/january").mkdir(parents=True)
    (tmp_path / "archive/january/lines.csv").write_text(HEADER + ROWS)
    (tmp_path / "archive/latest").symlink_to("january")
    assert len(run_import(COLUMNS, "archive/latest")) == 2
    assert "are the same file" in run_import(COLUMNS, "archive")
    assert "are the same file" in run_import(COLUMNS, *tmp_path.glob("archive/*"))


def test_refuses_a_file_that_a_hard_link_includes_twice(run_import, tmp_path):
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/january.csv").write_text(HEADER + ROWS)
    (tmp_path / "archive/latest.csv").hardlink_to(tmp_path / "archive/january.csv")
    assert "are the same file" in run_import(COLUMNS, "archive")
    (tmp_path / "copy.csv").write_text(HEADER + ROWS)
    (tmp_path / "backup.csv").hardlink_to(tmp_path / "copy.csv")
    assert len(run_import(COLUMNS, "archive/latest.csv", "copy.csv")) == 4


def test_loads_rows_that_are_not_totals(import_text):
    rows = import_text(HEADER + ROWS + "3,Total,11.00,\n,tax,4.00,\n")
    assert [row[0] for row in rows] == [1, 2, 3, None]
    assert len(import_text(HEADER + ROWS + ",tax,11.00,2.00\n")) == 3


def test_refuses_an_empty_data_file_in_a_directory(run_import, tmp_path):
    (tmp_path / "lines").mkdir()
    (tmp_path / "lines/east.csv").write_text(HEADER + ROWS)
    (tmp_path / "lines/part-00001.csv").touch()
    assert [row[0] for row in run_import(COLUMNS, "lines")] == [1, 2]
    (tmp_path / "lines/west.csv").touch()
    assert "lines/west.csv: " in run_import(COLUMNS, "lines")
