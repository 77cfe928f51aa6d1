"""What happens on a client's connection while one of its statements runs."""

import contextlib
import ctypes
import fcntl
import os
import socket
import struct
import termios
import time
from select import select

import pytest
from support.certificates import create_certificate
from support.protocol_messages import SYNC, RawClient, make_query, make_run
from support.server import fetch_metrics
from support.waiting import wait_until

SO_ATTACH_FILTER = 26
# Of tcpi_data_segs_in in struct tcp_info.
DATA_SEGMENTS_IN_OFFSET = 152
LONG_SLEEP = "SELECT pg_sleep(600)"
ENDLESS_ROWS = "SELECT g FROM generate_series(1, 1e9::int) g"


def drop_incoming_packets(client_socket):
    """Makes the socket as silent as that of a machine without power."""
    # It would keep retransmitting data that is not yet acknowledged.
    wait_until(lambda: fcntl.ioctl(client_socket, termios.TIOCOUTQ, bytes(4)) == bytes(4))
    return_zero = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(return_zero))
    client_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


def count_statements(cluster):
    return fetch_metrics(cluster.http_urls["candidate-1"])["fenceline_statements_total"]


def open_locking_client(cluster, table, sql):
    """Returns a client that holds the lock of `table`, and for which `sql` has started."""
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE {table} (total int); INSERT INTO {table} VALUES (0)")
    connection.execute(f"BEGIN; UPDATE {table} SET total = 100")
    client = RawClient(connection)
    statement_count = count_statements(cluster)
    client.send_messages([make_query(sql)])
    wait_until(lambda: count_statements(cluster) > statement_count)
    # PQfinish would send Terminate, which a killed client does not.
    with socket.socket() as placeholder:
        os.dup2(placeholder.fileno(), connection.fileno())
    connection.close()
    return client


def assert_rolled_back(cluster, table, timeout_s=20):
    with cluster.connect() as connection:
        connection.execute(f"SET lock_timeout = '{timeout_s}s'")
        update = f"UPDATE {table} SET total = total + 1 RETURNING total"
        assert connection.execute(update).fetchall() == [(1,)]


def test_closed_client_loses_its_locks_and_its_pending_requests(cluster):
    client = open_locking_client(cluster, "closed", f"SAVEPOINT s; {LONG_SLEEP}")
    client.send_messages([make_query("ROLLBACK TO s"), make_query("COMMIT")])
    client.close()
    assert_rolled_back(cluster, "closed")


def test_closed_client_loses_its_locks_behind_a_full_receive_window(cluster):
    client = open_locking_client(cluster, "backlogged", LONG_SLEEP)
    client.socket.settimeout(0.2)
    with pytest.raises(TimeoutError):
        client.send_messages([make_query(f"SELECT '{'x' * 1000}'")] * 100_000)
    client.close()
    assert_rolled_back(cluster, "backlogged")


def test_stalled_copy_sends_only_notices_and_detects_a_closed_client(cluster):
    """Go's lib/pq ends the connection at a ParameterStatus during COPY FROM."""
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE slow (memo text CHECK (pg_sleep(length(memo))::text IS NOT NULL))"
        )
    client = open_locking_client(cluster, "copying", "COPY slow FROM STDIN")
    with contextlib.closing(client):
        assert client.read_reply()[0] == b"G"
        client.socket.settimeout(0.2)
        with pytest.raises(TimeoutError):
            while True:
                client.send_messages([(b"d", b"x" * 1000 + b"\n")] * 1000)
        client.socket.settimeout(60)
        assert client.read_reply() == (b"N", b"00000")
    # Twice the documented time.
    assert_rolled_back(cluster, "copying", timeout_s=4)


def test_vanished_clients_lose_their_locks_but_a_client_that_does_not_read_keeps_them(cluster):
    statements = {"running": LONG_SLEEP, "idle": "SELECT 1", "sending": ENDLESS_ROWS}
    with contextlib.ExitStack() as stack:
        query = "SELECT repeat('x', 1000) FROM generate_series(1, 30000)"
        paused = open_locking_client(cluster, "paused", query)
        stack.callback(paused.close)
        for table, sql in statements.items():
            client = open_locking_client(cluster, table, sql)
            stack.callback(client.close)
            if table == "idle":
                client.read_until_ready()
            drop_incoming_packets(client.socket)
        for table in statements:
            assert_rolled_back(cluster, table)
        assert paused.read_until_ready()[-2:] == [(b"C", b"SELECT 30000\0"), (b"Z", b"T")]


@pytest.mark.parametrize("server", ["postgres", "cluster"])
def test_sync_flushes_before_the_next_statement_completes(request, server):
    with request.getfixturevalue(server).connect() as connection:
        connection.execute("CREATE TABLE flushed (id int)")
        with contextlib.closing(RawClient(connection)) as client:
            client.socket.settimeout(20)
            insertion = make_run("INSERT INTO flushed VALUES (1)")
            client.send_messages(
                [*insertion, SYNC, make_query("SELECT 1"), *make_run(LONG_SLEEP), SYNC]
            )
            assert client.read_until_ready()[-2] == (b"C", b"INSERT 0 1\0")
            assert client.read_until_ready()[-2] == (b"C", b"SELECT 1\0")
            wait_until(lambda: connection.cancel() or select([client.socket], [], [], 0.1)[0])
            assert client.read_until_ready()[-2] == (b"E", b"57014")


def test_pipeline_keeps_the_order_of_its_replies_over_tls(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    create_certificate("127.0.0.1", certificate, key)
    cluster = start_cluster(f"--tls-certificate={certificate}", f"--tls-key={key}", replicas=0)
    sizes = [index * 7919 % 90_000 for index in range(150)]
    with cluster.connect(sslmode="require") as connection:
        libpq = connection.pgconn
        libpq.enter_pipeline_mode()
        for size in sizes:
            libpq.send_query_params(f"SELECT repeat('x', {size}), pg_sleep(0.002)".encode(), None)
            libpq.pipeline_sync()
        wait_until(lambda: libpq.flush() == 0)
        for size in sizes:
            rows, _, _ = (libpq.get_result() for _ in range(3))
            assert rows.get_value(0, 0) == b"x" * size
        libpq.exit_pipeline_mode()


def count_received_packets(client_socket):
    info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    return struct.unpack_from("I", info, DATA_SEGMENTS_IN_OFFSET)[0]


def test_fast_pipeline_shares_packets_among_its_replies(cluster):
    """The server writes at most once in each millisecond, and when it has no further request."""
    batch_count = 20
    # The server receives a batch with one read, since it is smaller than the 4 KiB input buffer.
    batch = [make_query("SELECT fenceline_replay_lsn()")] * 100
    with cluster.connect() as connection, contextlib.closing(RawClient(connection)) as client:
        connection.execute("SELECT 1")
        initial_packet_count = count_received_packets(client.socket)
        start_time = time.monotonic()
        for _ in range(batch_count):
            client.send_messages(batch)
            for _ in batch:
                assert client.read_until_ready()[-2] == (b"C", b"SELECT 1\0")
        packet_count = count_received_packets(client.socket) - initial_packet_count
        elapsed_ms = (time.monotonic() - start_time) * 1000
    assert batch_count <= packet_count <= batch_count + elapsed_ms
