"""The memory, the transfers and the handshakes of TLS connections."""

import contextlib
import hashlib
import os
import re
import signal
import socket
import ssl
import struct
from pathlib import Path

import psycopg
import pytest
from support.certificates import create_certificate
from support.minio import KEYS
from support.server import Server, fetch_metrics, get_store_arguments

pytestmark = pytest.mark.emulator


@pytest.fixture
def server(cluster, tmp_path):
    create_certificate("127.0.0.1", tmp_path / "server.pem", tmp_path / "server.key")
    arguments = [
        *(*get_store_arguments(cluster), f"--store=s3://fenceline/{tmp_path.name}"),
        *(f"--tls-certificate={tmp_path}/server.pem", f"--tls-key={tmp_path}/server.key"),
        *("--role=candidate", "--lease-period=20s"),
    ]
    with Server(tmp_path, *arguments, **KEYS) as running:
        running.wait_until_ready()
        yield running


def read_resident_kib(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1])


@pytest.mark.uninstrumented("measures the resident size")
def test_idle_connections_keep_no_record_buffers(server):
    connection_count = 800
    with contextlib.ExitStack() as stack:

        def add_connections(count):
            for _ in range(count):
                connection = stack.enter_context(psycopg.connect(server.dsn, autocommit=True))
                # Fills a record in each direction.
                connection.execute("SELECT %s::text", ["x" * 20_000])
            return read_resident_kib(server)

        initial_kib = add_connections(100)
        assert (add_connections(connection_count) - initial_kib) / connection_count < 64


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
def test_transfers_messages_of_any_number_of_records(server, version):
    with psycopg.connect(
        server.dsn, autocommit=True, ssl_max_protocol_version=version
    ) as connection:
        for size in (1, 5000, *range(16_300, 16_400, 7), 12 << 20):
            text = hashlib.shake_128().hexdigest(size)[:size]
            assert connection.execute("SELECT %s::text", [text]).fetchone() == (text,)


class TlsClient:
    """Sends the messages of a handshake one flight at a time."""

    def __init__(self, connection, version):
        self.connection = connection
        connection.sendall(struct.pack(">IHH", 8, 1234, 5679))  # SSLRequest
        assert connection.recv(1) == b"S"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.maximum_version = version
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.input, self.output)

    def create_flight(self):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                self.session.do_handshake()
            if self.output.pending:
                return self.output.read()
            assert self.input.write(self.connection.recv(1 << 16))


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.parametrize("is_signed", [False, True])
def test_drops_a_closed_handshake_only_before_its_signature(server, version, is_signed):
    with socket.create_connection((server.host, 15433)) as connection:
        client = TlsClient(connection, version)
        if is_signed:
            connection.sendall(client.create_flight())
        flight = client.create_flight()
        server.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, server.process.pid, os.WSTOPPED | os.WNOWAIT)
        connection.sendall(flight)
        connection.shutdown(socket.SHUT_WR)
        server.process.send_signal(signal.SIGCONT)
        reply = b""
        with contextlib.suppress(ConnectionResetError):
            reply = connection.recv(1)
    assert bool(reply) == is_signed
    metrics = fetch_metrics(server.http_url)
    assert metrics.get('fenceline_dropped_handshakes_total{reason="closed"}', 0) == int(
        not is_signed
    )
