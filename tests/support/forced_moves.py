"""Makes a proxy move each session before every request, unless the session cannot move."""

import contextlib
import multiprocessing
import socket
import socketserver
import struct
import threading

from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.cluster import Cluster
from support.programs import choose_loopback_host
from support.proxy import Proxy

PORTS = (15001, 15002)
TLS_REQUEST = struct.pack(">II", 8, 80877103)
STOP_REFUSAL = b"y" + struct.pack(">I", 8) + b"stop"


def read_can_move(report):
    """Field 2 of a SessionReport follows the varint of field 1, which is omitted if it is 0."""
    if report.startswith(b"\x08"):
        report = report[next(index for index in range(1, 11) if report[index] < 0x80) + 1 :]
    return report.startswith(b"\x10\x01")


class RefusingHandler(socketserver.BaseRequestHandler):
    """Passes one connection to the server, and refuses its first request that can move later."""

    def handle(self):
        self.refuses_request = False
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as upstream:
            upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self.request.recv(8, socket.MSG_PEEK) == TLS_REQUEST:
                self.request.recv(8)
                self.request.sendall(b"N")
            replies = threading.Thread(target=self.pass_replies, args=[upstream], daemon=True)
            replies.start()
            with contextlib.suppress(OSError):
                while data := self.request.recv(1 << 16):
                    if self.refuses_request:
                        self.request.sendall(STOP_REFUSAL)
                        break
                    upstream.sendall(data)
            with contextlib.suppress(OSError):
                upstream.shutdown(socket.SHUT_RDWR)
            replies.join()

    def pass_replies(self, upstream):
        report_count = 0
        with contextlib.suppress(OSError), upstream.makefile("rb") as stream:
            while len(header := stream.read(5)) == 5:
                body = stream.read(struct.unpack(">I", header[1:])[0] - 4)
                if header.startswith(b"x"):
                    report_count += 1
                    self.refuses_request = report_count > 1 and read_can_move(body)
                self.request.sendall(header + body)
        with contextlib.suppress(OSError):
            self.request.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_with_forced_moves(directory):
    """Yields a cluster of one server, and a proxy that reaches it under two addresses."""
    host = choose_loopback_host()
    addresses = [f"{host}:{port}" for port in PORTS]
    with contextlib.ExitStack() as stack:
        cluster = Cluster(directory / "cluster", f"--sql-address={addresses[0]}", replicas=0)
        dsn = stack.enter_context(cluster).dsns["candidate-1"]
        options = conninfo_to_dict(dsn)
        for port in PORTS:
            listener = socketserver.ThreadingTCPServer((host, port), RefusingHandler)
            listener.target = (options["host"], options["port"])
            listener.daemon_threads = True
            stack.enter_context(listener)
            # Some calls of psycopg hold the interpreter's lock, which a thread would need.
            process = multiprocessing.get_context("fork").Process(target=listener.serve_forever)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        proxy_dsn = make_conninfo(dsn, host=host, port=PORTS[0])
        yield cluster, stack.enter_context(Proxy(directory, proxy_dsn, f"--server={addresses[1]}"))
