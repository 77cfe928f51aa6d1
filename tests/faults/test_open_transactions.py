"""Sessions and transactions that are open when their server loses its role, or stops."""

import contextlib
import signal
import time

import psycopg
import pytest
from faults.clients import fetch_value
from faults.fault_steps import LONG_LEASE, add_commit_fault
from support.statements import expect_error
from support.waiting import wait_until

# The pool of asyncpg sends it within each call.
POOL_RESET = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"
COMMIT_LSN_QUERIES = [
    "SELECT pg_catalog.fenceline_commit_lsn()",
    "SELECT * FROM fenceline_commit_lsn()",
    "select * from pg_catalog.fenceline_commit_lsn() as result",
    "SELECT lsn FROM fenceline_commit_lsn() lsn",
    'SELECT CAST("fenceline_commit_lsn"() AS bigint) "LSN"',
]
TABLES = """CREATE TABLE checking (amount int); CREATE TABLE savings (amount int);
    INSERT INTO checking VALUES (100); INSERT INTO savings VALUES (0)"""
TRANSFER = "UPDATE checking SET amount = 0; UPDATE savings SET amount = 100"
STATEMENTS = [
    "SELECT checking.amount + savings.amount FROM checking, savings",
    "DELETE FROM checking WHERE amount = 0",
    "COMMIT",
]


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def open_connection(stack, deployment, sql):
    connection = stack.enter_context(contextlib.closing(deployment.connect()))
    connection.execute(sql)
    return connection


def switch_primary(deployment):
    primary = deployment.wait_for_primary()
    primary.process.send_signal(signal.SIGUSR1)
    deployment.wait_for_primary(excluded=primary)


def assert_locks_are_lost(holder, statements):
    for statement in statements:
        holder.execute("ROLLBACK TO locked")
        with expect_error("40001"):
            holder.execute(statement)


@pytest.mark.parametrize("switches_back", [False, True])
def test_takeover_fails_a_lock_holder(start_deployment, stack, switches_back):
    deployment = start_deployment("--lease-period=8s", replicas=0)
    observer = open_connection(stack, deployment, TABLES)
    holder = open_connection(
        stack, deployment, "BEGIN; SELECT * FROM checking FOR UPDATE; SAVEPOINT locked"
    )
    switch_primary(deployment)
    lsn = fetch_value(open_connection(stack, deployment, TRANSFER), "SELECT fenceline_commit_lsn()")
    observer.execute("SET fenceline.replay_timeout = '60s'")
    wait_until(lambda: fetch_value(observer, "SELECT fenceline_replay_lsn()") >= lsn)
    if switches_back:
        switch_primary(deployment)
    assert_locks_are_lost(holder, STATEMENTS if switches_back else STATEMENTS[::2])


@pytest.mark.uninstrumented(reason="it waits 30 s for the commit timeout")
def test_late_commit_fails_a_lock_holder(start_deployment, stack):
    deployment = start_deployment("--lease-period=60s", candidates=1, replicas=0)
    writer = open_connection(stack, deployment, TABLES)
    fault = add_commit_fault(deployment.store, "error")
    with expect_error("08007"):
        writer.execute(f"SELECT pg_advisory_xact_lock(1); {TRANSFER}")
    holder = open_connection(
        stack, deployment, "BEGIN; SELECT * FROM checking FOR UPDATE; SAVEPOINT locked"
    )
    advisory_holder = open_connection(stack, deployment, "SELECT pg_advisory_lock(1)")
    amount = fetch_value(advisory_holder, "TABLE savings")
    deployment.store.remove_fault(fault)
    wait_until(lambda: fetch_value(writer, "TABLE savings") == 100)
    with pytest.raises(psycopg.OperationalError):
        advisory_holder.execute(f"UPDATE savings SET amount = {amount} + 1")
    assert fetch_value(writer, "TABLE savings") == 100
    assert_locks_are_lost(holder, STATEMENTS)
    assert holder.execute(STATEMENTS[1]).rowcount == 1


def test_primary_without_the_store_sends_writers_elsewhere(start_deployment, stack):
    deployment = start_deployment("--lease-period=8s", candidates=1, replicas=0)
    client = open_connection(stack, deployment, TABLES)
    client.execute("SET fenceline.replay_timeout = '10ms'")
    client.execute("PREPARE add_row (int) AS INSERT INTO checking VALUES ($1)")
    holder = open_connection(stack, deployment, "BEGIN; SELECT * FROM savings FOR UPDATE")
    deployment.store.add_fault("disconnect")
    wait_until(lambda: fetch_value(client, "SHOW in_hot_standby") == "on")
    for statement in [
        "INSERT INTO checking VALUES (1)",
        "WITH one AS (SELECT 1) INSERT INTO unknown_table TABLE one",
        "SELECT * FROM checking FOR SHARE",
        "EXECUTE add_row (1)",
        "EXPLAIN ANALYZE INSERT INTO checking VALUES (1)",
        "BEGIN READ WRITE",
    ]:
        with expect_error("25006"):
            client.execute(statement)
    with expect_error("40001"):
        client.execute("TABLE checking")
    with expect_error("40001"):
        holder.execute("COMMIT")
    assert fetch_value(client, "SELECT fenceline_commit_lsn()") > 0
    client.rollback()
    client.execute(POOL_RESET)
    client.execute("SELECT fenceline_commit_lsn() lsn")
    for query in COMMIT_LSN_QUERIES:
        assert fetch_value(client, query) > 0
    with expect_error("40001"):
        client.execute("SELECT * FROM fenceline_commit_lsn() NATURAL JOIN checking")
    client.autocommit = False
    assert fetch_value(client, "SELECT fenceline_commit_lsn()") > 0


@pytest.mark.parametrize("autocommit", [True, False])
def test_stopping_server_answers_what_follows_a_commit(start_deployment, stack, autocommit):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=0)
    (server,) = deployment.candidates
    client = open_connection(stack, deployment, TABLES)
    # After a DROP, psycopg deallocates this statement within the same call.
    client.execute("TABLE checking", prepare=True)
    client.execute("BEGIN")
    open_connection(stack, deployment, "BEGIN")
    idle = open_connection(stack, deployment, "SELECT 1")
    server.process.send_signal(signal.SIGTERM)
    with pytest.raises(psycopg.OperationalError):
        wait_until(lambda: not fetch_value(idle, "SELECT 1"))
    try:
        client.execute("DROP TABLE savings; COMMIT")
        client.execute(POOL_RESET)
        client.autocommit = autocommit
        assert fetch_value(client, "SELECT fenceline_commit_lsn()") > 0
        for query in COMMIT_LSN_QUERIES:
            assert fetch_value(client, query) > 0
        # JDBC's `autosave` encloses each query in a savepoint.
        client.execute("BEGIN; SAVEPOINT s; SELECT fenceline_commit_lsn(); RELEASE s")
    except psycopg.Error as error:
        # On a slow machine, the server steps down and exits first.
        # libpq can report 57P01 without its code, as part of a connection error.
        assert "did not run the statement" not in str(error)


def test_former_primary_reports_a_commit_in_a_read_write_transaction(start_deployment, stack):
    deployment = start_deployment(LONG_LEASE, replicas=0)
    client = open_connection(stack, deployment, TABLES)
    deployment.candidates[0].process.send_signal(signal.SIGUSR1)
    deployment.wait_for_primary(excluded=deployment.candidates[0])
    client.execute(POOL_RESET)
    client.execute("BEGIN READ WRITE")
    assert fetch_value(client, "SELECT fenceline_commit_lsn()") > 0
    with expect_error("25006"):
        client.execute(TRANSFER)


@pytest.mark.parametrize("loses_store", [False, True], ids=["switchover", "lost_store"])
def test_refused_write_ends_a_session_of_the_former_primary(start_deployment, stack, loses_store):
    deployment = start_deployment("--lease-period=4s", replicas=0)
    primary, standby = deployment.candidates
    writes = [TRANSFER, "BEGIN READ WRITE", "CREATE TABLE t (id int)"]
    writes.append(
        "SELECT * FROM savings FOR UPDATE" if loses_store else "SELECT pg_advisory_lock(1)"
    )
    open_connection(stack, deployment, TABLES)
    pool = [open_connection(stack, deployment, "SELECT 1") for _ in writes]
    idle, in_block = (open_connection(stack, deployment, "SELECT 1") for _ in range(2))
    idle_time = time.monotonic()
    with deployment.connect(standby.name) as reader:
        for _ in range(2):
            with expect_error("25006"):
                reader.execute(TRANSFER)
    with expect_error("25006"):
        pool[0].execute(f"BEGIN READ ONLY; {TRANSFER}")
    pool[0].rollback()

    if loses_store:
        deployment.store.add_fault("disconnect", access_key=primary.name)
    else:
        primary.process.send_signal(signal.SIGUSR1)
    deployment.wait_for_primary(excluded=primary)
    wait_until(lambda: time.monotonic() > idle_time + 0.1)
    for connection, write in zip(pool, writes, strict=True):
        assert fetch_value(connection, "SHOW in_hot_standby") == "on"
        # Only the first refusal of a busy client leaves the connection open.
        for _ in range(2):
            if not connection.closed:
                with pytest.raises(psycopg.Error, match="primary|during recovery"):
                    connection.execute(write)
        assert connection.closed
    with pytest.raises(psycopg.Error, match="not the primary"):
        idle.execute(TRANSFER)
    assert idle.closed
    with expect_error("25006"):
        in_block.execute(f"BEGIN; {TRANSFER}")
    with pytest.raises(psycopg.OperationalError):
        in_block.rollback()


def test_former_primary_refuses_a_pipeline_with_its_sqlstate(start_deployment, stack):
    deployment = start_deployment(replicas=0)
    primary = deployment.candidates[0]
    open_connection(stack, deployment, "CREATE TABLE notes (id int)")
    single, *pool = (open_connection(stack, deployment, "SELECT 1") for _ in range(4))
    idle_time = time.monotonic()
    primary.process.send_signal(signal.SIGUSR1)
    deployment.wait_for_primary(excluded=primary)
    wait_until(lambda: time.monotonic() > idle_time + 0.1)
    insertion = "INSERT INTO notes VALUES (%s)"
    for connection, row_count in zip(pool, (2, 10, 1000), strict=True):
        with expect_error("25006"):
            connection.cursor().executemany(insertion, [(1,)] * row_count)
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT 1")
    with pytest.raises(psycopg.Error, match="not the primary"):
        single.execute(insertion, (1,))
    assert single.closed


SET_LATEST = "SELECT set_config('fenceline.read_consistency', 'latest', true)"


def test_latest_applies_after_repeatable_read_has_a_snapshot(start_deployment, stack):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=1)
    writer = open_connection(stack, deployment, TABLES)
    reader = stack.enter_context(contextlib.closing(deployment.connect("replica-1")))
    reader.execute("SET fenceline.replay_timeout = '60s'")
    deployment.candidates[0].proxy.block_traffic()

    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT set_config('app.id', '1', true)")
    writer.execute(TRANSFER)
    reader.execute(SET_LATEST)
    assert fetch_value(reader, "TABLE savings") == 100
    writer.execute("UPDATE savings SET amount = 200")
    assert fetch_value(reader, "TABLE savings") == 100

    reader.execute("COMMIT AND CHAIN; TABLE checking")
    writer.execute("UPDATE savings SET amount = 300")
    reader.execute(SET_LATEST)
    with expect_error("40001"):
        reader.execute("TABLE savings")
