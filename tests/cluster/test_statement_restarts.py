"""A statement that runs again has the effect of one run, plus PostgreSQL's recheck of its rows."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.compared_sessions import LONG_LEASE_OPTIONS, Sessions, fetch_value
from support.interleavings import compare_transactions, parse_steps
from support.server import fetch_metrics
from support.statements import expect_error
from support.waiting import wait_until

SETUP = """DROP TABLE IF EXISTS t, rates; DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s;
    CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 10), (2, 20), (3, 30);
    CREATE TABLE rates (rate int); INSERT INTO rates VALUES (19)"""
# Holds about 1 kB for each row, and returns 1. Beside it, `small_cluster` fits neither of these.
LARGE_QUERY = """WITH r AS MATERIALIZED (
        SELECT g, lpad(g::text, 1000) AS text FROM generate_series({first}, 32000) g)
    SELECT count(CASE WHEN g = 1 THEN pg_sleep({sleep_s})::text END) FROM r
    WHERE length(text) > (SELECT min(length(text)) - 1 FROM r)"""
FIRST_JOB = """SELECT id FROM t, (SELECT {wait}::text AS text) w WHERE text = ''
    ORDER BY id LIMIT 1 FOR UPDATE OF t"""
LARGE_ONE = "(SELECT count(DISTINCT md5(g::text)) / 200000 FROM generate_series(1, 200000) g)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), *LONG_LEASE_OPTIONS, replicas=0) as running:
        yield running


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    options = (*LONG_LEASE_OPTIONS, "--query-memory=64MiB")
    with Cluster(tmp_path_factory.mktemp("cluster"), *options, replicas=0) as running:
        yield running


@pytest.fixture
def sessions(cluster):
    with Sessions(cluster) as opened:
        opened.monitor.execute(SETUP)
        yield opened


@pytest.fixture
def small_sessions(small_cluster):
    with Sessions(small_cluster) as opened:
        opened.monitor.execute(SETUP)
        yield opened
    wait_until(lambda: read_metric(small_cluster, "bytes") < 1 << 20)


def read_metric(cluster, suffix):
    metrics = fetch_metrics(cluster.http_urls["candidate-1"])
    return metrics.get(f"fenceline_query_memory_{suffix}", 0)


@contextlib.contextmanager
def hold_memory(sessions):
    holder = sessions.connect()
    holder.pgconn.send_query(LARGE_QUERY.format(first=1, sleep_s=600).encode())
    wait_until(lambda: read_metric(sessions.system, "bytes") > 32_000_000)
    yield
    holder.cancel()


def wait_for_memory_queue(sessions, future):
    wait_until(lambda: future.done() or read_metric(sessions.system, "waiting") == 1)


def run_after_wait(sessions, connection, sql, change="UPDATE t SET v = v"):
    """Runs `sql`, which must wait for `change`."""
    holder = sessions.connect()
    holder.execute(f"BEGIN; {change}")
    blocked = sessions.start_blocked_statement(connection, sql)
    holder.execute("COMMIT")
    return blocked.result()


def fetch_rows(sessions):
    return sessions.monitor.execute("TABLE t ORDER BY id").fetchall()


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE t SET v = 0 WHERE id = (SELECT nextval('s'))",
        "DELETE FROM t WHERE id = (SELECT nextval('s'))",
        "WITH c AS (SELECT nextval('s') n) UPDATE t SET v = 0 FROM c WHERE id = n",
        "UPDATE t SET v = 0 FROM nextval('s') n WHERE id = n",
        "SELECT * FROM t WHERE id = (SELECT nextval('s')) FOR UPDATE",
    ],
)
def test_volatile_choice_takes_a_row_after_a_wait(sessions, sql):
    assert run_after_wait(sessions, sessions.connect(), sql).rowcount == 1


def test_sharded_counter_has_each_increment(sessions):
    """A second run that kept the lock of the first shard would also deadlock."""
    sql = "UPDATE t SET v = v + 1 WHERE id = (SELECT 1 + floor(random() * 3)::int)"

    def add_increments(connection):
        return sum(connection.execute(sql).rowcount for _ in range(20))

    with ThreadPoolExecutor(6) as executor:
        assert sum(executor.map(add_increments, [sessions.connect() for _ in range(6)])) == 120
    assert fetch_value(sessions.monitor, "SELECT sum(v) FROM t") == 60 + 120


def test_second_run_waits_without_the_locks_of_the_first(sessions):
    first_holder, second_holder = sessions.connect(), sessions.connect()
    first_holder.execute("BEGIN; UPDATE t SET v = 0 WHERE id = 1")
    second_holder.execute("BEGIN; UPDATE t SET v = 0 WHERE id = 2")
    writer = sessions.connect()
    sql = "UPDATE t SET v = v + 1 WHERE id = (SELECT nextval('s'))"
    blocked = sessions.start_blocked_statement(writer, sql)
    first_holder.execute("COMMIT")
    blockers = "pg_blocking_pids(pid)"
    wait_until(
        lambda: blocked.done() or sessions.read_activity(writer, blockers) == ([second_holder.pid],)
    )
    second_holder.execute("UPDATE t SET v = 5 WHERE id = 1; ROLLBACK")
    assert blocked.result().rowcount == 1
    assert fetch_rows(sessions) == [(1, 0), (2, 21), (3, 30)]


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE t SET v = rate FROM rates",
        "UPDATE t SET v = (SELECT rate FROM rates)",
        "UPDATE t SET (v) = (SELECT rate FROM rates)",
    ],
)
def test_statement_with_another_table_has_the_result_of_one_position(sessions, sql):
    change = "UPDATE t SET v = 0; INSERT INTO t VALUES (4, 0); UPDATE rates SET rate = 21"
    run_after_wait(sessions, sessions.connect(), sql, change)
    assert fetch_rows(sessions) == [(1, 21), (2, 21), (3, 21), (4, 21)]


def test_volatile_condition_is_applied_once(sessions):
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 2000) g")
    sql = "DELETE FROM t WHERE random() < 0.5"
    change = "UPDATE t SET v = v WHERE id <= 200"
    assert 800 < run_after_wait(sessions, sessions.connect(), sql, change).rowcount < 1200


def test_new_key_is_not_a_row_to_check_again(cluster, postgres):
    steps = parse_steps("0 INSERT INTO t VALUES (11, 0) | 1 UPDATE t SET id = id + 10 | 0 COMMIT")
    compare_transactions((cluster, postgres), SETUP, "READ COMMITTED", steps, "TABLE t")


def test_restart_for_memory_finds_a_row_with_a_new_key(small_sessions):
    sessions = small_sessions
    holder = sessions.connect()
    holder.execute("BEGIN; UPDATE t SET v = v WHERE id = 1")
    sql = f"UPDATE t SET v = v + {LARGE_ONE} WHERE v = 10"
    blocked = sessions.start_blocked_statement(sessions.connect(), sql)
    with hold_memory(sessions):
        holder.execute("COMMIT")
        wait_for_memory_queue(sessions, blocked)
        assert not blocked.done()
        holder.execute("UPDATE t SET id = 7 WHERE id = 1")
    assert blocked.result().rowcount == 1
    assert fetch_rows(sessions) == [(2, 20), (3, 30), (7, 11)]


@pytest.mark.parametrize("call", ["lastval()", "currval('s')"])
@pytest.mark.parametrize(
    "template",
    [
        "UPDATE t SET v = (SELECT {}) + 0 * nextval('s') WHERE id = 1",
        """INSERT INTO t VALUES (1, {})
            ON CONFLICT (id) DO UPDATE SET v = excluded.v + 0 * nextval('s')""",
    ],
)
def test_second_run_reads_the_sequence_values_of_the_session(sessions, template, call):
    writer = sessions.connect()
    writer.execute("SELECT nextval('s')")
    run_after_wait(sessions, writer, template.format(call))
    assert fetch_rows(sessions)[0] == (1, 1)
    assert fetch_value(writer, f"SELECT {call}") == 3


@pytest.mark.parametrize(
    "template", ["SELECT ({})", "UPDATE t SET v = ({}) WHERE id = 1 RETURNING v"]
)
def test_restart_for_memory_reads_the_sequence_values_of_the_session(small_sessions, template):
    sessions = small_sessions
    connection = sessions.connect()
    connection.execute("SELECT nextval('s')")
    # The query finds its row only if lastval() is that of the former statement.
    sql = template.format(LARGE_QUERY.format(first="lastval() + 0 * nextval('s')", sleep_s=0))
    with hold_memory(sessions):
        statement = sessions.executor.submit(connection.execute, sql)
        wait_for_memory_queue(sessions, statement)
        assert not statement.done()
    assert statement.result().fetchall() == [(1,)]
    assert fetch_value(connection, "SELECT lastval()") > 2


def test_discarded_run_defines_no_sequence_value(sessions):
    writer = sessions.connect()
    run_after_wait(sessions, writer, "UPDATE t SET v = nextval('s')", "DELETE FROM t")
    with expect_error("55000"):
        writer.execute("SELECT currval('s')")


@pytest.mark.parametrize("scope", ["", "xact_"])
def test_discarded_run_leaves_no_advisory_lock(sessions, scope):
    worker = sessions.connect()
    worker.execute("BEGIN")
    sql = f"UPDATE t SET v = 0 WHERE pg_try_advisory_{scope}lock(id)"
    assert run_after_wait(sessions, worker, sql, "DELETE FROM t WHERE id = 2").rowcount == 2
    if not scope:
        assert fetch_value(worker, "SELECT pg_advisory_unlock(1)")
    sql = "SELECT array_agg(objid::int ORDER BY objid) FROM pg_locks WHERE locktype = 'advisory'"
    assert fetch_value(sessions.monitor, sql) == ([1, 3] if scope else [3])


def test_waiting_run_releases_no_advisory_lock(sessions):
    holder, worker = sessions.connect(), sessions.connect()
    worker.execute("SELECT pg_advisory_lock(1)")
    holder.execute("BEGIN; UPDATE t SET v = 0")
    sql = "DELETE FROM t WHERE id = 1 RETURNING pg_advisory_unlock(id)"
    blocked = sessions.start_blocked_statement(worker, sql)
    assert not fetch_value(holder, "SELECT pg_try_advisory_xact_lock(1)")
    holder.execute("COMMIT")
    assert blocked.result().fetchall() == [(True,)]
    assert fetch_value(holder, "SELECT pg_try_advisory_xact_lock(1)")


def test_query_that_restarts_for_memory_locks_once(small_sessions):
    sessions = small_sessions
    reader = sessions.connect()
    sql = LARGE_QUERY.format(first="pg_try_advisory_lock(1)::int", sleep_s=0)
    with hold_memory(sessions):
        query = sessions.executor.submit(reader.execute, sql)
        wait_for_memory_queue(sessions, query)
    assert query.result().fetchall() == [(1,)]
    assert fetch_value(reader, "SELECT pg_advisory_unlock(1)")
    assert fetch_value(sessions.monitor, "SELECT pg_try_advisory_xact_lock(1)")


def test_cursor_does_not_restart_at_the_position_of_a_later_read(small_sessions):
    sessions = small_sessions
    reader = sessions.connect()
    reader.execute(f"""BEGIN; UPDATE t SET v = 0 WHERE id = 2; DECLARE c CURSOR FOR
        SELECT (SELECT v FROM t WHERE id = 1), (TABLE rates), {LARGE_ONE}""")
    sessions.monitor.execute("UPDATE t SET v = 9 WHERE id = 1; UPDATE rates SET rate = 20")
    reader.execute("TABLE t")
    with hold_memory(sessions):
        fetch = sessions.executor.submit(reader.execute, "FETCH c")
        wait_for_memory_queue(sessions, fetch)
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        assert fetch.result().fetchall() == [(10, 19, 1)]


def count_runs(sessions, sql, run_between_runs):
    """Each run of `sql` awaits the advisory lock of its number, while `run_between_runs` is called
    with that number. Returns the number of runs, up to 4, and the future of `sql`."""
    holder, worker = sessions.connect(), sessions.connect()
    holder.execute("SELECT pg_advisory_lock(g) FROM generate_series(1, 4) g")
    future = sessions.executor.submit(
        worker.execute, sql.format(wait="pg_advisory_lock(nextval('s'))")
    )
    for number in range(1, 5):
        is_waiting = f"SELECT count(*) FROM pg_locks WHERE objid = {number} AND NOT granted"
        wait_until(lambda query=is_waiting: future.done() or fetch_value(holder, query))
        if future.done():
            return number - 1, future
        run_between_runs(number)
        holder.execute(f"SELECT pg_advisory_unlock({number})")
    return 4, future


def test_skip_locked_gets_a_row_behind_a_moving_head(sessions):
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 100) g")
    sql = """SELECT id FROM t, (SELECT {wait}::text AS text) w WHERE text = ''
        ORDER BY id LIMIT 1 FOR UPDATE OF t SKIP LOCKED"""
    run_count, future = count_runs(
        sessions, sql, lambda number: sessions.monitor.execute(f"DELETE FROM t WHERE id = {number}")
    )
    assert (run_count, future.result().fetchall()) == (3, [(4,)])


@pytest.mark.parametrize(
    "sql",
    [
        FIRST_JOB,
        "UPDATE t SET v = length({wait}::text) WHERE id = (SELECT min(id) FROM t)",
    ],
    ids=["for_update", "update"],
)
@pytest.mark.parametrize("has_open_writer", [False, True])
def test_statement_ends_although_each_run_finds_another_changed_row(sessions, sql, has_open_writer):
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 100) g")
    if has_open_writer:
        sessions.connect().execute("BEGIN; DELETE FROM t WHERE id = 100")
    rival = sessions.connect()
    deletions = []

    def delete_head(number):
        delete = f"DELETE FROM t WHERE id = {number + (number == 4)}"
        if number < 4:
            rival.execute(delete)
        else:
            deletions.append(sessions.start_blocked_statement(rival, delete))

    run_count, future = count_runs(sessions, f"BEGIN; {sql}", delete_head)
    future.result()
    # The transaction is still open, but keeps only the locks of its rows.
    assert (run_count, deletions[0].result().rowcount) == (4, 1)


@pytest.mark.parametrize(
    ("key", "policy"), [(", PRIMARY KEY (id, tenant)", "NOWAIT"), ("", "NOWAIT"), ("", "")]
)
def test_every_kind_of_row_lock_delays_new_writers_after_many_restarts(sessions, key, policy):
    sessions.monitor.execute(
        f"""DROP TABLE t; CREATE TABLE t (id int, tenant int{key}) PARTITION BY LIST (tenant);
        CREATE TABLE t_0 PARTITION OF t FOR VALUES IN (0);
        CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1);
        CREATE TABLE t_2 PARTITION OF t FOR VALUES IN (2);
        INSERT INTO t SELECT g, g % 3 FROM generate_series(1, 20) g"""
    )
    rival = sessions.connect()
    deletions = []

    def delete_head(number):
        if number < 4:
            rival.execute(f"DELETE FROM t WHERE id = {number}")
        else:
            deletions.append(sessions.start_blocked_statement(rival, "DELETE FROM t WHERE id = 5"))
            # The lock that an earlier run has left would end with the statement's next wait.
            sql = "SELECT mode FROM pg_locks WHERE NOT granted AND locktype = 'partition'"
            assert fetch_value(sessions.monitor, sql) == "RowExclusiveLock"

    _, future = count_runs(sessions, f"{FIRST_JOB} {policy}", delete_head)
    assert (future.result().fetchall(), deletions[0].result().rowcount) == ([(4,)], 1)


@pytest.mark.parametrize("clause", ["UPDATE SKIP LOCKED", "UPDATE NOWAIT", "SHARE", "KEY SHARE"])
def test_new_worker_does_not_overtake_a_statement_with_many_restarts(sessions, clause):
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 100) g")
    open_worker, new_worker = sessions.connect(), sessions.connect()
    open_worker.execute("BEGIN; DELETE FROM t WHERE id = 4")
    selections = []

    def take_job(number):
        if number < 4:
            sessions.monitor.execute(f"DELETE FROM t WHERE id = {number}")
            return
        open_worker.execute("DELETE FROM t WHERE id = 100; COMMIT")
        sql = f"SELECT id FROM t WHERE id > 5 ORDER BY id LIMIT 1 FOR {clause}"
        new_worker.execute("SET lock_timeout = '1ms'")
        selections.append(sessions.start_blocked_statement(new_worker, sql))

    _, future = count_runs(sessions, f"BEGIN; {FIRST_JOB}", take_job)
    future.result().nextset()
    assert (future.result().fetchall(), selections[0].result().fetchall()) == ([(5,)], [(6,)])


def test_long_wait_of_a_statement_with_many_restarts_admits_other_writers(sessions):
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 100) g")
    holder, writer = sessions.connect(), sessions.connect()
    holder.execute("BEGIN; DELETE FROM t WHERE id = 4")
    deletions = []

    def delete_row(number):
        if number < 4:
            writer.execute(f"DELETE FROM t WHERE id = {number}")
        else:
            deletions.append(sessions.start_blocked_statement(writer, "DELETE FROM t WHERE id = 9"))

    _, future = count_runs(sessions, FIRST_JOB, delete_row)
    assert deletions[0].result().rowcount == 1
    assert not future.done()
    holder.execute("ROLLBACK")
    assert future.result().fetchall() == [(4,)]


def test_delay_of_a_new_writer_causes_no_deadlock(sessions):
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 100) g")
    holder, producer, worker = sessions.connect(), sessions.connect(), sessions.connect()
    holder.execute("SELECT pg_advisory_lock(g) FROM generate_series(1, 4) g")
    producer.execute("BEGIN; UPDATE rates SET rate = 20")
    sql = FIRST_JOB.format(wait="pg_advisory_lock(nextval('s'))")
    selection = sessions.executor.submit(worker.execute, sql)
    for number in range(1, 5):
        is_waiting = f"SELECT count(*) FROM pg_locks WHERE objid = {number} AND NOT granted"
        wait_until(lambda query=is_waiting: fetch_value(holder, query))
        if number < 4:
            holder.execute(f"DELETE FROM t WHERE id = {number}")
            holder.execute(f"SELECT pg_advisory_unlock({number})")
    insertion = sessions.start_blocked_statement(producer, "INSERT INTO t VALUES (101, 1); COMMIT")
    # This awaits `producer`, which awaits `worker`, which awaits `holder`.
    assert holder.execute("UPDATE rates SET rate = rate + 1 RETURNING rate").fetchall() == [(21,)]
    holder.execute("SELECT pg_advisory_unlock(4)")
    assert (insertion.result().rowcount, selection.result().fetchall()) == (1, [(4,)])


def insert_many_keys(connection, table, number):
    """Exceeds the capacity of the history of writes."""
    for first in range(number * 260_000, (number + 1) * 260_000, 2000):
        connection.execute(f"INSERT INTO {table} SELECT generate_series({first}, {first + 1999})")


@pytest.mark.uninstrumented("inserts 260,000 rows under key locks")
def test_load_of_the_same_table_restarts_an_update_once(sessions):
    run_count, future = count_runs(
        sessions,
        "UPDATE t SET v = length({wait}::text) WHERE id = 1",
        lambda number: insert_many_keys(sessions.monitor, "t", number),
    )
    assert run_count <= 2
    assert future.result().rowcount == 1


@pytest.mark.uninstrumented("inserts 260,000 rows under key locks")
def test_load_of_another_table_hides_no_conflict_and_causes_none(sessions):
    sessions.monitor.execute("ALTER TABLE rates ADD PRIMARY KEY (rate)")
    sessions.monitor.execute("INSERT INTO t SELECT g, 1 FROM generate_series(4, 9) g")
    writer = sessions.connect()
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
    sessions.monitor.execute("UPDATE t SET v = v WHERE id = 1")
    insert_many_keys(sessions.monitor, "rates", 1)
    failed_ids = []
    for row_id in range(1, 10):
        try:
            writer.execute(f"SAVEPOINT s; UPDATE t SET v = 0 WHERE id = {row_id}")
        except psycopg.errors.SerializationFailure:
            failed_ids.append(row_id)
            writer.execute("ROLLBACK TO s")
    # Forgotten writes are summarized by a hash, which is seeded anew in each process.
    assert failed_ids[0] == 1
    assert len(failed_ids) < 9
