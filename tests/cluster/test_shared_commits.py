"""Writers of different rows and partitions run side by side, and share their commits."""

import contextlib
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.protocol_messages import RawClient, make_query
from support.server import fetch_metrics
from support.statements import copy_in, expect_error
from support.transaction_waits import start_blocked_statement
from support.waiting import wait_until

PARTITION_ROW_COUNT = 3000
SCHEMA = f"""DROP TABLE IF EXISTS t;
    CREATE TABLE t (month int, id int, v int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
    ALTER TABLE t ADD PARTITION a FOR VALUES IN (1), ADD PARTITION b FOR VALUES IN (2);
    CREATE INDEX ON t (v);
    INSERT INTO t SELECT m, i, 0
    FROM generate_series(1, 2) m, generate_series(1, {PARTITION_ROW_COUNT}) i"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--lease-period=60s", "--migration-interval=100ms")
    with Cluster(tmp_path_factory.mktemp("cluster"), *options, replicas=0) as running:
        yield running


@pytest.fixture
def executor():
    with ThreadPoolExecutor(16) as pool:
        yield pool


@pytest.fixture
def connect(cluster, executor):
    """Its connections close before `executor` joins the threads that may wait for their locks."""
    with contextlib.ExitStack() as stack:

        def open_connection():
            return stack.enter_context(contextlib.closing(cluster.connect()))

        open_connection().execute(SCHEMA)
        yield open_connection


def format_correction(row_id, amount=1, month=1):
    return f"UPDATE t SET v = v + {amount} WHERE id = {row_id} AND month = {month}"


def fetch_sums(connection):
    rows = connection.execute("SELECT sum(v) FROM t GROUP BY month ORDER BY month")
    return [total for (total,) in rows]


def test_large_write_blocks_only_its_partitions(cluster, connect, executor):
    job, other = connect(), connect()
    job.execute(f"BEGIN; {format_correction(9)}; UPDATE t SET v = v + 1 WHERE month = 1")
    other.execute(format_correction(1, month=2))
    copy_in(other, "COPY t FROM STDIN", "".join(f"2\t{-n}\t1\n" for n in range(5000)))
    correction = start_blocked_statement(cluster, executor, other, format_correction(1, 10))
    assert fetch_sums(job) == [PARTITION_ROW_COUNT + 1, 5001]
    job.execute("COMMIT")
    correction.result()
    assert fetch_sums(job) == [PARTITION_ROW_COUNT + 11, 5001]


@pytest.mark.parametrize(
    ("sql", "expected_sum"),
    [
        ("UPDATE t SET v = v * 10", 11),
        ("ALTER TABLE t ADD PARTITION c FOR VALUES IN (3); UPDATE t SET v = 10 WHERE v > 0", 11),
    ],
)
def test_waiting_job_precedes_later_corrections(cluster, connect, executor, sql, expected_sum):
    holder = connect()
    holder.execute(f"BEGIN; {format_correction(1)}")
    job = start_blocked_statement(cluster, executor, connect(), sql)
    later = start_blocked_statement(cluster, executor, connect(), format_correction(2))
    holder.execute("COMMIT")
    job.result(), later.result()
    assert fetch_sums(holder) == [expected_sum, 0]


def test_writers_with_key_locks_do_not_deadlock_in_large_writes(connect):
    writers = [connect(), connect()]
    for index, writer in enumerate(writers):
        writer.execute(f"BEGIN; {format_correction(index + 1)}")
    for index, writer in enumerate(writers):
        writer.execute(
            f"INSERT INTO t SELECT 1, {index} - 2 * n, 1 FROM generate_series(1, 3000) n"
        )
    for writer in writers:
        writer.execute("COMMIT")
    assert fetch_sums(writers[0]) == [6002, 0]


def test_unique_index_holds_for_writers_of_different_keys(cluster, connect, executor):
    first = connect()
    first.execute("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE)")
    first.execute("BEGIN; INSERT INTO t VALUES (1, 7)")
    second = start_blocked_statement(cluster, executor, connect(), "INSERT INTO t VALUES (2, 7)")
    sql = "INSERT INTO t VALUES (3, 7) ON CONFLICT DO NOTHING"
    third = start_blocked_statement(cluster, executor, connect(), sql)
    first.execute("COMMIT")
    assert (second.exception().sqlstate, third.result().rowcount) == ("23505", 0)


def test_table_lock_needs_a_privilege_for_its_mode(cluster, connect):
    connect().execute("CREATE USER inserter PASSWORD 'p'; GRANT INSERT ON t TO inserter")
    with cluster.connect(user="inserter", password="p") as client:
        client.execute("BEGIN; LOCK t IN ROW EXCLUSIVE MODE")
        with expect_error("42501"):
            client.execute("LOCK t IN SHARE MODE")


def test_deadlock_of_keys_fails_the_last_request(cluster, connect, executor):
    first, second = connect(), connect()
    first.execute(f"BEGIN; {format_correction(1)}")
    second.execute(f"BEGIN; {format_correction(2, 10)}")
    blocked = start_blocked_statement(cluster, executor, first, f"{format_correction(2)}; COMMIT")
    with expect_error("40P01") as raised:
        second.execute(format_correction(1))
    assert raised.value.diag.message_detail == f"Blocked by process {first.info.backend_pid}."
    blocked.result()
    assert fetch_sums(first) == [2, 0]


def test_ddl_keeps_the_pending_rows_and_the_commits_of_others(connect):
    writer = connect()
    writer.execute(f"BEGIN; {format_correction(1, 7)}")
    connect().execute(format_correction(2, 7))
    query = "SELECT id FROM t WHERE v = 7 ORDER BY id"
    for sql in (
        "SAVEPOINT s",
        "ALTER TABLE t ADD n int",
        "ROLLBACK TO s",
        "CREATE INDEX ON t (id)",
    ):
        writer.execute(sql)
        assert writer.execute(query).fetchall() == [(1,), (2,)], sql
    writer.execute("COMMIT")
    assert writer.execute(query).fetchall() == [(1,), (2,)]


@pytest.mark.parametrize("does_commit_arrive", [False, True])
def test_table_lock_resolves_a_commit_in_transit(cluster, connect, executor, does_commit_arrive):
    lost, recovery = connect(), connect()
    lost.execute(f"BEGIN; {format_correction(1)}")
    lock = start_blocked_statement(cluster, executor, recovery, "BEGIN; LOCK t IN SHARE MODE; END")
    with contextlib.closing(RawClient(lost)) as client:
        if does_commit_arrive:
            client.send_messages([make_query("COMMIT")])
        else:
            client.socket.shutdown(socket.SHUT_RDWR)
        lock.result()
    assert fetch_sums(recovery) == [int(does_commit_arrive), 0]


@pytest.mark.emulator
def test_concurrent_corrections_lose_no_update_when_commits_fail(cluster, connect, executor):
    def correct_rows(seed):
        generator, total = random.Random(seed), 0
        with cluster.connect() as client:
            for _ in range(8):
                amount, row_id = generator.randint(1, 10**6), generator.choice([1, 2 + seed])
                both = (format_correction(row_id, amount, month) for month in (1, 2))
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    client.execute("; ".join(both))
                    total += amount
        return total

    observer = connect()
    fault = cluster.store.add_fault(
        "error", status=400, method="PUT", key="*.table", probability=0.1
    )
    try:
        total = sum(executor.map(correct_rows, range(16)))
    finally:
        cluster.store.remove_fault(fault)
    assert fetch_sums(observer) == [total, total] != [0, 0]


def test_compaction_restores_the_size_beside_an_open_transaction(cluster, connect):
    client, holder = connect(), connect()
    client.execute(
        """DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, v int, memo text);
        INSERT INTO t SELECT n, 0, md5(n::text) FROM generate_series(0, 39999) n"""
    )
    query = "SELECT byte_count FROM fenceline.tables WHERE table_name = 't'"
    (fresh_size,) = client.execute(query).fetchone()
    holder.execute("BEGIN; UPDATE t SET v = 100 WHERE id = 39999")

    def count_compactions():
        metrics = fetch_metrics(cluster.http_urls["candidate-1"])
        return metrics["fenceline_compacted_partitions_total"]

    compaction_count = count_compactions()
    client.execute("UPDATE t SET v = 1 WHERE id % 1000 = 0 AND id < 15000")
    wait_until(lambda: client.execute(query).fetchone()[0] < 1.01 * fresh_size)
    wait_until(lambda: count_compactions() > compaction_count)
    holder.execute("COMMIT")
    query = "SELECT count(*), sum(v) FROM t WHERE memo = md5(id::text)"
    assert client.execute(query).fetchone() == (40000, 115)
