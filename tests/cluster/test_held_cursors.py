"""COMMIT evaluates the remaining rows of each new cursor WITH HOLD."""

import contextlib
import stat
from pathlib import Path

import psycopg
import pytest
from support.cluster import Cluster
from support.statements import expect_error
from support.waiting import wait_until

LARGE_ROW_COUNT = 1_000_000


@pytest.fixture
def client(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS held; CREATE TABLE held (id int)")
        yield connection


def format_declaration(expression, row_count, name="c"):
    query = f"SELECT {expression} FROM generate_series(1, {row_count}) g"
    return f"DECLARE {name} CURSOR WITH HOLD FOR {query}"


@pytest.mark.parametrize(
    "script",
    ["{}", "INSERT INTO held VALUES (1); {}", "BEGIN; {}; INSERT INTO held VALUES (1); COMMIT"],
)
def test_error_rolls_back_the_transaction_and_closes_the_cursor(client, script):
    with pytest.raises(psycopg.errors.DivisionByZero):
        client.execute(script.format(format_declaration("1 / (g - 5000)", 5000)))
    assert client.execute("TABLE held").fetchall() == []
    with pytest.raises(psycopg.errors.InvalidCursorName):
        client.execute("FETCH c")


@pytest.mark.parametrize("row_count", [5, 10_000, 50_000])
def test_cursor_returns_each_row_once_across_commits(client, row_count):
    client.execute("BEGIN; " + format_declaration("g, repeat('x', 40) || g", row_count))
    rows = client.execute("FETCH 2 c").fetchall()
    client.execute("COMMIT")
    rows += client.execute("FETCH 2 c").fetchall()
    client.execute("INSERT INTO held VALUES (1)")
    rows += client.execute("FETCH ALL c").fetchall()
    assert rows == [(value, "x" * 40 + str(value)) for value in range(1, row_count + 1)]


def test_reported_error_does_not_fail_the_commit(client):
    client.execute(f"BEGIN; {format_declaration('1 / (g - 1)', 1)}; SAVEPOINT s")
    with pytest.raises(psycopg.errors.DivisionByZero):
        client.execute("FETCH c")
    client.execute("ROLLBACK TO s; INSERT INTO held VALUES (1); COMMIT")
    assert client.execute("TABLE held").fetchall() == [(1,)]


def test_large_cursor_survives_the_timeout_of_another_statement(client):
    client.execute(format_declaration("g", LARGE_ROW_COUNT))
    with pytest.raises(psycopg.errors.QueryCanceled):
        client.execute("SET LOCAL statement_timeout = '1ms'; SELECT pg_sleep(600)")
    assert client.execute("MOVE ALL c").statusmessage == f"MOVE {LARGE_ROW_COUNT}"


def test_error_after_the_buffered_rows_prevents_the_commit(client):
    row_count = 3 * LARGE_ROW_COUNT
    declaration = format_declaration(f"1 / (g - {row_count})", row_count)
    with contextlib.suppress(psycopg.errors.DivisionByZero):
        client.execute(f"INSERT INTO held VALUES (1); {declaration}")
    assert client.execute("TABLE held").fetchall() == []


@pytest.mark.parametrize("server_name", ["cluster", "postgres"])
def test_revocation_applies_to_the_next_declaration(request, server_name):
    server = request.getfixturevalue(server_name)
    with server.connect() as owner:
        owner.execute(
            """CREATE TABLE revoked (id int); INSERT INTO revoked VALUES (1);
            CREATE USER cursor_reader PASSWORD 'p'; GRANT SELECT ON revoked TO cursor_reader"""
        )
        with contextlib.closing(server.connect(user="cursor_reader", password="p")) as reader:
            reader.execute("BEGIN; DECLARE c CURSOR FOR TABLE revoked")
            owner.execute("REVOKE ALL ON revoked FROM cursor_reader; UPDATE revoked SET id = 2")
            assert reader.execute("FETCH ALL c").fetchall() == [(1,)]
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                reader.execute("COMMIT; DECLARE d CURSOR WITH HOLD FOR TABLE revoked")
        owner.execute("DROP TABLE revoked; DROP USER cursor_reader")


def test_rows_beyond_the_memory_budget_need_the_spill_directory(tmp_path):
    spill_directory = tmp_path / "spill"
    spill_directory.mkdir()
    options = ("--query-memory=64MiB", f"--spill-dir={spill_directory}")
    row_count = 200_000
    declaration = format_declaration("lpad(g::text, 500), nullif(g % 2, 0)", row_count)
    with Cluster(tmp_path / "cluster", *options, replicas=1) as cluster:
        with cluster.connect("replica-1") as reader:
            reader.execute(declaration)
            reader.execute(f"MOVE {row_count - 1} c")
            assert reader.execute("FETCH ALL c").fetchall() == [(str(row_count).rjust(500), None)]
        spill_directory.rmdir()
        with cluster.connect() as writer:
            with expect_error("58030"):
                writer.execute(f"CREATE TABLE held (id int); {declaration}")
            with expect_error("42P01"):
                writer.execute("TABLE held")


def test_cursors_of_a_session_share_one_file(cluster, client):
    descriptors = Path(f"/proc/{cluster.get_process_id('candidate-1')}/fd")

    def list_spill_files():
        files = []
        for link in descriptors.iterdir():
            with contextlib.suppress(FileNotFoundError):
                if (status := link.stat()).st_nlink == 0 and stat.S_ISREG(status.st_mode):
                    files.append(status)
        return files

    wait_until(lambda: not list_spill_files())
    for index in range(5):
        client.execute(format_declaration(f"{index}, md5(g::text)", 50_000, f"c{index}"))
    (full_file,) = list_spill_files()
    client.execute("CLOSE c0; CLOSE c1; CLOSE c3; CLOSE c4")
    assert list_spill_files()[0].st_blocks < full_file.st_blocks / 2
    assert [row[0] for row in client.execute("FETCH ALL c2")] == [2] * 50_000
    client.execute("CLOSE c2")
    wait_until(lambda: not list_spill_files())
