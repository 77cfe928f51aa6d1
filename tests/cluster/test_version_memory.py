"""The committed versions that transactions keep count towards the budget, once for all of them."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import Cluster
from support.compared_sessions import LONG_LEASE_OPTIONS
from support.server import fetch_metrics
from support.statements import expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.uninstrumented("creates 64 MiB of bounds")

TABLE_COUNT = 16
VERSION_SIZE = 4_000_000
# Holds over 32 MB from its advisory lock on, until it is cancelled.
LARGE_QUERY = """WITH r AS MATERIALIZED (
        SELECT g, lpad(g::text, 1000) AS text FROM generate_series(1, 32000) g)
    SELECT count(CASE WHEN g = 1 THEN pg_sleep(600 * pg_try_advisory_lock(g)::int)::text END)
    FROM r WHERE length(text) > (SELECT min(length(text)) - 1 FROM r)"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = (*LONG_LEASE_OPTIONS, "--query-memory=64MiB")
    values = ", ".join(f"repeat('a', 8000) || {index}" for index in range(VERSION_SIZE // 8000))
    with Cluster(tmp_path_factory.mktemp("cluster"), *options, replicas=0) as running:
        with running.connect() as connection:
            for index in range(TABLE_COUNT):
                connection.execute(
                    f"""CREATE TABLE t{index} (code text) PARTITION BY LIST (code);
                    ALTER TABLE t{index} ADD PARTITION codes FOR VALUES IN ('b', {values})"""
                )
        yield running


@pytest.fixture
def begin_transaction(cluster):
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(cluster.connect(autocommit=False)))
    wait_until(lambda: read_metric(cluster, "bytes") < 1 << 20)


def read_metric(cluster, suffix):
    metrics = fetch_metrics(cluster.http_urls["candidate-1"])
    return metrics.get(f"fenceline_query_memory_{suffix}", 0)


def test_versions_of_different_transactions_add_up(begin_transaction):
    with expect_error("53200"):
        for index in range(TABLE_COUNT):
            begin_transaction().execute(f"INSERT INTO t{index} VALUES ('b')")
    assert index > 8


@pytest.mark.parametrize("options", ["", "WITH HOLD"])
@pytest.mark.parametrize("has_written", [False, True])
def test_versions_of_open_cursors_add_up(begin_transaction, options, has_written):
    def open_cursor(name, indexes):
        tables = " UNION ALL ".join(f"TABLE t{index}" for index in indexes)
        connection.execute(
            f"""DECLARE {name} CURSOR {options} FOR
            SELECT n::text FROM generate_series(1, 1000000) n UNION ALL {tables}"""
        )
        connection.execute(f"FETCH {name}")

    connection = begin_transaction()
    if has_written:
        connection.execute("CREATE TABLE written (id int)")
    open_cursor("initial", range(7))
    open_cursor("same", range(7))
    connection.execute("CLOSE ALL")
    open_cursor("other", range(7, 14))
    with expect_error("53200"):
        open_cursor("initial", range(7))


def test_shared_version_counts_once_until_its_last_transaction_ends(cluster, begin_transaction):
    writers = [begin_transaction() for _ in range(30)]
    for writer in writers:
        writer.execute("INSERT INTO t0 VALUES ('b')")
    for writer in writers:
        wait_until(lambda: VERSION_SIZE < read_metric(cluster, "bytes") < 2 * VERSION_SIZE)
        writer.rollback()


def test_savepoints_count_the_versions_that_they_keep(cluster, begin_transaction):
    reader = begin_transaction()
    reader.execute("INSERT INTO t1 VALUES ('b')")
    with cluster.connect() as writer, expect_error("53200"):
        for index in range(20):
            reader.execute(f"SAVEPOINT s{index}")
            writer.execute("INSERT INTO t1 VALUES ('b')")
            reader.execute("SELECT count(*) FROM t1")


def test_transaction_waits_for_the_memory_of_a_running_statement(cluster, begin_transaction):
    reader, writer = begin_transaction(), begin_transaction()
    reader.pgconn.send_query(LARGE_QUERY.encode())
    # While the query still grows, it would be the one that is refused.
    with cluster.connect() as monitor:
        wait_until(lambda: monitor.execute("SELECT 1 FROM pg_locks WHERE objid = 1").fetchone())
    sql = "; ".join(f"INSERT INTO t{index} VALUES ('b')" for index in range(2, 10))
    with ThreadPoolExecutor() as executor:
        insertion = executor.submit(writer.execute, sql)
        wait_until(lambda: insertion.done() or read_metric(cluster, "waiting") == 1)
        has_waited = not insertion.done()
        reader.cancel()
    insertion.result()
    assert has_waited


def test_statement_with_too_many_tables_changes_nothing(begin_transaction):
    names = [f"t{index}" for index in range(TABLE_COUNT)]
    connection = begin_transaction()
    with expect_error("53200"):
        connection.execute(f"DROP TABLE {', '.join(names)}")
    for part in (names[:8], names[8:]):
        connection.rollback()
        connection.execute(f"DROP TABLE {', '.join(part)}")
