"""Transaction states, descriptions and timeouts, as the protocol's messages show them."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from select import select

import psycopg
import pytest
from support.certificates import create_certificate
from support.protocol_messages import (
    FLUSH,
    SYNC,
    RawClient,
    make_describe,
    make_parse,
    make_query,
    make_run,
)
from support.statements import expect_error
from support.waiting import wait_until


@pytest.fixture(params=["postgres", "cluster"])
def connection(request):
    with contextlib.closing(request.getfixturevalue(request.param).connect()) as connection:
        connection.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int)")
        yield connection


@pytest.fixture
def client(connection):
    with contextlib.closing(RawClient(connection)) as client:
        yield client


@pytest.fixture
def tls_cluster(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    create_certificate("127.0.0.1", certificate, key)
    return start_cluster(f"--tls-certificate={certificate}", f"--tls-key={key}", replicas=0)


@pytest.mark.parametrize("mode", ["ISOLATION LEVEL REPEATABLE READ", "READ WRITE"])
def test_savepoint_fixes_the_transaction_modes(connection, mode):
    connection.execute("BEGIN READ ONLY; SAVEPOINT s")
    with expect_error("25001"):
        connection.execute(f"SET TRANSACTION {mode}")


def test_message_of_several_statements_can_declare_a_cursor(client):
    declaration = "DECLARE c CURSOR FOR SELECT 1"
    client.send_messages([make_query(f"{declaration}; FETCH c"), make_query(declaration)])
    assert client.read_until_ready()[-2:] == [(b"C", b"FETCH 1\0"), (b"Z", b"I")]
    assert client.read_until_ready()[0] == (b"E", b"25P01")


def test_message_of_several_statements_cannot_discard_all(client):
    client.send_messages([make_query("SELECT 1; DISCARD ALL"), make_query("DISCARD ALL;")])
    assert client.read_until_ready()[-2:] == [(b"E", b"25001"), (b"Z", b"I")]
    assert client.read_until_ready()[0] == (b"C", b"DISCARD ALL\0")


def test_execute_casts_arguments_to_oid_alias_types(connection):
    connection.execute("PREPARE get_names (regclass, regtype) AS SELECT $1::text, $2::text")
    for arguments in [
        "1259, 23",
        "1259::oid, 23::oid",
        "'pg_class'::text, 23::bigint",
        "'pg_class'::varchar, 23::smallint",
    ]:
        rows = connection.execute(f"EXECUTE get_names ({arguments})").fetchall()
        assert rows == [("pg_class", "integer")]
    for arguments in ["true, 23", "1259, 'integer'::text"]:
        with expect_error("42804"):
            connection.execute(f"EXECUTE get_names ({arguments})")


def test_execute_allows_only_assignment_casts(client):
    client.send_messages([make_query("PREPARE echo (int, text) AS SELECT $1, $2")])
    client.read_until_ready()
    for arguments, expected_reply in [
        ("true, 'a'", (b"E", b"42804")),
        ("'1'::text, 'a'", (b"E", b"42804")),
        ("1.5::float8, true", (b"C", b"SELECT 1\0")),
        ("('1'), 2", (b"C", b"SELECT 1\0")),
        ("NULL, now()", (b"C", b"SELECT 1\0")),
    ]:
        client.send_messages([make_query(f"EXECUTE echo ({arguments})")])
        assert client.read_until_ready()[-2] == expected_reply


def test_error_of_a_held_cursor_fails_the_commit(cluster):
    with cluster.connect() as connection, contextlib.closing(RawClient(connection)) as session:
        declaration = "DECLARE c CURSOR WITH HOLD FOR SELECT 1 / g FROM generate_series(0, 1) g"
        session.send_messages([make_query(f"BEGIN; {declaration}; COMMIT")])
        assert (b"E", b"22012") in session.read_until_ready()


def test_description_of_a_statement_is_not_outdated(client):
    client.send_messages(
        [make_parse("SELECT * FROM t", "all"), make_parse("SELECT id FROM t", "id")]
    )
    client.send_messages([make_query("ALTER TABLE t ADD memo text")])
    client.read_until_ready()
    client.send_messages([make_describe(b"S", "id"), make_describe(b"S", "all"), SYNC])
    replies = [reply for reply in client.read_until_ready() if reply[0] in b"TE"]
    assert replies == [(b"T", b"\0\1"), (b"E", b"0A000")]


def test_empty_query_commits_the_statements_before_it(cluster):
    with cluster.connect() as connection, contextlib.closing(RawClient(connection)) as client:
        connection.execute("CREATE TABLE pinged (id int)")
        client.send_messages([*make_run("INSERT INTO pinged VALUES (1)"), make_query("-- ping")])
        assert client.read_until_ready()[-1] == (b"Z", b"I")
        with cluster.connect() as other:
            assert other.execute("TABLE pinged").fetchall() == [(1,)]


def test_cancel_request_after_flush_does_not_affect_the_next_statement(connection, client):
    client.send_messages([*make_run("INSERT INTO t VALUES (1)"), FLUSH])
    wait_until(lambda: client.read_reply()[0] == b"C")
    connection.cancel()
    client.send_messages([*make_run("SELECT pg_sleep(0.1)"), SYNC])
    assert client.read_until_ready()[-2] == (b"C", b"SELECT 1\0")


def test_idle_timeout_reports_its_sqlstate(client):
    client.send_messages([make_query("BEGIN; SET idle_in_transaction_session_timeout = 50")])
    client.read_until_ready()
    assert b"C25P03\0" in client.input.read()


def test_idle_timeout_spares_a_reader_before_its_sync(client):
    client.send_messages(
        [*make_run("BEGIN"), *make_run("SET LOCAL idle_in_transaction_session_timeout = 50"), FLUSH]
    )
    time.sleep(0.5)
    client.send_messages([*make_run("COMMIT"), SYNC, (b"X", b"")])
    assert b"COMMIT\0" in client.input.read()


def test_cancel_request_over_tls_ends_a_copy_without_input(tls_cluster):
    with contextlib.closing(tls_cluster.connect(sslmode="require")) as connection:
        connection.execute("CREATE TABLE t (id int)")
        libpq = connection.pgconn
        libpq.exec_(b"COPY t FROM STDIN")
        connection.cancel_safe()
        with tls_cluster.connect(sslmode="require") as other:
            other.execute("SET lock_timeout = '60s'; INSERT INTO t VALUES (1)")
        libpq.put_copy_end()
        assert b"user request" in libpq.get_result().error_message
        assert libpq.get_result() is None
        assert connection.execute("TABLE t").fetchall() == [(1,)]


@pytest.mark.parametrize("message", [(b"d", b"1\n"), (b"d", b""), FLUSH])
def test_timeout_ends_a_slowly_fed_copy(cluster, message):
    with contextlib.closing(cluster.connect()) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS fed (id int)")
        with contextlib.closing(RawClient(connection)) as client:
            client.send_messages([make_query("SET statement_timeout = 300; COPY fed FROM STDIN")])
            received = bytearray()

            def feed_until_error():
                client.send_messages([message])
                if select([client.socket], [], [], 0)[0]:
                    received.extend(client.socket.recv(4096))
                return b"C57014" in received

            # The server closes the connection instead if this client is paused for 2 s.
            with contextlib.suppress(ConnectionError):
                wait_until(feed_until_error, timeout_s=30)


@pytest.mark.parametrize("setting", ["statement_timeout", "idle_in_transaction_session_timeout"])
@pytest.mark.emulator
@pytest.mark.uninstrumented(reason="each statement should end within its timeout")
def test_timeout_releases_the_lock_of_a_pipeline_that_is_not_read(cluster, setting):
    with cluster.connect() as other, contextlib.closing(cluster.connect()) as connection:
        other.execute("CREATE TABLE IF NOT EXISTS piped (id int); SET lock_timeout = '40s'")
        connection.execute(f"BEGIN; DELETE FROM piped; SET app.text = '{'x' * 8000}'")
        with contextlib.closing(RawClient(connection)) as client, ThreadPoolExecutor() as executor:
            messages = [
                *make_run(f"SET {setting} = 1000"),
                *[*make_run("SHOW app.text"), FLUSH] * 5000,
            ]
            executor.submit(client.send_messages, messages)
            other.execute("DELETE FROM piped")


def test_startup_parameter_must_be_valid_text(cluster):
    dsn = cluster.primary_dsn.encode()
    refused = psycopg.pq.PGconn.connect(dsn + b" options='-c search_path=caf\xe9'")
    assert b"invalid byte sequence" in refused.error_message
    accepted = psycopg.pq.PGconn.connect(dsn + b" application_name='caf\xe9'")
    assert accepted.parameter_status(b"application_name") == b"caf?"


def test_sockets_without_a_login_do_not_count_as_connections(start_cluster):
    cluster = start_cluster("--max-connections=4", replicas=0)
    with contextlib.ExitStack() as stack:
        info = stack.enter_context(cluster.connect()).info
        for _ in range(8):
            stack.enter_context(socket.create_connection((info.host, info.port)))
        cluster.connect().close()
