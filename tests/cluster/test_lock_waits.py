"""The order in which statements take locks, and what their waits must not delay."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.compared_sessions import LONG_LEASE_OPTIONS, Sessions, fetch_value
from support.held_commits import hold_commit
from support.interleavings import compare_transactions, open_sessions, parse_steps
from support.statements import copy_in, expect_error
from support.transaction_waits import start_blocked_statement
from support.waiting import wait_until

SETUP = """DROP TABLE IF EXISTS c, t; CREATE TABLE t (id int {}, name text);
    INSERT INTO t VALUES (2, 'b'), (3, 'a');
    CREATE TABLE c (parent int REFERENCES t (id) ON UPDATE {} ON DELETE CASCADE, note text)"""
DEFAULT_SETUP = SETUP.format("PRIMARY KEY", "CASCADE")
JOINED_ROWS = "SELECT * FROM t LEFT JOIN c ON id = parent"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = (*LONG_LEASE_OPTIONS, "--query-memory=256MiB")
    with Cluster(tmp_path_factory.mktemp("cluster"), *options, replicas=0) as running:
        yield running


@pytest.fixture
def sessions(cluster):
    with Sessions(cluster) as opened:
        opened.monitor.execute(DEFAULT_SETUP)
        yield opened


def compare_script(servers, setup, script, isolation_level="READ COMMITTED"):
    compare_transactions(servers, setup, isolation_level, parse_steps(script), JOINED_ROWS)


@pytest.mark.parametrize("action", ["CASCADE", "RESTRICT"])
@pytest.mark.parametrize(
    "change",
    [
        "UPDATE t SET id = id - 1",
        """MERGE INTO t USING (VALUES (2), (9)) s (n) ON id = n
            WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2, 'new')""",
        """MERGE INTO t USING (VALUES (2), (9)) s (n) ON id = n
            WHEN MATCHED THEN UPDATE SET id = 5 WHEN NOT MATCHED THEN INSERT VALUES (2, 'new')""",
    ],
    ids=["update", "delete_and_insert", "update_and_insert"],
)
def test_key_that_passes_to_another_row_awaits_its_references(cluster, postgres, action, change):
    script = f"0 INSERT INTO c VALUES (2) | 1 {change}"
    compare_script((cluster, postgres), SETUP.format("PRIMARY KEY", action), script)


def test_repeatable_read_refuses_a_key_that_has_passed_to_another_row(cluster, postgres):
    script = "1 UPDATE t SET id = id - 1 | 1 COMMIT | 0 INSERT INTO c VALUES (2)"
    compare_script((cluster, postgres), DEFAULT_SETUP, script, "REPEATABLE READ")


def test_merge_that_keeps_a_key_passes_its_references(cluster, postgres):
    script = """0 INSERT INTO c VALUES (3) | 1 MERGE INTO t USING (VALUES (1), (2), (3)) s (n)
        ON id = n WHEN MATCHED AND n = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET name = 'new'
        WHEN NOT MATCHED THEN INSERT VALUES (n)"""
    compare_script((cluster, postgres), DEFAULT_SETUP, script)


def test_references_to_a_table_without_a_primary_key_pass_its_insertions(cluster, postgres):
    script = """0 INSERT INTO t VALUES (4) | 1 INSERT INTO t VALUES (5) | 0 INSERT INTO c VALUES (4)
        | 1 INSERT INTO c VALUES (5), (2) | 0 COMMIT | 2 DELETE FROM t WHERE id = 2"""
    compare_script((cluster, postgres), SETUP.format("UNIQUE", "CASCADE"), script)


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize(
    "holder",
    [
        "UPDATE t SET name = 'new' WHERE id = 2",
        "UPDATE t SET id = 7 WHERE id = 2",
        "DELETE FROM t WHERE id = 2",
        "INSERT INTO t VALUES (1)",
    ],
)
def test_duplicate_awaits_the_writers_of_its_key(cluster, postgres, holder, isolation_level):
    script = f"0 {holder} | 1 INSERT INTO t VALUES (1), (2)"
    compare_script((cluster, postgres), DEFAULT_SETUP, script, isolation_level)


@pytest.mark.xfail(
    reason="P103: a new key is locked before the search for duplicates",
    raises=psycopg.errors.LockNotAvailable,
    strict=True,
)
@pytest.mark.parametrize("holder", ["INSERT INTO c VALUES (2)", "SELECT id FROM t FOR UPDATE"])
@pytest.mark.parametrize("change", ["INSERT INTO t VALUES (2)", "UPDATE t SET id = 2 WHERE id = 9"])
def test_duplicate_does_not_await_the_locks_of_its_key(cluster, holder, change):
    with cluster.connect() as first, cluster.connect(options="-c lock_timeout=100ms") as second:
        first.execute(DEFAULT_SETUP)
        first.execute(f"BEGIN; {holder}")
        second.execute("SET lock_timeout = 0; INSERT INTO t VALUES (9); RESET lock_timeout")
        with pytest.raises(psycopg.errors.UniqueViolation):
            second.execute(change)


@pytest.mark.xfail(
    reason="Z705: a statement keeps the locks of its earlier runs",
    raises=psycopg.errors.LockNotAvailable,
    strict=True,
)
def test_waiter_keeps_no_lock_of_a_deleted_row(cluster):
    with open_sessions(cluster, DEFAULT_SETUP) as ((deleter, waiter, inserter), executor):
        deleter.execute("BEGIN; DELETE FROM t WHERE id = 2")
        waiter.execute("BEGIN")
        sql = "UPDATE t SET name = 'new' WHERE id = 2"
        update = start_blocked_statement(cluster, executor, waiter, sql)
        deleter.execute("COMMIT")
        assert update.result().rowcount == 0
        inserter.execute("SET lock_timeout = '100ms'; INSERT INTO t VALUES (2)")


def test_rows_are_locked_in_the_order_of_the_query(cluster, postgres):
    script = """0 SELECT * FROM t WHERE name = 'a' FOR UPDATE
        | 1 SELECT * FROM t ORDER BY name FOR UPDATE
        | 0 SELECT * FROM t WHERE name = 'b' FOR UPDATE"""
    compare_script((cluster, postgres), DEFAULT_SETUP, script)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT pg_advisory_xact_lock(unnest(ARRAY[1, 2]))",
        "SELECT pg_advisory_xact_lock(generate_series(1, 2))",
        "SELECT pg_advisory_xact_lock(n) FROM unnest(ARRAY[2, 1]) n ORDER BY n",
        "SELECT pg_advisory_xact_lock(4 - id) FROM t ORDER BY name",
        "SELECT pg_advisory_xact_lock(4 - min(id)) FROM t GROUP BY name ORDER BY name",
    ],
)
def test_advisory_locks_are_taken_in_the_order_of_the_rows(cluster, postgres, sql):
    script = f"0 SELECT pg_advisory_xact_lock(1) | 1 {sql} | 0 SELECT pg_advisory_xact_lock(2)"
    compare_script((cluster, postgres), DEFAULT_SETUP, script)


def format_lines(parent):
    """Exceeds the input after which COPY awaits a grant of memory."""
    return f"{parent}\t{'x' * 500}\n" * 1000


def test_lock_holder_does_not_await_the_memory_of_its_waiters(sessions):
    holder = sessions.connect()
    holder.execute("BEGIN; ALTER TABLE t ADD note text; CREATE TABLE imports (n int, note text)")
    with ThreadPoolExecutor(5) as executor, contextlib.ExitStack() as stack:
        stack.callback(holder.execute, "ROLLBACK")
        loads = []
        for _ in range(5):
            loader = sessions.connect()
            loads.append(executor.submit(copy_in, loader, "COPY c FROM STDIN", format_lines(2)))
            wait_until(lambda c=loader: sessions.read_activity(c, "wait_event_type") == ("Lock",))
        holder.execute("SET LOCAL statement_timeout = '60s'")
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            assert copy_in(holder, "COPY imports FROM STDIN", format_lines(0)) == 1000
    assert [load.result() for load in loads] == [1000] * 5


def test_advisory_lock_holder_does_not_await_the_memory_of_its_waiter(sessions):
    query = """WITH r AS MATERIALIZED (
            SELECT g, lpad(g::text, 1000) AS text FROM generate_series(1, 100000) g)
        SELECT count(CASE WHEN g = 1 THEN pg_advisory_xact_lock(1)::text END) FROM r
        WHERE length(text) > (SELECT min(length(text)) - 1 FROM r)"""
    holder = sessions.connect()
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    blocked = sessions.start_blocked_statement(sessions.connect(), query)
    holder.execute("SET LOCAL statement_timeout = '60s'")
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        assert fetch_value(holder, query) == 1
    holder.execute("ROLLBACK")
    assert blocked.result().fetchall() == [(1,)]


def test_held_cursor_delays_no_other_commit_of_its_table(sessions):
    holder, report = sessions.connect(options="-c statement_timeout=60s"), sessions.connect()
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO t VALUES (4)")
    report.execute("""BEGIN; INSERT INTO t VALUES (5);
        DECLARE r CURSOR WITH HOLD FOR SELECT id, pg_advisory_xact_lock(1)::text FROM t""")
    commit = sessions.start_blocked_statement(report, "COMMIT")
    holder.execute("COMMIT")
    commit.result()
    assert fetch_value(holder, "SELECT count(*) FROM t") == 4


def test_locks_of_an_idle_transaction_end_at_a_takeover(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    names = {"candidate-1", "candidate-2"}

    def try_to_run(name, sql):
        with contextlib.suppress(psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
            connection = cluster.connect(name)
            connection.execute(sql)
            return connection

    def take_over(primary, standby):
        cluster.send_signal(primary, signal.SIGSTOP)
        try:
            wait_until(lambda: try_to_run(standby, "INSERT INTO c DEFAULT VALUES")).close()
        finally:
            cluster.send_signal(primary, signal.SIGCONT)

    with cluster.connect() as client:
        client.execute(DEFAULT_SETUP)
    first = cluster.wait_for_primary()
    (second,) = names - {first}
    with contextlib.closing(cluster.connect(first)) as holder:
        holder.execute("BEGIN; UPDATE t SET name = 'lost'; LOCK TABLE t IN SHARE MODE")
        take_over(first, second)
        wait_until(lambda: try_to_run(first, "SELECT 1")).close()
        take_over(second, first)
        with cluster.connect(first, options="-c lock_timeout=30s") as writer:
            assert writer.execute("UPDATE t SET name = 'kept'").rowcount == 2
            sql = f"SELECT count(*) FROM pg_locks WHERE pid = {holder.info.backend_pid}"
            assert fetch_value(writer, sql) == 0
        with expect_error("40001"):
            holder.execute("COMMIT")


@pytest.mark.emulator
def test_waits_for_a_sequence_delay_no_query(sessions):
    """The writers outnumber the query threads."""
    writer_count = 120
    sessions.monitor.execute("CREATE TABLE events (id serial); INSERT INTO events DEFAULT VALUES")
    reader = sessions.connect(options="-c statement_timeout=60s")
    writers = [sessions.connect() for _ in range(writer_count)]
    insert = "INSERT INTO events SELECT FROM generate_series(1, 100)"
    count_active = (
        f"SELECT count(*) FROM pg_stat_activity WHERE query = '{insert}' AND state = 'active'"
    )
    with (
        ThreadPoolExecutor(writer_count) as executor,
        hold_commit(sessions.system.store, writers[0].execute, insert),
    ):
        inserts = [executor.submit(writer.execute, insert) for writer in writers[1:]]
        wait_until(lambda: fetch_value(reader, count_active) == writer_count)
        assert fetch_value(reader, "SELECT sum(id) FROM t") == 5
    assert all(insert.result().rowcount == 100 for insert in inserts)
    assert fetch_value(reader, "SELECT count(DISTINCT id) FROM events") == 1 + 100 * writer_count


@pytest.mark.parametrize(
    "sql", ["CREATE INDEX CONCURRENTLY ON t (id, name)", "DROP INDEX CONCURRENTLY by_name"]
)
def test_concurrent_index_change_lets_writers_pass(sessions, sql):
    sessions.monitor.execute("CREATE INDEX by_name ON t (name)")
    holders = [sessions.connect(options="-c lock_timeout=30s") for _ in range(3)]
    holders[0].execute("BEGIN; INSERT INTO t VALUES (10)")
    change = sessions.start_blocked_statement(sessions.connect(), sql)
    # Some transaction is always open. The statement yields to each.
    for index in (1, 2):
        holders[index].execute(f"BEGIN; INSERT INTO t VALUES ({10 + index})")
        holders[index - 1].execute("COMMIT")
        holders[index - 1].execute(f"INSERT INTO t VALUES ({20 + index})")
    assert not change.done()
    holders[2].execute("COMMIT")
    change.result()
    assert fetch_value(sessions.monitor, "SELECT count(*) FROM t") == 7


def test_concurrent_index_is_defined_beside_overlapping_writers(sessions):
    first, second = sessions.connect(), sessions.connect()
    begin = "BEGIN; LOCK t IN ROW EXCLUSIVE MODE"
    first.execute(begin)
    build = sessions.start_blocked_statement(
        sessions.connect(), "CREATE INDEX CONCURRENTLY ON t (name)"
    )

    def replace_holder():
        """The table has a writer at all times, unless the statement blocks the next one."""
        nonlocal first, second
        opening = sessions.executor.submit(second.execute, begin)
        wait_until(
            lambda: opening.done() or sessions.read_activity(second, "wait_event_type") == ("Lock",)
        )
        first.execute("COMMIT")
        opening.result()
        first, second = second, first
        return fetch_value(first, "SELECT count(*) FROM pg_indexes WHERE indexname = 't_name_idx'")

    wait_until(replace_holder)
    first.execute("COMMIT")
    build.result()


@pytest.mark.parametrize(
    "limits",
    [
        "OFFSET 1",
        "LIMIT 1 OFFSET 1",
        "OFFSET (SELECT 1)",
        "OFFSET 5",
        "LIMIT 0 OFFSET 1",
        "OFFSET NULL",
        "OFFSET 1 FETCH FIRST 1 ROW WITH TIES",
        "OFFSET 5 FETCH FIRST 1 ROW WITH TIES",
        "OFFSET -1",
    ],
)
def test_rows_before_the_offset_are_locked(cluster, postgres, limits):
    script = f"0 SELECT * FROM t ORDER BY id {limits} FOR UPDATE | 1 DELETE FROM t WHERE id = 2"
    compare_script((cluster, postgres), DEFAULT_SETUP, script)
