"""What import and export report agrees with the table and the file, also after a disturbance."""

import contextlib
import gzip
import os
import signal
import subprocess

import pytest
from psycopg.conninfo import make_conninfo
from support.programs import BIN_DIRECTORY
from support.rewriting_proxy import start_rewriting_proxy
from support.transaction_waits import count_transaction_waits
from support.transfer import run_transfer_command
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
CONTENT = b"id\n1\n2\n"


@pytest.fixture
def start_transfer(cluster, database, tmp_path):
    """Creates the table `target` and the file input.csv."""
    database.execute("""
        CREATE TABLE target (id integer) PARTITION BY RANGE (id);
        ALTER TABLE target ADD PARTITION low FOR VALUES FROM (0) TO (100)""")
    (tmp_path / "input.csv").write_bytes(CONTENT)
    with contextlib.ExitStack() as stack:

        def start(*arguments, dsn=cluster.primary_dsn, stdout=subprocess.PIPE):
            command = [BIN_DIRECTORY / "fenceline", *arguments, "--table=target", "--dsn", dsn]
            process = stack.enter_context(
                subprocess.Popen(
                    command, cwd=tmp_path, stdout=stdout, stderr=subprocess.PIPE, text=True
                )
            )
            stack.callback(process.kill)
            return process

        yield start


def wait_for_exit(process):
    message = process.communicate()[1]
    return process.returncode, message


def count_rows(database):
    return database.execute("SELECT count(*) FROM target").fetchone()[0]


@contextlib.contextmanager
def block_import(cluster, database, start_transfer, *paths, commits=False, **options):
    """Yields an import that waits for the table's lock, in its first file or its exchange."""
    http_url = cluster.http_urls["candidate-1"]
    with database.transaction(force_rollback=not commits):
        database.execute("LOCK target; INSERT INTO target VALUES (0)")
        wait_count = count_transaction_waits(http_url, "lock")
        process = start_transfer("import", *paths, **options)
        wait_until(lambda: count_transaction_waits(http_url, "lock") > wait_count)
        yield process


@contextlib.contextmanager
def drop_statement(cluster, keyword):
    """Yields the DSN of a proxy that discards messages with `keyword`, and the list of them."""
    dropped_messages = []

    def filter_message(data):
        if keyword not in data:
            return data
        dropped_messages.append(data)
        return b""

    with start_rewriting_proxy(cluster.dsns["candidate-1"], filter_message) as dsn:
        yield dsn, dropped_messages


@pytest.mark.parametrize("name", ["input.csv", "second.csv", "third.gz"])
def test_refuses_a_file_that_is_rewritten(cluster, database, start_transfer, tmp_path, name):
    (tmp_path / "second.csv").write_bytes(CONTENT)
    (tmp_path / "third.gz").write_bytes(gzip.compress(CONTENT))
    paths = ["input.csv", "second.csv", "third.gz"]
    with block_import(cluster, database, start_transfer, *paths) as process:
        (tmp_path / name).write_bytes(CONTENT[:-2])
    exit_status, message = wait_for_exit(process)
    assert (exit_status, count_rows(database)) == (1, 0)
    assert f"{name}: the file changed during the import" in message


def test_loads_a_file_that_is_replaced_by_a_rename(cluster, database, start_transfer, tmp_path):
    with block_import(cluster, database, start_transfer, "input.csv") as process:
        (tmp_path / "next.csv").touch()
        (tmp_path / "next.csv").rename(tmp_path / "input.csv")
    assert (wait_for_exit(process), count_rows(database)) == ((0, ""), 2)


def test_succeeds_if_its_terminal_is_closed(cluster, database, start_transfer):
    controller, terminal = os.openpty()
    with block_import(cluster, database, start_transfer, "input.csv", stdout=terminal) as process:
        os.close(terminal)
        os.close(controller)
    assert (wait_for_exit(process)[0], count_rows(database)) == (0, 2)


def test_reports_an_unknown_outcome_after_a_signal_in_the_commit(cluster, start_transfer):
    with drop_statement(cluster, b"COMMIT") as (dsn, dropped_messages):
        process = start_transfer("import", "input.csv", dsn=dsn)
        wait_until(lambda: dropped_messages)
        process.terminate()
        exit_status, message = wait_for_exit(process)
    assert exit_status == -signal.SIGTERM
    assert "the outcome of the commit is unknown" in message


def test_advises_a_commit_before_the_query_after_a_lost_connection(cluster, start_transfer):
    def disconnect_at_commit(data):
        if b"COMMIT" in data:
            raise ConnectionAbortedError
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], disconnect_at_commit) as dsn:
        message = wait_for_exit(start_transfer("import", "input.csv", dsn=dsn))[1]
    assert "LOCK TABLE and commit a change to the table, then query it" in message


@pytest.mark.parametrize(
    ("row_count", "options", "expected_row_count"),
    [(4, [], 2), (5, [], 5), (5, ["--allow-shrink"], 2)],
)
def test_shrinks_a_partition_by_more_than_half_only_on_request(
    database, start_transfer, row_count, options, expected_row_count
):
    database.execute(f"INSERT INTO target SELECT generate_series(1, {row_count})")
    process = start_transfer("import", "--partition=low", *options, "input.csv")
    exit_status, message = wait_for_exit(process)
    is_refused = expected_row_count == row_count
    assert (exit_status, "--allow-shrink" in message) == (int(is_refused), is_refused)
    assert count_rows(database) == expected_row_count


def test_counts_a_concurrent_writers_rows_before_shrinking(cluster, database, start_transfer):
    arguments = ["--partition=low", "input.csv"]
    with block_import(cluster, database, start_transfer, *arguments, commits=True) as process:
        database.execute("INSERT INTO target SELECT generate_series(1, 9)")
    assert "have 2 rows, fewer than half of the 10 rows" in wait_for_exit(process)[1]
    assert count_rows(database) == 10


def test_refuses_an_empty_partition_name(database, start_transfer):
    exit_status, message = wait_for_exit(start_transfer("import", "--partition", "", "input.csv"))
    assert exit_status != 0 and "--partition" in message
    assert count_rows(database) == 0


def test_creates_the_staging_table_in_the_schema_of_the_table(cluster, database, tmp_path):
    database.execute("""
        CREATE SCHEMA billing;
        CREATE TABLE billing.charges (id integer) PARTITION BY RANGE (id);
        ALTER TABLE billing.charges ADD PARTITION low FOR VALUES FROM (0) TO (100)""")
    (tmp_path / "input.csv").write_bytes(CONTENT)
    with drop_statement(cluster, b"CREATE TABLE") as (dsn, dropped_messages):
        dsn = make_conninfo(dsn, options="-c search_path=public,billing")
        options = ["--dsn", dsn, "--table=charges", "--partition=low", tmp_path / "input.csv"]
        with subprocess.Popen([BIN_DIRECTORY / "fenceline", "import", *options]) as process:
            try:
                wait_until(lambda: dropped_messages)
            finally:
                process.kill()
    assert b'CREATE TABLE "billing".' in dropped_messages[0]


def test_export_keeps_a_file_that_appears_meanwhile(cluster, start_transfer, tmp_path):
    def create_file(data):
        if b"COPY" in data:
            (tmp_path / "rows.csv").write_text("other")
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], create_file) as dsn:
        exit_status, message = wait_for_exit(start_transfer("export", "rows.csv", dsn=dsn))
    assert exit_status == 1 and "--overwrite" in message
    assert [path.read_text() for path in tmp_path.glob("*rows*")] == ["other"]


def test_export_keeps_the_mode_and_a_symbolic_link(start_transfer, tmp_path):
    path = tmp_path / "input.csv"
    path.chmod(0o640)
    (tmp_path / "link.csv").symlink_to(path.name)
    assert wait_for_exit(start_transfer("export", "--overwrite", "link.csv")) == (0, "")
    assert (tmp_path / "link.csv").is_symlink()
    assert (path.read_text(), path.stat().st_mode & 0o777) == ("id\n", 0o640)


def test_export_deletes_its_temporary_file_on_a_signal(cluster, start_transfer, tmp_path):
    with drop_statement(cluster, b"COPY") as (dsn, dropped_messages):
        process = start_transfer("export", "rows.csv", dsn=dsn)
        wait_until(lambda: dropped_messages)
        assert list(tmp_path.glob("*rows*"))
        process.terminate()
        process.wait()
    assert not list(tmp_path.glob("*rows*"))


def test_import_skips_the_file_of_an_unfinished_export(cluster, database, start_transfer, tmp_path):
    with drop_statement(cluster, b"COPY") as (dsn, dropped_messages):
        start_transfer("export", "rows.csv", dsn=dsn)
        wait_until(lambda: dropped_messages)
        (temporary_path,) = tmp_path.glob("*rows*")
        for path in (temporary_path, tmp_path / "_rejected_run=1.csv"):
            path.write_bytes(CONTENT)
        assert wait_for_exit(start_transfer("import", ".")) == (0, "")
    assert count_rows(database) == 2


@pytest.mark.uninstrumented(reason="transfers a value of 9 MB")
def test_imports_an_exported_record_above_the_size_limit(cluster, database, run_import, tmp_path):
    value = b"a" * 9_000_000
    database.execute("CREATE TABLE source (content bytea)")
    database.execute("INSERT INTO source VALUES (%b)", [value])
    run_transfer_command(cluster.primary_dsn, tmp_path, "export", "--table=source", "rows.csv")
    is_equal = run_import("content bytea", "rows.csv") == [(value,)]
    assert is_equal
    for record in (value * 2, b'"' + b"a\n" * 9_000_000):
        (tmp_path / "rows.csv").write_bytes(b"content\n" + record)
        assert "the record exceeds" in run_import("content bytea", "rows.csv")
