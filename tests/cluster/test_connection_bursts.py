"""Connections that arrive faster than a server accepts them."""

import contextlib
import os
import signal
import socket
from pathlib import Path

from psycopg.conninfo import conninfo_to_dict


def test_kernel_queues_a_burst_of_connections(cluster):
    """Beyond the backlog, the kernel drops a SYN, which the client repeats only after 1 s."""
    connection_count = min(500, int(Path("/proc/sys/net/core/somaxconn").read_text()))
    parameters = conninfo_to_dict(cluster.get_dsn("replica-1"))
    process_id = cluster.get_process_id("replica-1")
    with contextlib.ExitStack() as stack:
        os.kill(process_id, signal.SIGSTOP)
        stack.callback(os.kill, process_id, signal.SIGCONT)
        for _ in range(connection_count):
            address = parameters["host"], parameters["port"]
            stack.enter_context(socket.create_connection(address, timeout=10))
    with cluster.connect("replica-1") as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)
