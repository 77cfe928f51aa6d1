"""Servers on a store that is non-atomic, stalls or lists slowly, and with an ambiguous URL."""

import itertools
import time

import psycopg
import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    LONG_LEASE,
    OBJECT_KEYS,
    restart_without_cache,
    wait_for_fault,
)
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until


def read_refusal(server):
    """Starts `server`, which must exit before it is ready. Returns the last line of its log."""
    server.start()
    wait_until(lambda: server.process.poll() is not None or server.get_role())
    assert server.process.poll() == 1
    server.kill()
    return server.read_log().splitlines()[-1]


@pytest.mark.parametrize("prefix", ["tenant#2", "tenant?2", "tenant%2", "../tenant"])
def test_ambiguous_store_url_is_refused(start_workload, prefix):
    deployment = start_workload(candidates=0, replicas=0).cluster
    deployment.options[0] = f"--store=s3://{BUCKET}/{prefix}"
    assert "must not contain" in read_refusal(deployment.add_server("candidate"))
    assert deployment.store.list_keys() == {}


def test_refusal_of_a_non_atomic_store_stands_until_it_is_deleted(start_workload):
    deployment = start_workload(candidates=0, replicas=0).cluster
    deployment.store.set_profile("s3")
    fault = deployment.store.add_fault("non_atomic_preconditions", delay_ms=50)
    assert "atomically" in read_refusal(deployment.add_server("candidate"))
    deployment.store.remove_fault(fault)

    candidate = deployment.add_server("candidate")
    assert 'delete the object "store-refusal"' in read_refusal(candidate)
    client = create_s3_client(deployment.endpoint)
    client.delete_object(Bucket=BUCKET, Key=f"{KEY_PREFIX}store-refusal")
    candidate.restart()


@pytest.mark.parametrize("primary_count", [0, 1])
def test_violation_in_a_late_round_precedes_any_write_of_the_lease(start_workload, primary_count):
    deployment = start_workload(candidates=primary_count, replicas=0).cluster
    candidate = deployment.add_server("candidate")
    selection = {"method": "PUT", "access_key": candidate.name}
    # The candidate has joined the cluster by then. The check has at least 350 writes.
    deployment.store.add_fault("ignore_preconditions", key="*/probes/*", skip=250, **selection)
    lease_writes = deployment.store.add_fault("hold_before", key="*/lease", **selection)
    assert "atomically" in read_refusal(candidate)
    assert "store-refusal" in deployment.list_keys()
    assert deployment.store.get_fault(lease_writes)["matched"] == 0


@pytest.mark.parametrize(
    ("action", "key"),
    [("hold_before", "*.parquet"), ("hold_before", LOG_KEYS), ("hold_after", LOG_KEYS)],
    ids=["upload", "slot_request", "slot_response"],
)
def test_commit_succeeds_once_although_a_write_stalls(start_workload, action, key):
    # With this lease, the deadline of a slot's write is 40 s, and that of an upload is 20 s.
    deployment = start_workload(LONG_LEASE, candidates=1, replicas=1).cluster
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE events (id integer)")
        hold = deployment.store.add_fault(action, method="PUT", key=key, count=1)
        start_time = time.monotonic()
        connection.execute("INSERT INTO events VALUES (1)")
        assert time.monotonic() - start_time < 15
        assert deployment.store.get_fault(hold)["held"] == 1
        deployment.store.remove_fault(hold)
        connection.execute("INSERT INTO events VALUES (2)")
    restart_without_cache(deployment.replicas[0])
    with deployment.connect("replica-1") as connection:
        assert connection.execute("SELECT id FROM events ORDER BY id").fetchall() == [(1,), (2,)]


def test_commit_succeeds_once_after_a_transient_refusal(start_workload):
    deployment = start_workload(LONG_LEASE, candidates=1, replicas=0).cluster
    refusals = [(409, "OperationAborted"), (409, "ConditionalRequestConflict"), (408, "Timeout")]
    cases = list(itertools.product(["error", "late_write"], [OBJECT_KEYS, LOG_KEYS], refusals))
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE events (id integer)")
        for index, (action, key, (status, code)) in enumerate(cases):
            fault = deployment.store.add_fault(
                action, method="PUT", key=key, status=status, code=code, count=1
            )
            connection.execute("INSERT INTO events VALUES (%s)", [index])
            assert deployment.store.get_fault(fault)["injected"] == 1
            deployment.store.remove_fault(fault)
    deployment.add_server("replica").restart()
    with deployment.connect("replica-1") as connection:
        rows = connection.execute("SELECT id FROM events ORDER BY id").fetchall()
    assert rows == [(index,) for index in range(len(cases))]


@pytest.mark.parametrize(
    ("status", "code", "remedy"),
    [
        (403, "InvalidObjectState", "the object is archived: restore it"),
        (403, "RequestTimeTooSkewed", "synchronize both"),
        (307, "TemporaryRedirect", "set AWS_REGION"),
        (400, "ExpiredToken", "renew them at their source"),
    ],
)
def test_client_and_log_get_the_remedy_for_a_lasting_refusal(start_workload, status, code, remedy):
    deployment = start_workload(
        "--memory-cache=0", "--disk-cache=0", candidates=1, replicas=0
    ).cluster
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE events (id integer); INSERT INTO events VALUES (1), (2)")
        fault = deployment.store.add_fault(
            "error", method="GET", key="*.parquet", status=status, code=code
        )
        with pytest.raises(psycopg.errors.SerializationFailure, match=f"{code}.*{remedy}"):
            connection.execute("SELECT id FROM events")
        wait_until(lambda: remedy in deployment.candidates[0].read_log())
        deployment.store.remove_fault(fault)
        assert connection.execute("SELECT sum(id) FROM events").fetchone() == (3,)


def test_truncation_and_collection_continue_with_slow_listings(start_workload):
    deployment = start_workload(*EAGER_COLLECTION, candidates=1, replicas=0).cluster
    deployment.store.set_listing_delay(0)
    deployment.store.add_fault("hold_before", method="LIST", delay_ms=3500)
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE events (id integer)")
        slot_key = max(deployment.list_keys("log/"))
        # The collector finds the uploads of an earlier epoch only by listing.
        old_keys = deployment.list_keys("objects/")
        hold = deployment.store.add_fault("hold_after", method="PUT", key=OBJECT_KEYS)
        connection.pgconn.send_query(b"INSERT INTO events VALUES (1)")
        wait_for_fault(deployment.store, hold)
        deployment.candidates[0].kill()
        connection.close()
    deployment.store.remove_fault(hold)
    abandoned_keys = deployment.list_keys("objects/") - old_keys
    assert abandoned_keys
    deployment.candidates[0].restart()
    wait_until(lambda: deployment.list_keys().isdisjoint({slot_key, *abandoned_keys}))


def test_failing_listing_is_logged_before_its_deadline(start_workload):
    deployment = start_workload(*EAGER_COLLECTION, candidates=1, replicas=0).cluster
    deployment.store.add_fault("error", method="LIST", key=LOG_KEYS)
    with deployment.connect() as connection:
        for index in range(3):
            connection.execute(f"CREATE TABLE events_{index} (id integer)")
    wait_until(lambda: "%2Flog%2F: status=500" in deployment.candidates[0].read_log())


@pytest.mark.uninstrumented("the candidates must be able to exceed the store's limit")
def test_candidates_that_start_together_stay_within_the_limit(start_deployment):
    deployment = start_deployment("--store-request-limit=200", candidates=3, replicas=0)
    for candidate in deployment.candidates:
        candidate.kill()
    deployment.store.set_request_limit(200)
    for candidate in deployment.candidates:
        candidate.start()
    wait_until(
        lambda: (
            deployment.store.get_statistics()["throttled"]
            or all(candidate.get_role() for candidate in deployment.candidates)
        ),
        timeout_s=120,
    )
    assert deployment.store.get_statistics()["throttled"] == 0
