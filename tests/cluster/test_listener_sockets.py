"""The sockets that a server accepts and opens."""

import contextlib
import os
import re
import select
import signal
import socket
import ssl
from pathlib import Path

import pytest
from support.certificates import create_certificate
from support.minio import KEYS
from support.server import Server, get_store_arguments
from support.waiting import wait_until


@pytest.mark.parametrize("name", ["candidate-1", "replica-1"])
def test_no_child_process_can_inherit_a_connection(cluster, name):
    process_directory = Path(f"/proc/{cluster.get_process_id(name)}")
    with cluster.connect(name):
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        established = {f"socket:[{row[9]}]" for row in rows if row[3] == "01"}
        flags = []
        for link in (process_directory / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(link) in established:
                    information = (process_directory / "fdinfo" / link.name).read_text()
                    flags.append(int(re.search(r"flags:\s+(\d+)", information)[1], 8))
    assert len(flags) >= 2 and all(value & os.O_CLOEXEC for value in flags)


@pytest.fixture
def https_server(cluster, tmp_path):
    """Yields a server with one handshake thread, its HTTPS address, and a client's context."""
    create_certificate("127.0.0.1", tmp_path / "server.pem", tmp_path / "server.key")
    arguments = [
        *(*get_store_arguments(cluster), "--store=s3://fenceline/https", "--role=candidate"),
        *(f"--tls-certificate={tmp_path}/server.pem", f"--tls-key={tmp_path}/server.key"),
        *("--http-listen=0.0.0.0:0", "--io-threads=1"),
    ]
    context = ssl.create_default_context(cafile=tmp_path / "server.pem")
    with Server(tmp_path, *arguments, FENCELINE_HTTP_PASSWORD="http-password", **KEYS) as server:
        port = wait_until(lambda: re.search(r"https://0.0.0.0:(\d+)", server.read_log()))[1]
        yield server, ("127.0.0.1", int(port)), context


def make_client_hello(context):
    hello = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="127.0.0.1").do_handshake()
    return hello.read()


def pause_server(server):
    server.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, server.process.pid, os.WSTOPPED | os.WNOWAIT)


@pytest.mark.emulator
def test_https_listener_signs_no_closed_handshake(https_server):
    """Under overload, only the handshakes whose clients still wait may take a thread."""
    server, address, context = https_server
    pause_server(server)
    with socket.create_connection(address) as connection:
        connection.sendall(make_client_hello(context))
        connection.shutdown(socket.SHUT_WR)
        server.process.send_signal(signal.SIGCONT)
        with contextlib.suppress(ConnectionResetError):
            assert connection.recv(1) == b""
    plain_connection = socket.create_connection(address)
    with context.wrap_socket(plain_connection, server_hostname="127.0.0.1") as connection:
        connection.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert connection.recv(64).startswith(b"HTTP/1.1 200")


@pytest.mark.emulator
def test_health_check_precedes_newer_handshakes_of_another_address(https_server):
    server, address, context = https_server
    sources = ["127.0.0.2"] * 50 + ["127.0.0.1"] + ["127.0.0.2"] * 50
    pause_server(server)
    with contextlib.ExitStack() as stack, select.epoll() as poller:
        descriptors = []
        for source in sources:
            connection = socket.create_connection(address, source_address=(source, 0))
            stack.enter_context(connection).sendall(make_client_hello(context))
            poller.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
            descriptors.append(connection.fileno())
        server.process.send_signal(signal.SIGCONT)
        # The kernel reports the events in the order of the server's answers.
        answered_indexes = []
        while len(answered_indexes) < len(sources):
            answered_indexes += [descriptors.index(descriptor) for descriptor, _ in poller.poll()]
    check_index = sources.index("127.0.0.1")
    earlier_answers = answered_indexes[: answered_indexes.index(check_index)]
    assert sum(index > check_index for index in earlier_answers) < 25, answered_indexes
