"""The answer to a commit is true also if its session or its primary ends meanwhile."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.compared_sessions import LONG_LEASE_OPTIONS, fetch_value
from support.held_commits import hold_commit
from support.protocol_messages import FLUSH, SYNC, RawClient, make_close, make_query, make_run
from support.statements import expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
COMMIT = make_run("COMMIT")
# Each request, and the error that the session's end gives it.
REQUESTS = {
    "extended": ([*COMMIT, SYNC], None),
    "closed_portal": ([*COMMIT, make_close(b"P"), FLUSH, SYNC], None),
    "no_sync": ([*COMMIT, FLUSH], b"08007"),
    "further_execute": ([*COMMIT, *make_run("SELECT 1"), SYNC], b"08007"),
    "further_statement": ([make_query("COMMIT; SELECT fenceline_commit_lsn()")], b"08007"),
}


def read_outcome(client):
    """Returns the first error before ReadyForQuery, as a driver does."""
    while (reply := client.read_reply())[0] not in b"EZ":
        pass
    return reply[1] if reply[0] == b"E" else None


def run_commit(client):
    client.send_messages([make_query("COMMIT")])
    return read_outcome(client)


def commit_during_termination(cluster, cause, messages):
    """Ends a session while its commit awaits the renewal of the lease. Returns the outcome."""
    name = cluster.wait_for_primary()
    log_path = cluster.directory / name / "output.log"
    with cluster.connect(name) as monitor, contextlib.closing(cluster.connect(name)) as payer:
        monitor.execute("CREATE TABLE payments (id int)")
        payer.execute("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO payments VALUES (1)")
        if cause == "timeout":
            payer.execute("SET LOCAL transaction_timeout = '10s'")
        process_id = payer.info.backend_pid
        with contextlib.closing(RawClient(payer)) as client:
            fault = cluster.store.add_fault("hold_after", method="PUT", key="*/lease")
            try:
                client.send_messages(messages)
                wait_until(lambda: cluster.store.get_fault(fault)["held"])
                if cause == "administrator":
                    monitor.execute(f"SELECT pg_terminate_backend({process_id})")
                if cause == "switchover":
                    cluster.send_signal(name, signal.SIGUSR1)
                wait_until(lambda: "terminating connection" in log_path.read_text())
            finally:
                cluster.store.remove_fault(fault)
            return read_outcome(client)


def count_payments(cluster):
    with cluster.connect(cluster.wait_for_primary()) as client:
        return fetch_value(client, "SELECT count(*) FROM payments")


@pytest.mark.parametrize(
    ("cause", "request_name"),
    [
        *(("administrator", name) for name in REQUESTS),
        ("timeout", "extended"),
        ("switchover", "extended"),
    ],
)
def test_session_that_ends_during_its_commit(start_cluster, cause, request_name):
    cluster = start_cluster(*LONG_LEASE_OPTIONS, replicas=0, standbys=int(cause == "switchover"))
    messages, expected = REQUESTS[request_name]
    assert commit_during_termination(cluster, cause, messages) == expected
    assert count_payments(cluster) == 1


@pytest.mark.parametrize(("cause", "sqlstate"), [("administrator", "57P01"), ("timeout", "25P04")])
def test_termination_rolls_back_a_commit_whose_uploads_stall(start_cluster, cause, sqlstate):
    cluster = start_cluster(*LONG_LEASE_OPTIONS, replicas=0)
    with cluster.connect() as monitor, contextlib.closing(cluster.connect()) as job:
        monitor.execute("CREATE TABLE payments (id int); INSERT INTO payments VALUES (1)")
        process_id = job.info.backend_pid
        job.execute("BEGIN; TRUNCATE payments")
        if cause == "timeout":
            job.execute("SET LOCAL transaction_timeout = '5s'")
        with (
            contextlib.closing(RawClient(job)) as client,
            hold_commit(cluster.store, run_commit, client) as commit,
        ):
            if cause == "administrator":
                monitor.execute(f"SELECT pg_terminate_backend({process_id})")
            assert commit.result() == sqlstate.encode()
            monitor.execute("BEGIN; LOCK TABLE payments; ROLLBACK")
        monitor.execute("INSERT INTO payments VALUES (2)")
    assert count_payments(cluster) == 2


def test_index_build_that_loses_its_primary_reports_that_the_index_exists(start_cluster):
    cluster = start_cluster(*LONG_LEASE_OPTIONS, replicas=0, standbys=1)
    name = cluster.wait_for_primary()
    with cluster.connect(name) as builder, ThreadPoolExecutor(1) as executor:
        builder.execute("CREATE TABLE payments AS SELECT generate_series(1, 100000) id")
        fault = cluster.store.add_fault("error", status=503, method="PUT", key="*.index")
        try:
            build = executor.submit(builder.execute, "CREATE INDEX CONCURRENTLY ON payments (id)")
            wait_until(lambda: cluster.store.get_fault(fault)["injected"])
            cluster.send_signal(name, signal.SIGUSR1)
            wait_until(lambda: name != cluster.wait_for_primary())
        finally:
            cluster.store.remove_fault(fault)
        with expect_error("55000") as raised:
            build.result()
    assert '"payments_id_idx" exists' in raised.value.diag.message_detail
