"""Runs PostgreSQL, the reference for differential tests."""

import os
import shutil
import signal
import subprocess
import tempfile

import psycopg
from support.programs import REFERENCE_BIN_DIRECTORY, choose_loopback_host
from support.waiting import wait_until

# For each process, because some statements ignore cancellation while they allocate.
ADDRESS_SPACE_LIMIT = 8 << 30


def make_command(program):
    """PostgreSQL refuses to run as root. Under another user ID in a user namespace, it can still
    read a checkout that only root may read."""
    prefix = ["unshare", "--user", "--map-user=65534"] if os.geteuid() == 0 else []
    return ["prlimit", f"--as={ADDRESS_SPACE_LIMIT}", *prefix, REFERENCE_BIN_DIRECTORY / program]


class Postgres:
    """A server with the C collation and the UTC time zone. A context manager."""

    def __init__(self, *settings):
        self.directory = tempfile.mkdtemp(prefix="fenceline-postgres-")
        subprocess.run(
            [*make_command("initdb"), "-D", self.directory, "-U", "postgres", "-A", "trust"]
            + ["--locale=C", "--encoding=UTF8", "--no-sync"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        host = choose_loopback_host()
        settings = [
            f"listen_addresses={host}",
            "unix_socket_directories=",
            "timezone=UTC",
            *settings,
        ]
        self.process = subprocess.Popen(
            [*make_command("postgres"), "-D", self.directory, "-p", "15432"]
            + [f"--{setting}" for setting in settings],
            stderr=subprocess.DEVNULL,
        )
        self.dsn = f"host={host} port=15432 user=postgres dbname=postgres"
        wait_until(lambda: psycopg.pq.PGconn.ping(self.dsn.encode()) == psycopg.pq.Ping.OK)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()
        shutil.rmtree(self.directory)

    def connect(self, **options):
        return psycopg.connect(self.dsn, **{"autocommit": True, **options})
