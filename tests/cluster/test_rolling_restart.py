"""A restart of each server in turn costs clients nothing but a retry."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.waiting import wait_until

RETRYABLE_SQLSTATES = {"40001", "25006", "57P01", "57P03"}


class RetryingClient:
    """Reconnects and repeats a statement after a retryable error or a closed connection."""

    def __init__(self, dsn):
        self.dsn = dsn
        self.connection = None
        self.statement_count = 0

    def try_statement(self, statement):
        try:
            self.connection = self.connection or psycopg.connect(self.dsn, autocommit=True)
            return self.connection.execute(statement)
        except psycopg.Error as error:
            is_disconnect = error.sqlstate is None and isinstance(error, psycopg.OperationalError)
            if not is_disconnect and error.sqlstate not in RETRYABLE_SQLSTATES:
                raise
            self.close()
            return None

    def run_statement(self, statement):
        cursor = wait_until(lambda: self.try_statement(statement), timeout_s=120)
        self.statement_count += 1
        return cursor

    def close(self):
        if self.connection is not None:
            self.connection.close()
        self.connection = None


def format_replica_dsn(cluster, *names):
    servers = [conninfo_to_dict(cluster.dsns[name]) for name in names]
    addresses = {key: ",".join(server[key] for server in servers) for key in ("host", "port")}
    return make_conninfo(cluster.dsns[names[0]], **addresses)


@pytest.mark.uninstrumented(reason="replicas must keep up, and a takeover must happen in real time")
def test_restarts_every_server_under_load(start_cluster):
    # A long lease, so that the primary changes only by stepping down, even on a loaded machine.
    cluster = start_cluster("--lease-period=20s", replicas=2, standbys=1)
    with cluster.connect() as client:
        client.execute("CREATE TABLE events (writer integer, id integer, PRIMARY KEY (writer, id))")
    writers = [RetryingClient(cluster.primary_dsn) for _ in range(3)]
    readers = [
        RetryingClient(format_replica_dsn(cluster, *names))
        for names in (("replica-1", "replica-2"), ("replica-2", "replica-1"))
    ]
    is_finished = threading.Event()

    def write_rows(index):
        # Not idempotent: repeating a commit whose acknowledgement was lost violates the key.
        while not is_finished.is_set():
            row = (index, writers[index].statement_count + 1)
            writers[index].run_statement(f"INSERT INTO events VALUES {row}")

    def read_rows(reader):
        query = "SELECT count(*), coalesce(max(id), 0) FROM events WHERE writer = 0"
        while not is_finished.is_set():
            acknowledged_count = writers[0].statement_count
            cursor = reader.run_statement(f"SET fenceline.read_consistency = 'latest'; {query}")
            cursor.nextset()
            row_count, last_id = cursor.fetchone()
            assert row_count == last_id >= acknowledged_count

    def wait_for_progress(tasks):
        for client, task in zip(writers + readers, tasks, strict=True):
            count = client.statement_count + 3
            wait_until(lambda c=client, t=task, n=count: c.statement_count >= n or t.done())
            assert not task.done(), task.result()

    def is_stopped(name):
        return not next(n["pid"] for n in cluster.get_status()["nodes"] if n["name"] == name)

    with ThreadPoolExecutor(len(writers + readers)) as pool:
        tasks = [pool.submit(write_rows, index) for index in range(len(writers))]
        tasks += [pool.submit(read_rows, reader) for reader in readers]
        try:
            wait_for_progress(tasks)
            for name in ("replica-1", "replica-2", "candidate-1", "candidate-2"):
                cluster.send_signal(name, signal.SIGTERM)
                wait_until(lambda name=name: is_stopped(name))
                wait_for_progress(tasks)
                cluster.start_node(name)
        finally:
            is_finished.set()
    for client, task in zip(writers + readers, tasks, strict=True):
        task.result()
        client.close()
    with cluster.connect() as client:
        counts = client.execute("SELECT count(*) FROM events GROUP BY writer ORDER BY writer")
        assert counts.fetchall() == [(writer.statement_count,) for writer in writers]


def test_finishes_open_transaction_and_refuses_new_ones_while_stopping(start_cluster):
    cluster = start_cluster("--lease-period=20s", replicas=0)
    with cluster.connect() as busy, cluster.connect() as idle:
        busy.execute("BEGIN")
        cluster.send_signal("candidate-1", signal.SIGTERM)
        with pytest.raises(psycopg.OperationalError, match="did not run the statement"):
            wait_until(lambda: not idle.execute("SELECT 1"))
        assert busy.execute("COMMIT").statusmessage == "COMMIT"
