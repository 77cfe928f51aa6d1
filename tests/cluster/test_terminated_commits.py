"""No error that means "nothing changed" follows a commit within its request."""

import contextlib
import signal

import pytest
from support.compared_sessions import LONG_LEASE_OPTIONS, fetch_value
from support.protocol_messages import FLUSH, SYNC, RawClient, make_close, make_query, make_run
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
