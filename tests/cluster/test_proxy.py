"""`fenceline proxy` hides stopping, frozen and failed servers from a stock driver."""

import contextlib
import itertools
import re
import signal
import socket
import struct
import subprocess
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg import errors
from support.certificates import create_certificate
from support.cluster import Cluster
from support.forced_moves import run_with_forced_moves
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.protocol_messages import (
    SYNC,
    RawClient,
    make_bind,
    make_describe,
    make_execute,
    make_parse,
)
from support.proxy import Proxy
from support.server import fetch_url
from support.waiting import wait_until

SESSION_NUMBERS = itertools.count()
REPLICAS = ("replica-1", "replica-2")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), replicas=2, zones=2) as running:
        run_ddl(
            running,
            "CREATE TABLE accounts (id int PRIMARY KEY, name text);"
            "INSERT INTO accounts VALUES (1, 'one'), (2, 'two');"
            "CREATE USER portal PASSWORD 'secret'; GRANT SELECT ON accounts TO portal",
        )
        yield running


@pytest.fixture(scope="module")
def proxy(cluster, tmp_path_factory):
    with Proxy(tmp_path_factory.mktemp("proxy"), cluster.get_dsn("replica-1")) as running:
        wait_for_servers(running, 3)
        yield running


def run_ddl(cluster, sql):
    with cluster.connect() as writer:
        writer.execute(sql)
        for name in REPLICAS:
            cluster.connect_after(writer, name).close()


def wait_for_servers(proxy, server_count, **login):
    def knows_servers():
        proxy.connect_reader(**login).close()
        return proxy.fetch_metric("fenceline_proxy_servers") == server_count

    wait_until(knows_servers)


def open_reader(proxy, **options):
    return proxy.connect_reader(application_name=f"reader-{next(SESSION_NUMBERS)}", **options)


def find_server(cluster, connection):
    """Returns the name of the only server that has a session with the same application_name."""

    def has_session(name):
        with cluster.connect(name) as observer:
            return observer.execute(
                "SELECT count(*) FROM pg_stat_activity WHERE application_name = %s",
                [connection.info.parameter_status("application_name")],
            ).fetchone()[0]

    def find_only_server():
        names = [name for name in cluster.dsns if has_session(name)]
        return len(names) == 1 and names[0]

    return wait_until(find_only_server)


@contextlib.contextmanager
def freeze_server(cluster, name):
    cluster.send_signal(name, signal.SIGSTOP)
    try:
        tasks = Path(f"/proc/{cluster.get_process_id(name)}/task")
        wait_until(lambda: all(") T " in path.read_text() for path in tasks.glob("*/stat")))
        yield
    finally:
        cluster.send_signal(name, signal.SIGCONT)


def query_after_move(cluster, connection, sql, parameters=None, **options):
    """Only another server can answer, because that of `connection` is frozen."""
    with freeze_server(cluster, find_server(cluster, connection)):
        cursor = connection.execute(sql, parameters, **options)
        return cursor.description and cursor.fetchall()


def test_finds_all_servers_from_replica_as_unprivileged_user(cluster, tmp_path):
    with Proxy(tmp_path, cluster.get_dsn("replica-2")) as proxy:
        login = {"user": "portal", "password": "secret"}
        with proxy.connect_writer(target_session_attrs="read-write", **login) as writer:
            assert writer.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)
        wait_for_servers(proxy, 3, **login)
        wait_until(lambda: '"has_primary":true' in fetch_url(proxy.http_url + "/ready"))


def test_login_fails_as_on_server(proxy):
    for options, message in [
        ({"password": "wrong"}, "password authentication failed"),
        ({"user": "missing"}, "password authentication failed"),
        ({"dbname": "missing"}, 'database "missing" does not exist'),
        ({"options": "-c missing=1"}, "unrecognized configuration parameter"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=message):
            proxy.connect_reader(**options)


def test_settings_and_prepared_statements_survive_move(cluster, proxy):
    with open_reader(proxy, options="-c statement_timeout=77s") as reader:
        reader.execute("SET TimeZone = 'Asia/Tokyo'; SET app.tenant = 'a'; SET ROLE portal")
        reader.execute("SET statement_timeout = '88s'")
        reader.execute("PREPARE by_id(int) AS SELECT name FROM accounts WHERE id = $1")
        reader.execute("PREPARE removed AS SELECT 1; DEALLOCATE removed")
        lookup = "SELECT name FROM accounts WHERE id = %b"
        reader.execute(lookup, [1], prepare=True)
        settings = reader.execute("SHOW ALL").fetchall()
        assert query_after_move(cluster, reader, lookup, [2], prepare=True) == [("two",)]
        assert query_after_move(cluster, reader, "EXECUTE by_id(1)") == [("one",)]
        assert query_after_move(cluster, reader, "SHOW ALL") == settings
        row = reader.execute("SELECT current_user, current_setting('app.tenant')").fetchone()
        assert row == ("portal", "a")
        reader.execute("RESET statement_timeout")
        assert reader.execute("SHOW statement_timeout").fetchone() == ("77s",)
        with pytest.raises(errors.InvalidSqlStatementName):
            reader.execute("EXECUTE removed")


def test_read_committed_transaction_moves(cluster, proxy):
    with open_reader(proxy, autocommit=False) as reader:
        reader.execute("SET LOCAL app.local = 'l'; SET app.session = 's'")
        sql = "SELECT now(), current_setting('app.local'), current_setting('app.session')"
        rows = reader.execute(sql).fetchall()
        assert query_after_move(cluster, reader, sql) == rows
        with pytest.raises(errors.DivisionByZero):
            reader.execute("SELECT 1 / 0")
        with pytest.raises(errors.InFailedSqlTransaction):
            query_after_move(cluster, reader, "SELECT 1")
        reader.rollback()
        assert reader.execute(sql).fetchone()[1:] == ("", "")


@pytest.mark.parametrize(
    "sql",
    [
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM accounts",
        "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM accounts",
        "BEGIN; SAVEPOINT first",
        "SELECT pg_backend_pid()",
    ],
)
def test_session_that_cannot_move_waits_for_its_server(cluster, proxy, sql):
    with open_reader(proxy) as reader, ThreadPoolExecutor() as executor:
        reader.execute(sql)
        name = find_server(cluster, reader)
        with freeze_server(cluster, name):
            result = executor.submit(reader.execute, "SELECT 1")
            wait_until(lambda: proxy.fetch_metric("fenceline_proxy_servers") < 3)
            with proxy.connect_reader() as other:
                other.execute("SELECT 1")
            assert not result.done()
        assert result.result().fetchone() == (1,)
        assert find_server(cluster, reader) == name


def test_moved_statement_does_not_misread_binary_parameter_of_changed_type(cluster, proxy):
    run_ddl(cluster, "CREATE TABLE changed (value int); INSERT INTO changed VALUES (5)")
    with open_reader(proxy) as reader, contextlib.closing(RawClient(reader)) as client:

        def exchange_messages(*messages):
            client.send_messages([*messages, SYNC])
            return client.read_until_ready()

        exchange_messages(make_parse("SELECT count(*) FROM changed WHERE value = $1", "count"))
        binary_bind = make_bind("count", parameters=[struct.pack(">i", 5)], is_binary=True)
        one_row = (b"D", b"\0\1\0\0\0\0011")
        assert one_row in exchange_messages(binary_bind, make_execute())
        # The new type also has 4 bytes.
        run_ddl(
            cluster,
            "DROP TABLE changed; CREATE TABLE changed (value real); INSERT INTO changed VALUES (5)",
        )
        for _ in range(2):
            with freeze_server(cluster, find_server(cluster, reader)):
                assert (b"E", b"0A000") in exchange_messages(binary_bind, make_execute())
            assert (b"E", b"0A000") in exchange_messages(make_describe(b"S", "count"))
            assert one_row in exchange_messages(
                make_bind("count", parameters=[b"5"]), make_execute()
            )


def test_moved_statement_notices_changed_result(cluster, proxy):
    run_ddl(cluster, "CREATE TABLE widened (a int); INSERT INTO widened VALUES (1)")
    with open_reader(proxy) as reader, contextlib.closing(RawClient(reader)) as client:
        assert reader.execute("SELECT * FROM widened", prepare=True).fetchall() == [(1,)]
        client.send_messages([make_parse("SELECT * FROM widened", "undescribed"), SYNC])
        client.read_until_ready()
        run_ddl(cluster, "ALTER TABLE widened ADD b int")
        # psycopg describes each portal.
        rows = query_after_move(cluster, reader, "SELECT * FROM widened", prepare=True)
        assert rows == [(1, None)]
        client.send_messages([make_bind("undescribed"), make_execute(), SYNC])
        assert (b"E", b"0A000") in client.read_until_ready()


def test_execution_follows_repeated_description(cluster, proxy):
    run_ddl(cluster, "CREATE TABLE described (a int); INSERT INTO described VALUES (1)")
    description = [make_parse("SELECT * FROM described"), make_describe(b"S"), (b"H", b"")]
    with open_reader(proxy) as reader, contextlib.closing(RawClient(reader)) as client:
        for is_migrated in (False, False, True):
            client.send_messages(description)
            assert [client.read_reply()[0] for _ in range(3)] == [b"1", b"t", b"T"]
            if is_migrated:
                run_ddl(cluster, "ALTER TABLE described ADD b int")
            with freeze_server(cluster, find_server(cluster, reader)):
                client.send_messages([make_bind(), make_execute(), SYNC])
                if is_migrated:
                    assert client.read_reply() == (b"E", b"40001")
                else:
                    assert b"".join(kind for kind, _ in client.read_until_ready()) == b"2DCZ"


@pytest.mark.parametrize(
    ("expression", "name", "value"),
    [
        ("extract(epoch FROM timestamptz '2020-01-01 00:00')", "TimeZone", "Asia/Tokyo"),
        ("date '1/13/2020'", "DateStyle", "ISO, DMY"),
    ],
)
def test_prepared_literal_keeps_value_after_change_of_setting(
    cluster, proxy, expression, name, value
):
    with open_reader(proxy) as reader, ThreadPoolExecutor() as executor:
        reader.execute(f"PREPARE literal AS SELECT {expression}")
        expected_rows = reader.execute("EXECUTE literal").fetchall()
        # The next server prepares the statement only after the SET.
        query_after_move(cluster, reader, "SELECT 1")
        reader.execute(f"SET {name} = '{value}'")
        assert reader.execute("EXECUTE literal").fetchall() == expected_rows
        assert reader.execute(f"SHOW {name}").fetchone() == (value,)
        with freeze_server(cluster, find_server(cluster, reader)):
            result = executor.submit(reader.execute, "EXECUTE literal")
            wait_until(lambda: proxy.fetch_metric("fenceline_proxy_servers") < 3)
            with proxy.connect_reader() as other:
                other.execute("SELECT 1")
        assert result.result().fetchall() == expected_rows
        reader.execute("DEALLOCATE literal")
        assert query_after_move(cluster, reader, "SELECT 1") == [(1,)]


@pytest.mark.parametrize("changes_password", [False, True])
def test_lag_refusal_keeps_session(cluster, proxy, changes_password):
    user = f"lagging_{int(changes_password)}"
    run_ddl(cluster, f"CREATE USER {user} PASSWORD 'old'; GRANT SELECT ON accounts TO {user}")
    wait_for_servers(proxy, 3)
    metric = 'fenceline_proxy_resends_total{reason="refused"}'
    with open_reader(proxy, user=user, password="old") as reader:
        if changes_password:
            run_ddl(cluster, f"ALTER USER {user} PASSWORD 'new'")
        resend_count = proxy.fetch_metric(metric)
        reader.execute("SET fenceline.replay_timeout = '10ms'; SET fenceline.min_lsn = 1000000")
        with pytest.raises(errors.SerializationFailure):
            reader.execute("SELECT * FROM accounts")
        assert (proxy.fetch_metric(metric) == resend_count) == changes_password
        reader.execute("RESET fenceline.min_lsn")
        assert reader.execute("SELECT count(*) FROM accounts").fetchone() == (2,)


def test_changed_password_keeps_session_on_its_server(cluster, proxy):
    run_ddl(cluster, "CREATE USER rotated PASSWORD 'old'")
    with (
        open_reader(proxy, user="rotated", password="old") as reader,
        ThreadPoolExecutor() as executor,
    ):
        run_ddl(cluster, "ALTER USER rotated PASSWORD 'new'")
        name = find_server(cluster, reader)
        other_url = cluster.http_urls[next(other for other in REPLICAS if other != name)]

        def count_refusals():
            metrics = fetch_url(other_url + "/metrics")
            return re.findall(r'fenceline_errors_total\{sqlstate="28P01"\} (\d+)', metrics)

        refusal_count = count_refusals()
        with freeze_server(cluster, name):
            result = executor.submit(reader.execute, "SELECT 1")
            wait_until(lambda: count_refusals() != refusal_count)
            assert not result.done()
        assert result.result().fetchone() == (1,)
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            proxy.connect_reader(user="rotated", password="old")


def test_read_port_stays_read_only_on_primary(cluster, proxy):
    with (
        freeze_server(cluster, "replica-1"),
        freeze_server(cluster, "replica-2"),
    ):
        wait_until(lambda: proxy.fetch_metric("fenceline_proxy_servers") <= 1)
        with proxy.connect_reader() as reader:
            assert reader.execute("SELECT count(*) FROM accounts").fetchone() == (2,)
            with pytest.raises(errors.ReadOnlySqlTransaction):
                reader.execute("INSERT INTO accounts VALUES (3, 'three')")


def test_terminated_session_does_not_continue_elsewhere(cluster, proxy):
    with open_reader(proxy) as reader, cluster.connect(find_server(cluster, reader)) as operator:
        operator.execute(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
            " WHERE application_name = %s",
            [reader.info.parameter_status("application_name")],
        )
        with pytest.raises(psycopg.OperationalError):
            reader.execute("SELECT 1")


def test_cancel_request_and_closed_client_reach_server(cluster, proxy):
    def count_waiting_sessions():
        sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        return observer.execute(sql).fetchone()[0]

    insert = "INSERT INTO accounts VALUES (3, 'three')"
    with (
        cluster.connect() as observer,
        cluster.connect(autocommit=False) as holder,
        proxy.connect_writer() as writer,
        ThreadPoolExecutor() as executor,
    ):
        holder.execute("LOCK TABLE accounts")
        result = executor.submit(writer.execute, insert)
        wait_until(count_waiting_sessions)
        writer.cancel_safe()
        with pytest.raises(errors.QueryCanceled):
            result.result()
        writer.pgconn.send_query(insert.encode())
        wait_until(count_waiting_sessions)
        writer.close()
        wait_until(lambda: count_waiting_sessions() == 0)
        holder.rollback()
        assert observer.execute("SELECT count(*) FROM accounts").fetchone() == (2,)


def test_copy_pipeline_and_long_messages(proxy):
    with proxy.connect_writer() as writer:
        writer.execute("CREATE TABLE copied (id int, value text)")
        lines = b"".join(b"%d\t%s\n" % (index, b"x" * 100) for index in range(20_000))
        with writer.cursor().copy("COPY copied FROM STDIN") as copy:
            copy.write(lines)
        with (
            pytest.raises(errors.InvalidTextRepresentation),
            writer.cursor().copy("COPY copied FROM STDIN") as copy,
        ):
            copy.write(b"a\tb\n" + lines)
        with writer.cursor().copy("COPY (SELECT * FROM copied ORDER BY id) TO STDOUT") as copy:
            assert b"".join(copy) == lines
        with writer.pipeline() as pipeline:
            cursors = []
            for index in range(20):
                cursors.append(writer.execute("SELECT %s::int", [index]))
                if index % 3 == 0:
                    pipeline.sync()
        assert [cursor.fetchone()[0] for cursor in cursors] == list(range(20))
        text = "y" * 3_000_000
        assert writer.execute("SELECT %s::text", [text]).fetchone() == (text,)


def test_memory_is_bounded_for_large_result(proxy):
    sql = "SELECT repeat('x', 1000) FROM generate_series(1, 100000)"

    def read_memory_size(name):
        status = Path(f"/proc/{proxy.process.pid}/status").read_text()
        return int(re.search(rf"{name}:\s+(\d+)", status)[1]) << 10

    # A sanitizer reserves terabytes of addresses, and keeps freed memory.
    is_sanitized = read_memory_size("VmSize") > 1 << 40
    with open_reader(proxy) as reader, contextlib.closing(RawClient(reader)) as client:
        initial_size = read_memory_size("VmRSS")
        client.send_messages([make_parse(sql), make_bind(), make_execute(), SYNC])
        row_count = 0
        while (kind := client.read_reply()[0]) != b"Z":
            row_count += kind == b"D"
            if row_count % 10_000 == 1 and not is_sanitized:
                assert read_memory_size("VmRSS") < initial_size + (20 << 20)
        assert row_count == 100_000


def test_bad_message_ends_only_its_connection(proxy):
    with proxy.connect_reader() as bystander:
        for data in (b"\0\0\0\1", b"\xff" * 100, b"GET / HTTP/1.1\r\n\r\n", b"\0\0\0\x08abcd"):
            with socket.create_connection((proxy.host, 16433)) as connection:
                connection.sendall(data)
                assert b"FATAL" in connection.makefile("rb").read()
        for data in (b"Q\0\0\0\1", b"Q\xff\xff\xff\xff", b"M\0\0\0\4", b"x\0\0\0\4"):
            with proxy.connect_reader() as reader, contextlib.closing(RawClient(reader)) as client:
                client.socket.sendall(data)
                assert b"FATAL" in client.input.read()
        assert bystander.execute("SELECT 1").fetchone() == (1,)


def test_prefers_own_zone_through_unix_socket(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("unix")
    with cluster.connect() as observer:
        sql = "SELECT zone FROM fenceline.replicas WHERE name = 'replica-2'"
        (zone,) = wait_until(lambda: observer.execute(sql).fetchone())
    dsn = cluster.get_dsn("replica-1")
    with (
        Proxy(directory, dsn, f"--zone={zone}", socket_directory=directory) as proxy,
        open_reader(proxy) as reader,
    ):
        wait_until(lambda: reader.execute("") and find_server(cluster, reader) == "replica-2")


def test_without_server_client_gets_retryable_error(tmp_path):
    with Proxy(tmp_path, f"host={choose_loopback_host()} port=15433 user=a") as proxy:
        with pytest.raises(psycopg.OperationalError, match="reaches no server.*\n.*refused"):
            proxy.connect_reader()
        assert proxy.fetch_metric('fenceline_errors_total{sqlstate="57P03"}') >= 1
        with pytest.raises(urllib.error.HTTPError, match="503"):
            fetch_url(proxy.http_url + "/ready")


def test_refuses_address_that_is_not_loopback():
    server = f"--server={choose_loopback_host()}:15433"
    command = [BIN_DIRECTORY / "fenceline", "proxy", server, "--listen=0.0.0.0:16433"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert "only on loopback or a Unix socket" in result.stderr


SESSION_SCRIPT = """
CREATE TABLE items (id serial PRIMARY KEY, price numeric(8, 2), label varchar(9))
CREATE SEQUENCE other
INSERT INTO items (price) VALUES (1.5) RETURNING id
SELECT setval('other', 40)
SELECT lastval(), currval('other'), currval('items_id_seq'), fenceline_commit_lsn() > 0
DISCARD SEQUENCES
SELECT lastval()
PREPARE add(numeric(8, 2), varchar(9)) AS INSERT INTO items (price, label) VALUES ($1, $2)
EXECUTE add(2.345, 'two')
PREPARE add AS SELECT 1
PREPARE list AS SELECT * FROM items ORDER BY id
ALTER TABLE items ADD note text
EXECUTE list
DEALLOCATE ALL
EXECUTE list
SET TimeZone = 'CST-8'
SET DateStyle = 'ISO, DMY'
SET search_path = "Quoted name", public
SELECT set_config('app.tenant', 'a', false)
SHOW ALL
SELECT '1/2/2020 10:00'::timestamptz::text, current_setting('app.tenant')
BEGIN READ ONLY
SET LOCAL app.tenant = 'local'
SET app.other = 'discarded'
SELECT current_setting('app.tenant')
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
SELECT 1
ROLLBACK
SELECT current_setting('app.tenant'), current_setting('app.other')
BEGIN READ ONLY
DELETE FROM items
COMMIT AND CHAIN
SHOW transaction_read_only
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ
SHOW transaction_isolation
UPDATE items SET price = 0
ROLLBACK
SELECT pg_advisory_lock(1)
SELECT pg_advisory_unlock(1)
SET default_transaction_read_only = on
DELETE FROM items
RESET ALL
SHOW ALL
DISCARD ALL
SELECT * FROM items ORDER BY id
DROP TABLE items
DROP SEQUENCE other
""".strip().splitlines()


def test_session_that_moves_before_each_statement_equals_direct_one(tmp_path):
    def run_statement(connection, sql):
        try:
            cursor = connection.execute(sql)
            outcome = cursor.statusmessage, cursor.description and cursor.fetchall()
        except psycopg.Error as error:
            outcome = error.sqlstate
        return sql, outcome, connection.info.transaction_status

    with run_with_forced_moves(tmp_path) as (cluster, proxy):
        outcomes = []
        for connect in (cluster.connect, proxy.connect_writer):
            with connect() as connection:
                outcomes.append([run_statement(connection, sql) for sql in SESSION_SCRIPT])
        assert outcomes[1] == outcomes[0]
        assert proxy.fetch_metric("fenceline_proxy_moves_total") >= len(SESSION_SCRIPT) - 5


def test_position_does_not_decrease_on_lagging_replica(start_cluster, tmp_path):
    cluster = start_cluster("--log-delay=300ms")
    with Proxy(tmp_path, cluster.get_dsn("candidate-1")) as proxy, cluster.connect() as writer:
        writer.execute("CREATE TABLE events (id int)")
        wait_for_servers(proxy, 2)
        with freeze_server(cluster, "replica-1"):
            wait_until(lambda: proxy.fetch_metric("fenceline_proxy_servers") <= 1)
            reader = proxy.connect_reader()
        with reader:
            move_count = proxy.fetch_metric("fenceline_proxy_moves_total")
            wait_until(lambda: proxy.fetch_metric("fenceline_proxy_servers") == 2)
            writer.execute("INSERT INTO events VALUES (1)")
            wait_until(lambda: reader.execute("SELECT count(*) FROM events").fetchone() == (1,))
            with freeze_server(cluster, "candidate-1"):
                assert reader.execute("SELECT count(*) FROM events").fetchone() == (1,)
            assert proxy.fetch_metric("fenceline_proxy_moves_total") > move_count


def test_switchover_and_restarts_fail_no_statement(start_cluster, tmp_path):
    """The servers require TLS, so they also offer channel binding."""
    certificate, key = tmp_path / "server.crt", tmp_path / "server.key"
    create_certificate("127.0.0.1", certificate, key)
    cluster = start_cluster(f"--tls-certificate={certificate}", f"--tls-key={key}", standbys=1)
    is_done = threading.Event()
    counts = [0, 0, 0]

    def write_rows(index, autocommit):
        with proxy.connect_writer(autocommit=autocommit) as writer:
            while not is_done.is_set():
                writer.execute("INSERT INTO events (writer) VALUES (%s)", [index])
                writer.commit()
                counts[index] += 1

    def read_rows():
        with proxy.connect_reader(autocommit=False) as reader:
            previous_count = 0
            while not is_done.wait(0.005):
                (count,) = reader.execute("SELECT count(*) FROM events").fetchone()
                reader.commit()
                assert count >= previous_count
                previous_count = count
                counts[2] += 1

    def wait_for_progress():
        targets = [count + 8 for count in counts]
        wait_until(
            lambda: (
                any(future.done() for future in futures)
                or all(count >= target for count, target in zip(counts, targets, strict=True))
            )
        )

    with (
        Proxy(tmp_path, cluster.get_dsn("replica-1")) as proxy,
        proxy.connect_writer() as idle,
        ThreadPoolExecutor() as executor,
    ):
        idle.execute("CREATE TABLE events (id serial, writer int)")
        idle.execute("INSERT INTO events (writer) VALUES (-1)")
        state_query = "SELECT fenceline_commit_lsn(), lastval(), currval('events_id_seq')"
        state = idle.execute(state_query).fetchone()
        cluster.connect_after(idle).close()
        cluster.connect_after(idle, "candidate-2").close()
        wait_for_servers(proxy, 3)
        futures = [executor.submit(write_rows, index, index == 0) for index in range(2)]
        futures.append(executor.submit(read_rows))
        try:
            wait_for_progress()
            cluster.send_signal("replica-1")
            wait_for_progress()
            cluster.send_signal("candidate-1", signal.SIGTERM)
            wait_until(lambda: cluster.wait_for_primary() == "candidate-2")
            wait_for_progress()
        finally:
            is_done.set()
        for future in futures:
            future.result()
        assert idle.execute(state_query).fetchone() == state
        sql = "SELECT count(*) FROM events WHERE writer >= 0 GROUP BY writer ORDER BY writer"
        assert idle.execute(sql).fetchall() == [(counts[0],), (counts[1],)]
        with (
            pytest.raises(psycopg.OperationalError, match="binary COPY cannot follow"),
            idle.cursor().copy("COPY events FROM STDIN (FORMAT binary)"),
        ):
            pass


def test_takeover_gives_unknown_outcome_only_to_write_in_progress(start_cluster, tmp_path):
    cluster = start_cluster(replicas=0, standbys=1)
    with (
        Proxy(tmp_path, cluster.get_dsn("candidate-1")) as proxy,
        proxy.connect_writer() as idle,
        proxy.connect_writer() as committing,
        proxy.connect_writer() as in_transaction,
        ThreadPoolExecutor() as executor,
    ):
        idle.execute("CREATE TABLE events (id int)")
        wait_for_servers(proxy, 2)
        in_transaction.execute("BEGIN; LOCK TABLE events; INSERT INTO events VALUES (1)")
        result = executor.submit(committing.execute, "INSERT INTO events VALUES (2)")
        sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        with cluster.connect() as observer:
            wait_until(lambda: observer.execute(sql).fetchone()[0])
        with freeze_server(cluster, "candidate-1"):
            wait_until(lambda: proxy.fetch_metric("fenceline_proxy_has_primary") == 0)
            idle.execute("INSERT INTO events VALUES (3)")
            assert result.exception().sqlstate == "08007"
            with pytest.raises(psycopg.OperationalError):
                in_transaction.execute("COMMIT")
        assert idle.execute("SELECT id FROM events").fetchall() == [(3,)]
