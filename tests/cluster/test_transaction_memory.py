"""The key locks and the row versions of an open transaction stay within the budget."""

import uuid

import pytest
from support.cluster import Cluster
from support.compared_sessions import LONG_LEASE_OPTIONS
from support.server import fetch_metrics
from support.statements import expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.uninstrumented("locks 100,000 rows")

BUDGET = 64 << 20
ROW_COUNT = 100_000
BATCH_SIZE = 1000
MIN_LOCK_SIZE = 350
SELECT = "SELECT id FROM invoices WHERE id BETWEEN {} AND {}"
INSERT = "INSERT INTO lines SELECT g, g FROM generate_series({}, {}) g"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = (*LONG_LEASE_OPTIONS, f"--query-memory={BUDGET >> 20}MiB")
    with Cluster(tmp_path_factory.mktemp("cluster"), *options, replicas=0) as running:
        with running.connect() as connection:
            connection.execute(
                f"""CREATE TABLE invoices (id bigint PRIMARY KEY);
                INSERT INTO invoices SELECT generate_series(1, {ROW_COUNT});
                CREATE TABLE lines (id bigint PRIMARY KEY, invoice bigint REFERENCES invoices)"""
            )
        yield running


@pytest.fixture
def writer(cluster):
    with cluster.connect(autocommit=False) as connection:
        yield connection
        connection.rollback()
    wait_until(lambda: read_reserved_size(cluster) < 1 << 20)


def read_reserved_size(cluster):
    return fetch_metrics(cluster.http_urls["candidate-1"]).get("fenceline_query_memory_bytes", 0)


def run_batches(connection, statement, row_count):
    for first in range(1, row_count, BATCH_SIZE):
        connection.execute(statement.format(first, first + BATCH_SIZE - 1))


def lock_row(cluster, row_id):
    with cluster.connect() as other:
        other.execute(f"{SELECT.format(row_id, row_id)} FOR UPDATE NOWAIT")


@pytest.mark.parametrize(
    "statement",
    [INSERT, f"{SELECT} FOR UPDATE", f"{SELECT} FOR SHARE"],
    ids=["fk", "update", "share"],
)
def test_key_locks_count_and_then_escalate(cluster, writer, statement):
    run_batches(writer, statement, 10_000)
    assert read_reserved_size(cluster) > 10_000 * MIN_LOCK_SIZE
    lock_row(cluster, ROW_COUNT)
    writer.rollback()
    run_batches(writer, statement, ROW_COUNT - BATCH_SIZE)
    assert read_reserved_size(cluster) < BUDGET / 2
    for row_id in (1, ROW_COUNT - BATCH_SIZE, ROW_COUNT):
        with expect_error("55P03"):
            lock_row(cluster, row_id)


def test_rollback_to_a_savepoint_releases_the_memory_of_locks(cluster, writer):
    writer.execute(f"{SELECT.format(1, 1)} FOR UPDATE; SAVEPOINT initial")
    for _ in range(3):
        run_batches(writer, f"{SELECT} FOR UPDATE", 30_000)
        lock_row(cluster, ROW_COUNT)
        writer.execute("ROLLBACK TO initial")
    wait_until(lambda: read_reserved_size(cluster) < 1 << 20)


def test_skip_locked_is_refused_beyond_the_budget(writer):
    with expect_error("53200"):
        run_batches(writer, f"{SELECT} FOR UPDATE SKIP LOCKED", ROW_COUNT)


@pytest.mark.parametrize("is_released", [False, True])
def test_row_versions_of_savepoints_count_and_then_escalate(cluster, writer, is_released):
    table, row_size = f"documents_{uuid.uuid4().hex}", 500_000
    writer.execute(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, revision int, body text);
        INSERT INTO {table} VALUES (0, 0, repeat('a', {row_size})), (1, 0, '')"""
    )
    writer.commit()

    def update_row(update_count):
        for _ in range(update_count):
            writer.execute(f"SAVEPOINT s; UPDATE {table} SET revision = revision + 1 WHERE id = 0")
            if is_released:
                writer.execute("RELEASE s")

    update_row(10)
    if not is_released:
        assert read_reserved_size(cluster) > 9 * row_size
    update_row(30)
    with cluster.connect() as other:
        skipped = f"SELECT id FROM {table} WHERE id = 1 FOR UPDATE SKIP LOCKED"
        assert len(other.execute(skipped).fetchall()) == int(is_released)
    if not is_released:
        writer.execute("ROLLBACK TO s")
    writer.commit()
    revisions = writer.execute(f"SELECT revision FROM {table} ORDER BY id").fetchall()
    assert revisions == [(40 if is_released else 39,), (0,)]
