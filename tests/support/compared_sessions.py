"""Runs one test of several sessions on Fenceline and on PostgreSQL."""

import concurrent.futures
import contextlib

import psycopg
from support.cluster import Cluster
from support.postgres import Postgres
from support.waiting import wait_until

SYSTEMS = ["fenceline", "postgres"]
PASSWORD = "session-test"
# A stalled primary must not lose its lease, and its advisory locks with it.
LONG_LEASE_OPTIONS = ("--lease-period=60s", "--max-staleness=0")


@contextlib.contextmanager
def start_system(name, directory):
    """Yields a server with the users alice and bob, and the table `totals` with one row."""
    if name == "postgres":
        system = Postgres("fsync=off", "shared_preload_libraries=pg_stat_statements")
    else:
        system = Cluster(directory, *LONG_LEASE_OPTIONS, replicas=0)
    with system:
        with system.connect() as connection:
            if name == "postgres":
                connection.execute("CREATE EXTENSION pg_stat_statements")
            connection.execute(
                f"""CREATE USER alice PASSWORD '{PASSWORD}'; CREATE USER bob PASSWORD '{PASSWORD}';
                CREATE TABLE totals (id int PRIMARY KEY, total int);
                INSERT INTO totals VALUES (1, 0); GRANT ALL ON totals TO PUBLIC"""
            )
        yield system


def fetch_value(connection, sql, *parameters):
    return connection.execute(sql, parameters or None).fetchone()[0]


def read_fatal_error(connection):
    """Waits until the server closes an idle `connection`. Returns the SQLSTATEs that it sent."""
    sqlstates = []
    connection.add_notice_handler(lambda notice: sqlstates.append(notice.sqlstate))

    def is_closed():
        try:
            connection.pgconn.consume_input()
        except psycopg.OperationalError:
            return True
        finally:
            # Parses the input.
            connection.pgconn.is_busy()
        return False

    wait_until(is_closed)
    return sqlstates


class Sessions:
    """The connections of one test. `monitor` is that of a superuser. A context manager."""

    def __init__(self, system):
        self.system = system
        self.monitor = system.connect()
        self.connections = {}
        self.executor = concurrent.futures.ThreadPoolExecutor(max_workers=4)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for process_id in self.connections:
            self.monitor.execute("SELECT pg_terminate_backend(%s, 60000)", [process_id])
        self.executor.shutdown()
        for connection in [self.monitor, *self.connections.values()]:
            connection.close()

    def connect(self, user=None, **options):
        """The result has the attribute `pid`, which stays readable after the session ends."""
        login = {"user": user, "password": PASSWORD} if user else {}
        connection = self.system.connect(**login, **options)
        connection.pid = connection.info.backend_pid
        self.connections[connection.pid] = connection
        return connection

    def read_activity(self, connection, columns, observer=None):
        sql = f"SELECT {columns} FROM pg_stat_activity WHERE pid = {connection.pid}"
        return (observer or self.monitor).execute(sql).fetchone()

    def start_blocked_statement(self, connection, sql, *parameters):
        """Returns the future of `sql` once that waits for a lock."""
        future = self.executor.submit(connection.execute, sql, parameters or None)
        wait_until(lambda: self.read_activity(connection, "wait_event_type") == ("Lock",))
        return future
