"""A writer builds on the undecided commit of the previous writer of its rows."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.statements import copy_in, expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


@pytest.fixture
def connection(cluster):
    with cluster.connect() as client:
        client.execute(
            """DROP TABLE IF EXISTS t;
            CREATE TABLE t (id int PRIMARY KEY, total int); INSERT INTO t VALUES (0, 0)"""
        )
        yield client
    cluster.store.remove_all_faults()


def run_alone(cluster, sql):
    with cluster.connect() as client:
        return client.execute(sql).rowcount


def count_pending_changes(connection):
    return connection.execute("SELECT count(*) FROM fenceline.pending_changes").fetchone()[0]


@contextlib.contextmanager
def propose_commit(cluster, sql, is_failing):
    """Keeps the commit of `sql` undecided during the block. Yields a thread pool."""
    store = cluster.store
    selection = {"method": "PUT", "key": "*.table", "count": 1}
    hold = store.add_fault("hold_before", **selection)
    if is_failing:
        store.add_fault("error", status=400, **selection)
    with ThreadPoolExecutor(2) as pool:
        commit = pool.submit(run_alone, cluster, sql)
        wait_until(lambda: store.get_fault(hold)["held"])
        try:
            yield pool
        finally:
            store.remove_fault(hold)
        error = commit.exception()
        assert (error and error.sqlstate) == ("40001" if is_failing else None)


@pytest.mark.parametrize("is_failing", [False, True])
def test_successor_shares_the_outcome_of_its_predecessor(cluster, connection, is_failing):
    with propose_commit(cluster, "UPDATE t SET total = 1", is_failing) as pool:
        successor = pool.submit(run_alone, cluster, "UPDATE t SET total = total + 5")
        wait_until(lambda: count_pending_changes(connection) == 2)
        assert connection.execute("SELECT * FROM t").fetchall() == [(0, 0)]
    error = successor.exception()
    assert (error and error.sqlstate) == ("40001" if is_failing else None)
    expected = [(0, 0)] if is_failing else [(0, 6)]
    assert connection.execute("SELECT * FROM t ORDER BY id").fetchall() == expected


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM t",
        "DELETE FROM t",
        "UPDATE t SET total = 1 WHERE id = 1",
        "INSERT INTO t VALUES (1, 0)",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING",
    ],
)
def test_client_learns_nothing_from_a_commit_that_fails(cluster, connection, sql):
    with propose_commit(cluster, "UPDATE t SET id = 1", is_failing=True) as pool:
        connection.execute("BEGIN; INSERT INTO t VALUES (0, 0)")
        statement = pool.submit(connection.execute, sql)
        with contextlib.suppress(TimeoutError):
            statement.exception(timeout=0.3)
    assert statement.exception().sqlstate == "40001"


def test_repeatable_read_does_not_overwrite_an_undecided_commit(cluster, connection):
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
    with propose_commit(cluster, "UPDATE t SET total = 1", is_failing=False) as pool:
        update = pool.submit(connection.execute, "UPDATE t SET total = total + 10")
    assert update.exception().sqlstate == "40001"


def test_savepoint_restores_the_version_of_the_predecessor(cluster, connection):
    with propose_commit(cluster, "UPDATE t SET id = 1", is_failing=False):
        connection.execute(
            """BEGIN; INSERT INTO t VALUES (0, 0), (2, 0); SAVEPOINT s; INSERT INTO t VALUES (3, 0);
            ROLLBACK TO s; INSERT INTO t VALUES (4, 0)"""
        )
    connection.execute("COMMIT")
    assert connection.execute("SELECT id FROM t ORDER BY id").fetchall() == [(0,), (1,), (2,), (4,)]


def test_writer_does_not_build_on_a_proposal_whose_base_has_failed(cluster, connection):
    with propose_commit(cluster, "DELETE FROM t", is_failing=True):
        connection.execute("BEGIN; INSERT INTO t VALUES (0, 0)")
    # If the commit were proposed, this would keep it undecided while the next writer starts.
    cluster.store.add_fault("hold_before", method="PUT", key="*/log/*", count=1, delay_ms=500)
    with ThreadPoolExecutor(1) as pool:
        successor = pool.submit(run_alone, cluster, "INSERT INTO t VALUES (3, 0)")
        with expect_error("40001"):
            connection.execute("COMMIT")
        assert successor.result() == 1


def test_failed_uploads_lose_no_update(cluster, connection):
    cluster.store.add_fault("error", status=400, method="PUT", key="*.table", probability=0.05)
    lock, commit_count = threading.Lock(), 0

    def increment_counter(_):
        nonlocal commit_count
        with cluster.connect() as client:
            for _ in range(40):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    client.execute("UPDATE t SET total = total + 1 WHERE id = 0")
                    with lock:
                        commit_count += 1

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(increment_counter, range(8)))
    assert connection.execute("SELECT total FROM t").fetchone() == (commit_count,)
    assert commit_count > 0


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("ALTER TABLE t ADD note text", "42501"),
        ("TRUNCATE t", "42501"),
        ("DROP TABLE t", "42501"),
        ("DROP INDEX t_pkey", "42501"),
        ("COPY t FROM STDIN", "42501"),
        ("CREATE TABLE t (id int)", "42P07"),
        ("CREATE TABLE u (id int CONSTRAINT t PRIMARY KEY)", "42P07"),
    ],
)
def test_user_without_privileges_never_requests_the_lock(cluster, connection, sql, sqlstate):
    with contextlib.suppress(psycopg.errors.DuplicateObject):
        connection.execute("CREATE USER guest PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO guest")
    connection.execute("BEGIN; DELETE FROM t")
    with cluster.connect(user="guest", password="p") as guest, expect_error(sqlstate):
        guest.execute("SET lock_timeout = 1000; SET statement_timeout = 2000")
        copy_in(guest, sql, "") if sql.startswith("COPY") else guest.execute(sql)
