"""The batches of a large CSV file are converted concurrently, with the result of a single pass."""

import datetime

import pytest

#: About 6 MB, or six batches.
ROW_COUNT = 30_000
PADDING = "x" * 200


def write_csv(path, header, format_row, terminator="\n"):
    lines = [header, *map(format_row, range(ROW_COUNT))]
    path.write_bytes(terminator.join(lines).encode())
    return path


@pytest.mark.parametrize("terminator", ["\n", "\r\n", "\r"])
def test_keeps_quoted_line_ends_and_reports_the_first_error(run_import, tmp_path, terminator):
    def get_note(index):
        return f"{PADDING}{terminator}{index}" if index % 1000 == 0 else PADDING

    def format_row(index):
        return f'{index},"{get_note(index)}"' if index % 500 == 0 else f"{index},{PADDING}"

    path = write_csv(tmp_path / "valid.csv", "id,note", format_row, terminator)
    expected = [(index, get_note(index)) for index in range(ROW_COUNT)]
    assert run_import("id integer, note text", path) == expected

    invalid_rows = {20_001: "first,", 26_001: "second,", ROW_COUNT - 1: '1,"unclosed'}
    path = write_csv(
        path, "id,note", lambda index: invalid_rows.get(index) or format_row(index), terminator
    )
    assert "line 20024, column 1" in run_import("id integer, note text", path)


def test_applies_a_notation_that_a_late_batch_decides(run_import, tmp_path):
    columns = "id integer, day date, note text"

    def write_days(days):
        def format_row(index):
            return f"{index},{days.get(index, '2026-01-01')},{PADDING}"

        return write_csv(tmp_path / "days.csv", "id,day,note", format_row)

    rows = run_import(columns, write_days({12_000: "25/02/2026", 18_000: "03/04/2026"}))
    assert rows[18_000][1] == datetime.date(2026, 4, 3)
    message = run_import(columns, write_days({12_000: "25/02/2026", 18_000: "02/25/2026"}))
    assert "line 18002" in message
    assert "contradicts the notation of line 12002" in message


def test_checks_row_labels_across_batches(run_import, tmp_path):
    columns = "id integer, note text, absent integer"
    path = write_csv(tmp_path / "labels.csv", ",id,note", lambda n: f"{n},{n},{PADDING}")
    assert len(run_import(columns, path)) == ROW_COUNT
    path = write_csv(path, ",id,note", lambda n: f"{n % 25_000},{n},{PADDING}")
    assert "line 25002, column 1" in run_import(columns, path)
