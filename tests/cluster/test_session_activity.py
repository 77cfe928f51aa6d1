"""pg_stat_activity, pg_locks and termination. PostgreSQL passes the tests of `sessions` too."""

import re

import psycopg
import pytest
from support.certificates import create_certificate
from support.compared_sessions import (
    SYSTEMS,
    Sessions,
    fetch_value,
    read_fatal_error,
    start_system,
)
from support.programs import ROOT_DIRECTORY
from support.protocol_messages import RawClient, make_query
from support.statements import expect_error
from support.waiting import wait_until

UPDATE = "UPDATE totals SET total = total + 1 WHERE id = 1"
only_on_fenceline = pytest.mark.parametrize("system", ["fenceline"], indirect=True)


@pytest.fixture(scope="module", params=SYSTEMS)
def system(request, tmp_path_factory):
    with start_system(request.param, tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture
def sessions(system):
    with Sessions(system) as opened:
        yield opened


def test_activity_follows_the_state_of_a_session(sessions):
    client = sessions.connect("alice", application_name="job")
    columns = "state, query, xact_start IS NOT NULL, wait_event"

    def check_activity(*expected):
        wait_until(lambda: sessions.read_activity(client, columns) == (*expected, "ClientRead"))

    check_activity("idle", "", False)
    assert sessions.read_activity(client, "usename, application_name") == ("alice", "job")
    client.execute("SELECT 1; SELECT 2;")
    check_activity("idle", "SELECT 1; SELECT 2;", False)
    for key in range(4):
        client.execute(f"SELECT total FROM totals WHERE id = {key}")
        check_activity("idle", f"SELECT total FROM totals WHERE id = {key}", False)
    client.execute("BEGIN")
    for _ in range(3):
        client.execute("SELECT total FROM totals WHERE id = %s", [1], prepare=True)
        check_activity("idle in transaction", "SELECT total FROM totals WHERE id = $1", True)
        client.execute(f"SELECT '{'é' * 9000}'")
        check_activity("idle in transaction", f"SELECT '{'é' * 507}", True)
    order = "backend_start < xact_start, xact_start < query_start, query_start <= state_change"
    assert sessions.read_activity(client, order) == (True, True, True)
    with expect_error("42703"):
        client.execute("SELECT missing, %s", [1])
    check_activity("idle in transaction (aborted)", "SELECT missing, $1", False)
    client.close()
    wait_until(lambda: sessions.read_activity(client, "pid") is None)


def test_locks_show_the_holder_and_the_waiter(sessions):
    holder, waiter = sessions.connect(), sessions.connect()
    holder.execute(f"BEGIN; {UPDATE}")
    blocked = sessions.start_blocked_statement(waiter, "ALTER TABLE totals ADD note text")
    assert sessions.read_activity(waiter, "state, wait_event, pg_blocking_pids(pid)") == (
        "active",
        "relation",
        [holder.pid],
    )
    assert sessions.read_activity(holder, "pg_blocking_pids(pid)") == ([],)
    locks = sessions.monitor.execute(
        """SELECT DISTINCT pid, granted, waitstart IS NULL OR NOT granted FROM pg_locks
        WHERE locktype = 'relation' AND relation = 'totals'::regclass"""
    )
    assert set(locks) == {(holder.pid, True, True), (waiter.pid, False, True)}
    assert fetch_value(sessions.monitor, "SELECT pg_cancel_backend(%s)", waiter.pid)
    with expect_error("57014"):
        blocked.result()
    # A cancellation of an idle session has no effect.
    assert fetch_value(waiter, "SELECT pg_cancel_backend(%s)", holder.pid)
    assert sessions.read_activity(holder, "state") == ("idle in transaction",)


@pytest.mark.parametrize("sql", ["SELECT pg_sleep(600)", f"{UPDATE}; COMMIT"])
def test_termination_ends_a_running_statement_and_rolls_back(sessions, sql):
    holder, client = sessions.connect(), sessions.connect()
    holder.execute(f"BEGIN; {UPDATE}")
    client.execute("BEGIN; CREATE TABLE uncommitted (id int)")
    running = sessions.executor.submit(client.execute, sql)
    wait_until(lambda: sessions.read_activity(client, "state, query") == ("active", sql))
    assert fetch_value(sessions.monitor, "SELECT pg_terminate_backend(%s, 60000)", client.pid)
    assert sessions.read_activity(client, "pid") is None
    with pytest.raises(psycopg.OperationalError, match="due to administrator command"):
        running.result()
    assert fetch_value(sessions.monitor, "SELECT to_regclass('uncommitted')") is None


def test_termination_ends_a_client_that_does_not_read(sessions):
    client = sessions.connect()
    client.pgconn.send_query(b"SELECT repeat('x', 10000) FROM generate_series(1, 100000)")
    wait_until(lambda: sessions.read_activity(client, "state") == ("active",))
    assert fetch_value(sessions.monitor, "SELECT pg_terminate_backend(%s, 60000)", client.pid)


def test_termination_applies_only_to_the_selected_rows(sessions):
    kept = sessions.connect(application_name="kept")
    for sql in [
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'ended'",
        "SELECT true FROM pg_stat_activity WHERE application_name ~ 'ended' AND "
        "pg_terminate_backend(pid)",
        "SELECT pg_terminate_backend(pid) FROM (SELECT pid FROM pg_stat_activity "
        "ORDER BY application_name = 'ended' DESC LIMIT 1) first_row",
    ]:
        ended = sessions.connect(application_name="ended")
        assert sessions.monitor.execute(sql).fetchall() == [(True,)]
        assert read_fatal_error(ended) == ["57P01"]
        assert fetch_value(kept, "SELECT 1") == 1


@only_on_fenceline
def test_call_with_an_effect_is_refused_beside_a_limit(sessions):
    for sql in [
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity ORDER BY xact_start LIMIT 1",
        "SELECT id FROM totals WHERE pg_try_advisory_lock(id) LIMIT 1",
    ]:
        with expect_error("0A000"):
            sessions.monitor.execute(sql)


def test_user_sees_and_ends_only_sessions_of_the_same_role(sessions):
    alice, other_alice, bob = (sessions.connect(user) for user in ["alice", "alice", "bob"])
    alice.execute("SELECT 'private'")
    columns = "usename, state, query, query_start IS NULL, client_port IS NULL"
    visible = ("alice", "idle", "SELECT 'private'", False, False)
    assert sessions.read_activity(alice, columns, other_alice) == visible
    hidden = ("alice", None, "<insufficient privilege>", True, True)
    assert sessions.read_activity(alice, columns, bob) == hidden
    for function in ["pg_cancel_backend", "pg_terminate_backend"]:
        for process_id in [alice.pid, sessions.monitor.info.backend_pid]:
            with expect_error("42501"):
                bob.execute(f"SELECT {function}({process_id})")
    assert fetch_value(alice, "SELECT pg_terminate_backend(%s)", other_alice.pid)
    assert read_fatal_error(other_alice) == ["57P01"]


def test_unknown_process_gives_a_warning(sessions):
    warnings = []
    sessions.monitor.add_notice_handler(lambda notice: warnings.append(notice.sqlstate))
    sql = "SELECT pg_cancel_backend(p), pg_terminate_backend(p) FROM (VALUES (2000000000)) v(p)"
    assert sessions.monitor.execute(sql).fetchall() == [(False, False)]
    assert warnings == ["01000", "01000"]


@pytest.mark.parametrize("is_idle", [True, False])
def test_transaction_timeout_ends_the_session(sessions, is_idle):
    client = sessions.connect()
    client.execute("SET transaction_timeout = '1h'")
    assert fetch_value(client, "SHOW transaction_timeout") == "1h"
    total = fetch_value(client, "SELECT total FROM totals")
    raw_client = RawClient(client)
    sql = f"""BEGIN; {UPDATE}; SET transaction_timeout = 0; SET transaction_timeout = 200;
        SELECT pg_sleep({0 if is_idle else 600})"""
    raw_client.send_messages([make_query(sql)])
    while (reply := raw_client.read_reply())[0] != b"E":
        pass
    raw_client.close()
    assert reply[1] == b"25P04"
    assert fetch_value(sessions.monitor, f"{UPDATE} RETURNING total") == total + 1


@only_on_fenceline
def test_documented_queries_free_a_blocked_job(system, sessions):
    page = (ROOT_DIRECTORY / "docs/sessions.md").read_text()
    diagnosis, remedy = re.findall(r"```sql\n(.*?)```", page, re.DOTALL)[:2]
    holder = sessions.connect("alice")
    job = sessions.connect(application_name="hourly-job")
    holder.execute(f"BEGIN; {UPDATE}")
    blocked = sessions.start_blocked_statement(job, "CREATE INDEX ON totals (total)")
    fields = system.run_psql(diagnosis).stdout.strip().split("|")
    assert fields[:5] == [
        str(job.pid),
        "hourly-job",
        str(holder.pid),
        "alice",
        "idle in transaction",
    ]
    assert fields[-1] == f"BEGIN; {UPDATE}"
    assert system.run_psql(remedy, "-v", f"blocker={holder.pid}").stdout == "t\n"
    assert blocked.result().statusmessage == "CREATE INDEX"


def test_termination_reports_its_cause_over_tls(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    create_certificate("127.0.0.1", certificate, key)
    cluster = start_cluster(f"--tls-certificate={certificate}", f"--tls-key={key}", replicas=0)
    with Sessions(cluster) as sessions:
        client = sessions.connect(sslmode="require")
        assert fetch_value(sessions.monitor, "SELECT pg_terminate_backend(%s)", client.pid)
        assert read_fatal_error(client) == ["57P01"]
