"""Advisory locks. PostgreSQL passes the tests of `sessions` too."""

import random
import signal

import psycopg
import pytest
from support.compared_sessions import (
    LONG_LEASE_OPTIONS,
    SYSTEMS,
    Sessions,
    fetch_value,
    read_fatal_error,
    start_system,
)
from support.statements import expect_error
from support.waiting import wait_until

OWN_LOCKS = """SELECT classid, objid, objsubid, mode, granted FROM pg_locks
    WHERE locktype = 'advisory' AND pid = %s ORDER BY 1, 2, 3, 4"""
COUNT_LOCKS = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
# The first waits on the session's thread, and the second on a query thread.
WAITING_QUERIES = ["SELECT pg_advisory_lock(%s)", "SELECT 1, pg_advisory_lock(%s)"]


@pytest.fixture(scope="module")
def systems(tmp_path_factory):
    with (
        start_system("fenceline", tmp_path_factory.mktemp("cluster")) as fenceline,
        start_system("postgres", None) as postgres,
    ):
        yield {"fenceline": fenceline, "postgres": postgres}


@pytest.fixture(params=SYSTEMS)
def sessions(request, systems):
    with Sessions(systems[request.param]) as opened:
        yield opened


def draw_statement(generator):
    if generator.random() < 0.4:
        return generator.choice(
            ["BEGIN", "SAVEPOINT s", "ROLLBACK TO s"] * 3
            + ["COMMIT", "ROLLBACK", "RELEASE s", "SELECT 1 / 0", "DISCARD ALL"]
            + ["ROLLBACK; BEGIN; SAVEPOINT s", "SELECT pg_advisory_unlock_all()"]
        )
    function = generator.choice(["try_advisory_lock", "try_advisory_xact_lock", "advisory_unlock"])
    key = generator.choice(["1", "0, 1", "-5000000000", "-1, -2"])
    return f"SELECT pg_{function}{generator.choice(['', '_shared'])}({key})"


def record_outcomes(system):
    generator = random.Random(1)
    with Sessions(system) as sessions:
        clients = [sessions.connect(prepare_threshold=None) for _ in range(2)]
        for _ in range(300):
            client, sql = generator.choice(clients), draw_statement(generator)
            try:
                cursor = client.execute(sql)
                outcome = cursor.fetchall() if cursor.description else cursor.statusmessage
            except psycopg.Error as error:
                outcome = error.sqlstate
            yield sql, outcome, sessions.monitor.execute(OWN_LOCKS, [client.pid]).fetchall()


def test_random_calls_have_the_outcomes_of_postgres(systems):
    actual, expected = (list(record_outcomes(systems[name])) for name in SYSTEMS)
    assert actual == expected


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT 1 FROM pg_advisory_lock(7)",
        "SELECT * FROM pg_try_advisory_lock(7)",
        "SELECT count(*) FROM (SELECT pg_advisory_lock(7)) s",
        "WITH l AS (SELECT pg_advisory_lock(7)) SELECT id FROM totals, l",
        "WITH l AS (SELECT id, pg_advisory_lock(7) FROM totals) SELECT id FROM l",
        "SELECT id FROM (SELECT id, pg_advisory_lock(7) FROM totals ORDER BY total) s",
        "SELECT count(*) FROM (SELECT true UNION ALL SELECT pg_try_advisory_lock(7)) s",
        "SELECT pg_advisory_lock(7) IS NULL",
        "SELECT pg_advisory_lock('7')::text LIMIT 1",
        "SELECT a, a FROM (SELECT pg_try_advisory_lock(7) AS a) s WHERE a",
        "SELECT CASE WHEN g = 3 THEN pg_try_advisory_lock(7) END FROM generate_series(1, 5) g",
        "SELECT pg_try_advisory_lock(7) OR pg_try_advisory_lock(7)",
        "UPDATE totals SET total = 0 WHERE id = 1 AND pg_try_advisory_lock(id + 6)",
    ],
)
def test_call_takes_effect_exactly_once(sessions, sql):
    client = sessions.connect()
    client.execute(sql)
    assert [fetch_value(client, "SELECT pg_advisory_unlock(7)") for _ in range(2)] == [True, False]


@pytest.mark.parametrize("sql", WAITING_QUERIES)
def test_waiter_gets_the_lock_after_the_last_release(sessions, sql):
    holder, waiter = sessions.connect(), sessions.connect()
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock_shared(7), pg_advisory_lock_shared(7)")
    blocked = sessions.start_blocked_statement(waiter, sql, 7)
    holder.execute("COMMIT")
    wait = sessions.read_activity(waiter, "wait_event, pg_blocking_pids(pid)")
    assert wait == ("advisory", [holder.pid])
    holder.close()
    blocked.result()
    assert not fetch_value(sessions.monitor, "SELECT pg_try_advisory_lock_shared(7)")
    assert fetch_value(waiter, "SELECT pg_advisory_unlock(7)")


@pytest.mark.parametrize("sql", WAITING_QUERIES)
@pytest.mark.parametrize(
    ("setting", "sqlstate"), [("lock_timeout", "55P03"), ("statement_timeout", "57014")]
)
def test_failed_wait_leaves_no_lock(sessions, sql, setting, sqlstate):
    holder, waiter = sessions.connect(), sessions.connect(options=f"-c {setting}=50")
    holder.execute("SELECT pg_advisory_lock(7)")
    with expect_error(sqlstate):
        waiter.execute(sql, [7])
    holder.execute("SELECT pg_advisory_unlock(7)")
    wait_until(lambda: fetch_value(holder, COUNT_LOCKS) == 0)


@pytest.mark.parametrize("sql", WAITING_QUERIES)
def test_deadlock_with_a_row_lock_is_detected(systems, sql):
    with Sessions(systems["fenceline"]) as sessions:
        first, second = sessions.connect(), sessions.connect()
        deadlock_count = fetch_value(first, "SELECT deadlocks FROM pg_stat_database")
        first.execute("SELECT pg_advisory_lock(7)")
        second.execute("BEGIN; UPDATE totals SET total = 1")
        blocked = sessions.start_blocked_statement(first, "UPDATE totals SET total = 2")
        with expect_error("40P01"):
            second.execute(sql, [7])
        assert blocked.result().rowcount == 1
        assert fetch_value(first, "SELECT deadlocks FROM pg_stat_database") == deadlock_count + 1


def test_waiters_can_outnumber_the_query_threads(systems):
    with Sessions(systems["fenceline"]) as sessions:
        holder, *waiters = (sessions.connect() for _ in range(81))
        holder.execute("SELECT pg_advisory_lock(7)")
        for waiter in waiters:
            waiter.pgconn.send_query(b"SELECT pg_advisory_xact_lock(7)")
        wait_until(lambda: fetch_value(holder, COUNT_LOCKS) == 81)
        holder.execute("SELECT pg_advisory_unlock(7)")
        assert all(waiter.pgconn.get_result().ntuples == 1 for waiter in waiters)


def test_switchover_ends_only_the_sessions_with_locks(start_cluster):
    cluster = start_cluster(*LONG_LEASE_OPTIONS, standbys=1)
    for name in ["replica-1", "candidate-2"]:
        with cluster.connect(name) as follower, expect_error("25006"):
            follower.execute("SELECT pg_try_advisory_lock(7)")
    with cluster.connect() as holder, cluster.connect() as former_holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        former_holder.execute("SELECT pg_advisory_xact_lock(8)")
        cluster.send_signal("candidate-1", signal.SIGUSR1)
        assert read_fatal_error(holder) == ["57P01"]
        assert fetch_value(former_holder, "SHOW transaction_timeout") == "0"


def test_paused_primary_answers_no_holder_after_a_takeover(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)

    def try_to_lock(names):
        for name in names:
            try:
                connection = cluster.connect(name)
                connection.execute("SELECT pg_advisory_lock(7)")
                return name, connection
            except (psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction):
                continue
        return None

    candidates = {"candidate-1", "candidate-2"}
    old_primary, old_holder = wait_until(lambda: try_to_lock(candidates))
    cluster.send_signal(old_primary, signal.SIGSTOP)
    try:
        _, new_holder = wait_until(lambda: try_to_lock(candidates - {old_primary}))
        old_holder.pgconn.send_query(b"SHOW transaction_timeout")
    finally:
        cluster.send_signal(old_primary, signal.SIGCONT)
    result = old_holder.pgconn.get_result()
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57P01"
    old_holder.close()
    new_holder.close()
