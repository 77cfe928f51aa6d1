"""The sockets that a server accepts and opens."""

import contextlib
import os
import re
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


@pytest.mark.emulator
def test_https_listener_signs_no_closed_handshake(cluster, tmp_path):
    """Under overload, only the handshakes whose clients still wait may take a thread."""
    create_certificate("127.0.0.1", tmp_path / "server.pem", tmp_path / "server.key")
    arguments = [
        *(*get_store_arguments(cluster), "--store=s3://fenceline/https", "--role=candidate"),
        *(f"--tls-certificate={tmp_path}/server.pem", f"--tls-key={tmp_path}/server.key"),
        "--http-listen=0.0.0.0:0",
    ]
    context = ssl.create_default_context(cafile=tmp_path / "server.pem")
    hello = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="127.0.0.1").do_handshake()
    with Server(tmp_path, *arguments, FENCELINE_HTTP_PASSWORD="http-password", **KEYS) as server:
        port = wait_until(lambda: re.search(r"https://0.0.0.0:(\d+)", server.read_log()))[1]
        address = ("127.0.0.1", int(port))
        server.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, server.process.pid, os.WSTOPPED | os.WNOWAIT)
        with socket.create_connection(address) as connection:
            connection.sendall(hello.read())
            connection.shutdown(socket.SHUT_WR)
            server.process.send_signal(signal.SIGCONT)
            with contextlib.suppress(ConnectionResetError):
                assert connection.recv(1) == b""
        plain_connection = socket.create_connection(address)
        with context.wrap_socket(plain_connection, server_hostname="127.0.0.1") as connection:
            connection.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert connection.recv(64).startswith(b"HTTP/1.1 200")
