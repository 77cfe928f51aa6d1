"""Concurrency, timeouts, replica reads and prepared statements."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.statements import copy_in, expect_error
from support.waiting import wait_until


@pytest.fixture
def connections(cluster):
    with cluster.connect() as first, cluster.connect() as second:
        first.execute(
            """DROP TABLE IF EXISTS a, b;
            CREATE TABLE a (id int PRIMARY KEY, total int); CREATE TABLE b (LIKE a);
            INSERT INTO a VALUES (1, 0); INSERT INTO b VALUES (1, 0)"""
        )
        yield first, second


def test_concurrent_increments_lose_no_update(cluster, connections):
    def increment_counter(_):
        with cluster.connect() as connection:
            for _ in range(10):
                connection.execute("UPDATE a SET total = total + 1")
                connection.execute("UPDATE b SET total = (SELECT total FROM a)")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, range(4)))
    assert connections[0].execute("SELECT a.total, b.total FROM a, b").fetchall() == [(40, 40)]


def test_select_for_update_holds_its_lock_until_the_commit(cluster, connections):
    def increment_counter(_):
        with cluster.connect() as connection:
            for _ in range(10):
                with connection.transaction():
                    (total,) = connection.execute("SELECT total FROM a FOR UPDATE").fetchone()
                    connection.execute("UPDATE a SET total = %s", [total + 1])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, range(4)))
    assert connections[0].execute("SELECT total FROM a").fetchall() == [(40,)]
    with cluster.connect_after(connections[0]) as replica, expect_error("25006"):
        replica.execute("SELECT total FROM a WHERE id = 1 FOR UPDATE")


def test_lock_wait_ends_by_timeout_or_cancel_and_blocks_no_reader(connections):
    holder, waiter = connections
    holder.execute("BEGIN; TRUNCATE a")
    assert waiter.execute("SELECT count(*) FROM a").fetchone() == (1,)
    for setting, sqlstate in [("lock_timeout", "55P03"), ("statement_timeout", "57014")]:
        with expect_error(sqlstate):
            waiter.execute(f"SET {setting} = 50; DELETE FROM a")
    with ThreadPoolExecutor(1) as pool:
        deletion = pool.submit(waiter.execute, "DELETE FROM a")
        wait_until(lambda: waiter.cancel() or deletion.done())
        assert deletion.exception().sqlstate == "57014"


def test_deadlock_aborts_exactly_one_transaction(connections):
    for connection, table in zip(connections, "ab", strict=True):
        connection.execute(f"BEGIN; DELETE FROM {table}")
    with ThreadPoolExecutor(2) as pool:
        deletions = [
            pool.submit(connection.execute, f"DELETE FROM {table}; COMMIT")
            for connection, table in zip(connections, "ba", strict=True)
        ]
        errors = [deletion.exception() for deletion in deletions]
    assert [error.sqlstate for error in errors if error] == ["40P01"]


def test_repeatable_read_cannot_overwrite_a_concurrent_change(connections):
    first, second = connections
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM a")
    second.execute("UPDATE a SET total = 5")
    first.execute("UPDATE b SET total = 1")
    assert first.execute("SELECT a.total, b.total FROM a, b").fetchall() == [(0, 1)]
    with expect_error("40001"):
        first.execute("UPDATE a SET total = total + 1")
    with expect_error("0A000"):
        second.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")


def test_idle_transaction_is_ended_and_releases_its_locks(connections):
    idle, other = connections
    idle.execute("SET idle_in_transaction_session_timeout = 50; BEGIN; DELETE FROM a")
    assert other.execute("UPDATE a SET total = 1").rowcount == 1
    with pytest.raises(psycopg.Error):
        idle.execute("COMMIT")


def test_replica_refuses_every_write(cluster, connections):
    with cluster.connect_after(connections[0]) as replica:
        assert replica.execute("SHOW transaction_read_only").fetchone() == ("on",)
        assert replica.info.parameter_status("in_hot_standby") == "on"
        for sql in ["DELETE FROM a", "CREATE TABLE c (id int)", "CREATE USER u", "TRUNCATE a"]:
            with expect_error("25006"):
                replica.execute(sql)
        with expect_error("25006"):
            copy_in(replica, "COPY a FROM STDIN", "2\t2\n")


def test_delayed_replica_waits_for_the_required_position(start_cluster):
    cluster = start_cluster("--log-delay=200ms")
    with cluster.connect() as primary, cluster.connect("replica-1") as replica:
        replica.execute("SET fenceline.replay_timeout = '1min'")
        primary.execute("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        (lsn,) = primary.execute("SELECT fenceline_commit_lsn()").fetchone()
        replica.execute(f"SET fenceline.min_lsn = {lsn}")
        assert replica.execute("SELECT * FROM t").fetchall() == [(1,)]

        replica.execute("SET fenceline.read_consistency = 'latest'")
        primary.execute("UPDATE t SET id = 2")
        assert replica.execute("SELECT * FROM t").fetchall() == [(2,)]

        replica.execute("SELECT set_config('fenceline.min_lsn', %s, false)", [str(lsn + 1000)])
        replica.execute("SET fenceline.replay_timeout = 10")
        with expect_error("40001"):
            replica.execute("SELECT * FROM t")


def test_prepared_statement_follows_a_recreated_table(connections):
    reader, writer = connections

    def read_rows():
        return reader.execute("SELECT * FROM a WHERE id = %s", [1], prepare=True).fetchall()

    assert read_rows() == [(1, 0)]
    writer.execute("ALTER TABLE a ADD note text DEFAULT 'new'")
    assert read_rows() == [(1, 0, "new")]
    writer.execute("DROP TABLE a")
    with expect_error("42P01"):
        read_rows()
    writer.execute("CREATE TABLE a (id bigint); INSERT INTO a VALUES (1)")
    assert read_rows() == [(1,)]


def test_server_side_cursor_finishes_on_its_version(connections):
    reader, writer = connections
    writer.execute("INSERT INTO a SELECT n, 0 FROM generate_series(2, 10000) AS n")
    with reader.transaction(), reader.cursor("export") as cursor:
        cursor.execute("SELECT id FROM a WHERE id > %s ORDER BY id", [5])
        assert cursor.fetchone() == (6,)
        writer.execute("DROP TABLE a")
        assert cursor.fetchall() == [(n,) for n in range(7, 10001)]


def test_input_beyond_a_limit_is_refused(connections):
    connection = connections[0]
    with expect_error("54001"):
        connection.execute("SELECT " + "(" * 501 + "1" + ")" * 501)
    with expect_error("54000"):
        connection.execute("SELECT '" + "x" * 2**24 + "'")
    with expect_error("54000"):
        connection.execute(
            "BEGIN;" + ";".join(f"DECLARE c{n} CURSOR FOR SELECT 1" for n in range(1001))
        )
