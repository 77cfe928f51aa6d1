"""Runs the recorded workload on a running test cluster, and checks the history.

Run it as `PYTHONPATH=tests python -m faults.check_cluster`. The caller injects the faults, ends
them within --duration, and keeps every running server reachable from this process.
"""

import argparse
import contextlib
import http.client
import pickle
import time
from pathlib import Path

import psycopg
from faults.workload import Workload, count_replica_writes
from psycopg.conninfo import conninfo_to_dict
from support.store_admin import StoreAdmin

# A machine that loses power closes no connection, so a waiting client has to probe it.
KEEPALIVE_OPTIONS = {"keepalives_idle": 1, "keepalives_interval": 1, "keepalives_count": 60}


class ExternalCluster:
    """Servers that this process neither starts nor stops. Each is named by its host and port."""

    def __init__(self, primary_dsn, server_dsns, store_admin_url):
        self.primary_dsn = primary_dsn
        self.dsns = {"{host}:{port}".format(**conninfo_to_dict(dsn)): dsn for dsn in server_dsns}
        self.store = StoreAdmin(store_admin_url)

    def connect(self, name=None, **options):
        """Connects in autocommit mode to the server `name`, or to the primary."""
        if name is None:
            options["target_session_attrs"] = "read-write"
        dsn = self.dsns[name] if name else self.primary_dsn
        return psycopg.connect(dsn, autocommit=True, **KEEPALIVE_OPTIONS, **options)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--primary-dsn", required=True, help="lists every candidate")
    parser.add_argument(
        "--server-dsn", required=True, action="append", help="with host and port; one per server"
    )
    parser.add_argument("--store-admin-url", required=True, help="the emulator's admin API")
    parser.add_argument("--duration", type=float, default=300, help="in seconds")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--history-file", type=Path, help="receives the pickled history")
    return parser.parse_args()


def sample_replica_writes(workload, duration):
    """A restart of the emulator resets its counters, so one reading at the end is not enough."""
    history, deadline = workload.history, time.monotonic() + duration
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            write_count = count_replica_writes(workload.cluster.store)
            history.replica_write_count = max(history.replica_write_count, write_count)
        time.sleep(0.2)


def check_cluster(arguments):
    cluster = ExternalCluster(
        arguments.primary_dsn, arguments.server_dsn, arguments.store_admin_url
    )
    workload = Workload(cluster, arguments.seed)
    workload.start_extended()
    print("the workload is running", flush=True)
    sample_replica_writes(workload, arguments.duration)
    try:
        workload.wait_for_changes()
        workload.check_history()
    finally:
        if arguments.history_file:
            arguments.history_file.write_bytes(pickle.dumps(workload.history))
    print("checked:", *(f"{name}={count}" for name, count in workload.count_operations().items()))


if __name__ == "__main__":
    check_cluster(parse_arguments())
