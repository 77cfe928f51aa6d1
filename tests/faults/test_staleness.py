"""A server that cannot confirm its position refuses after --max-staleness, and then resumes."""

import contextlib
import signal
import socket
import struct
import time

import psycopg
import pytest
from faults.deployment import HTTP_PORT, KEY_PREFIX, SQL_PORT, send_get_request
from faults.fault_steps import SHORT_LEASE, add_request_counter, wait_for_fault
from support.bucket_alias import BUCKET_ALIAS, start_alias_proxy
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

MAX_STALENESS = 4
OMISSION_TIMEOUT_S = 5
STALENESS_OPTION = f"--max-staleness={MAX_STALENESS}s"
METRIC = "fenceline_staleness_seconds"


def isolate_replica(deployment, action="error"):
    """Cuts replica-1 off from the store and the candidates, and returns the store's fault."""
    for candidate in deployment.candidates:
        candidate.proxy.block_traffic()
    return deployment.store.add_fault(action, access_key="replica-1")


def try_query(connection, statement="SELECT count(*) FROM secrets"):
    """Returns False if the server refuses because of its staleness."""
    try:
        connection.execute(statement)
    except psycopg.errors.SerializationFailure as error:
        assert "max_staleness_ms" in str(error)
        return False
    return True


def create_cached_table(deployment, server):
    """Returns a connection to `server`, which has the table `secrets` in its cache."""
    with deployment.connect() as primary:
        primary.execute("CREATE TABLE secrets (id bigint PRIMARY KEY)")
        primary.execute("INSERT INTO secrets VALUES (1)")
    connection = deployment.connect(server.name)
    connection.execute("SET fenceline.read_consistency = 'latest'")
    connection.execute("SELECT * FROM secrets")
    connection.execute("RESET fenceline.read_consistency")
    assert try_query(connection)
    return connection


def assert_refuses(server, connection):
    for statement in ("SELECT * FROM secrets WHERE id = 1", "SELECT sum(id) FROM secrets"):
        assert not try_query(connection, statement)
    with pytest.raises(psycopg.errors.SerializationFailure):
        with connection.cursor().copy("COPY secrets TO STDOUT") as copy:
            list(copy)
    assert read_login_sqlstate(server) == "57P03"
    assert server.get_role() is None
    assert send_get_request(server.host, HTTP_PORT, "/health")
    assert server.get_metric(METRIC) > MAX_STALENESS


def read_login_sqlstate(server):
    """libpq does not expose the SQLSTATE of a failed connection attempt."""
    parameters = b"user\0admin\0database\0fenceline\0\0"
    with socket.create_connection((server.host, SQL_PORT), timeout=60) as connection:
        connection.sendall(struct.pack("!ihh", 8 + len(parameters), 3, 0) + parameters)
        with connection.makefile("rb") as stream:
            message_type, size = struct.unpack("!ci", stream.read(5))
            fields = stream.read(size - 4).split(b"\0")
    assert message_type == b"E"
    return next(field[1:].decode() for field in fields if field.startswith(b"C"))


def assert_answers_for(connection, duration):
    end_time = time.monotonic() + duration
    wait_until(lambda: not try_query(connection) or time.monotonic() > end_time)
    assert time.monotonic() > end_time


@pytest.mark.parametrize("store_action", ["error", "hold_before"])
def test_isolated_replica_refuses_and_resumes(start_workload, store_action):
    workload = start_workload(STALENESS_OPTION, replicas=1)
    deployment, replica = workload.cluster, workload.cluster.replicas[0]
    connection = create_cached_table(deployment, replica)
    workload.start_all()
    assert replica.get_metric(METRIC) < MAX_STALENESS

    fault = isolate_replica(deployment, store_action)
    with deployment.connect() as primary:
        primary.execute("DROP TABLE secrets")
    drop_time = time.monotonic()

    def is_refused():
        start_time = time.monotonic()
        is_answered = try_query(connection)
        assert not is_answered or start_time < drop_time + MAX_STALENESS
        return not is_answered

    wait_until(is_refused)
    assert_refuses(replica, connection)
    wait_until(lambda: "refusing queries" in replica.read_log())
    workload.wait_for_changes()
    # The standby has lost only the primary, and reads the log in the store.
    assert deployment.candidates[1].get_role() == "standby"

    deployment.store.remove_fault(fault)
    replica.wait_until_ready()
    with contextlib.closing(connection), pytest.raises(psycopg.errors.UndefinedTable):
        wait_until(lambda: try_query(connection))
    for candidate in deployment.candidates:
        candidate.proxy.restore_traffic()
    workload.wait_for_reads(replica.name)
    workload.check_history()


def test_replica_without_the_store_is_confirmed_by_the_primary(start_workload):
    deployment = start_workload(STALENESS_OPTION, replicas=1).cluster
    with create_cached_table(deployment, deployment.replicas[0]) as connection:
        deployment.store.add_fault("error", access_key="replica-1")
        assert_answers_for(connection, 1.5 * MAX_STALENESS)


def test_messages_buffered_during_a_pause_confirm_nothing(start_workload):
    deployment = start_workload(STALENESS_OPTION, candidates=1, replicas=1).cluster
    replica = deployment.replicas[0]
    with create_cached_table(deployment, replica) as connection:
        replica.pause_process()
        # Meanwhile the primary's heartbeats accumulate in the replica's socket.
        time.sleep(1)
        isolate_replica(deployment)
        time.sleep(MAX_STALENESS - 1)
        replica.resume_process()
        assert_refuses(replica, connection)


@pytest.mark.parametrize("clock", ["boot", "wall"])
def test_suspension_counts_as_staleness(start_workload, clock):
    deployment = start_workload(candidates=1, replicas=1, has_adjustable_clocks=True).cluster
    replica = deployment.replicas[0]
    with create_cached_table(deployment, replica) as connection:
        isolate_replica(deployment)
        replica.set_clock_offset(clock, 60)
        assert_refuses(replica, connection)
        deployment.candidates[0].proxy.restore_traffic()
        wait_until(lambda: try_query(connection))


def test_store_outage_stops_reads_only_after_a_candidate_dies(start_workload):
    workload = start_workload(STALENESS_OPTION, SHORT_LEASE, replicas=1)
    deployment, replica = workload.cluster, workload.cluster.replicas[0]
    connection = create_cached_table(deployment, replica)
    workload.start_all()

    deployment.emulator.kill()
    assert_answers_for(connection, 2.5 * MAX_STALENESS)
    assert [server.get_role() for server in deployment.candidates] == ["standby", "standby"]

    deployment.candidates[1].kill()
    wait_until(lambda: not try_query(connection))
    assert_refuses(replica, connection)
    wait_until(lambda: deployment.candidates[0].get_role() is None)

    deployment.start_store()
    with contextlib.closing(connection):
        wait_until(lambda: try_query(connection))
    deployment.candidates[1].restart()
    workload.wait_for_changes()
    workload.check_history()


@pytest.mark.uninstrumented(reason="waits until the servers may forget the standby")
@pytest.mark.parametrize("is_stopped", [False, True], ids=["unreachable", "stopped"])
def test_store_outage_stops_reads_unless_an_absent_standby_has_stopped(
    start_deployment, is_stopped
):
    deployment = start_deployment(STALENESS_OPTION, replicas=1)
    standby, replica = deployment.candidates[1], deployment.replicas[0]
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        # The replica learns of the standby from the answers to its probes.
        assert_answers_for(connection, MAX_STALENESS)
        if is_stopped:
            standby.process.terminate()
        else:
            standby.pause_process()
        wait_until(lambda: deployment.count_followers() == 1)
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        if is_stopped:
            assert_answers_for(connection, 2 * MAX_STALENESS)
        else:
            wait_until(lambda: not try_query(connection))


@pytest.mark.uninstrumented(reason="waits until the servers may forget the former primary")
def test_reads_continue_in_an_outage_after_a_stop_that_only_the_lease_records(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, replicas=1)
    (primary, successor), (replica,) = deployment.candidates, deployment.replicas
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        # This primary releases the lease, and answers no probe with DEPARTING.
        primary.proxy.block_traffic()
        primary.process.terminate()
        wait_until(lambda: successor.get_role() == "primary")
        wait_until(lambda: try_query(connection))
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        assert_answers_for(connection, 2 * MAX_STALENESS)


@pytest.mark.uninstrumented(reason="waits until the servers may forget the former primary")
def test_store_outage_stops_reads_if_a_former_primary_is_only_paused(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, replicas=1)
    (primary, _), (replica,) = deployment.candidates, deployment.replicas
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        # It releases the lease, and never learns of its successor.
        deployment.store.add_fault("error", method="GET", key="*/lease", access_key=primary.name)
        primary.process.send_signal(signal.SIGUSR1)
        primary.proxy.block_traffic()
        deployment.wait_for_primary(excluded=primary)
        primary.pause_process()
        wait_until(lambda: try_query(connection))
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        wait_until(lambda: not try_query(connection))


def record_peer_messages(server):
    """Returns a list that receives each later message to the peer port of `server`."""
    messages = []
    server.proxy.rewrite_inbound_data = lambda data: messages.append(data) or data
    return messages


def wait_for_probes(server):
    """Waits for more messages to the peer port of `server` than its TLS handshakes take."""
    messages = record_peer_messages(server)
    wait_until(lambda: len(messages) >= 16)


@pytest.mark.uninstrumented(reason="waits until the servers may forget the former primary")
def test_store_outage_stops_reads_if_a_stopped_primary_has_restarted(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, replicas=1)
    (primary, successor), (replica,) = deployment.candidates, deployment.replicas
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        acquisition_fault = deployment.store.add_fault(
            "error", method="PUT", key="*/lease", access_key=successor.name
        )
        primary.process.terminate()
        primary.process.wait()
        # The new process answers probes, but does not follow the successor.
        deployment.store.add_fault("error", key="*/lease", access_key=primary.name)
        primary.kill()
        primary.start()
        wait_until(lambda: "cannot read the log" in primary.read_log())
        wait_for_probes(primary)
        primary.proxy.block_traffic()
        deployment.store.remove_fault(acquisition_fault)
        deployment.wait_for_primary(excluded=primary)
        time.sleep(1.5 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        wait_until(lambda: not try_query(connection))


@pytest.mark.uninstrumented(reason="waits for --max-staleness")
def test_candidate_that_reaches_a_primary_without_the_store_is_awaited(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    (primary,), (replica,) = deployment.candidates, deployment.replicas
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        for server in (primary, replica):
            deployment.store.add_fault("error", access_key=server.name)
        wait_until(lambda: primary.get_role() != "primary")
        successor = deployment.add_server("candidate")
        acquisition_fault = deployment.store.add_fault("error", method="PUT", key="*/lease")
        successor.restart()
        wait_for_probes(successor)
        deployment.store.remove_fault(acquisition_fault)
        wait_until(lambda: successor.get_role() == "primary")
        with deployment.connect(successor.name) as writer:
            writer.execute("DROP TABLE secrets")
        wait_until(lambda: not try_query(connection))


@pytest.mark.uninstrumented(reason="waits for --max-staleness")
def test_standby_with_an_alias_of_the_bucket_is_awaited(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    (primary,), (replica,) = deployment.candidates, deployment.replicas
    with (
        start_alias_proxy(deployment.endpoint) as endpoint,
        contextlib.closing(create_cached_table(deployment, replica)) as connection,
    ):
        standby = deployment.add_server("candidate")
        standby.restart(f"--endpoint={endpoint}", f"--store=s3://{BUCKET_ALIAS}/{KEY_PREFIX}")
        wait_for_probes(standby)
        for server in (primary, replica):
            deployment.store.add_fault("error", access_key=server.name)
        wait_until(lambda: standby.get_role() == "primary")
        wait_until(lambda: not try_query(connection))


def assert_takeover_is_refused(candidate):
    wait_until(
        lambda: "--store-relation=same" in candidate.read_log() or candidate.get_role() == "primary"
    )
    assert candidate.get_role() == "standby"


@pytest.mark.parametrize("evidence", ["clean_stop", "same_peer_address"])
def test_candidate_with_another_endpoint_replaces_a_stopped_holder(start_deployment, evidence):
    deployment = start_deployment(candidates=1, replicas=0)
    (candidate,) = deployment.candidates
    if evidence == "clean_stop":
        candidate.process.terminate()
        assert candidate.process.wait(60) == 0
        candidate = deployment.add_server("candidate")
    with start_alias_proxy(deployment.endpoint) as endpoint:
        candidate.restart(f"--endpoint={endpoint}")
        wait_until(lambda: candidate.get_role() == "primary")


@pytest.mark.uninstrumented(reason="waits for --max-staleness")
def test_successor_of_a_released_lease_is_awaited(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    (primary,), (replica,), store = deployment.candidates, deployment.replicas, deployment.store
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        wait_for_probes(primary)
        # The holder reads `lease` after its release, and cannot acquire it again without that read.
        fault = store.add_fault("error", method="GET", key="*/lease", access_key=primary.name)
        primary.process.send_signal(signal.SIGUSR1)
        wait_for_fault(store, fault, "injected", 4)
        start_store_outage(deployment)
        successor = deployment.add_server("candidate")
        successor.restart()
        wait_until(lambda: successor.get_role() == "primary")
        with deployment.connect(successor.name) as writer:
            writer.execute("DROP TABLE secrets")
        wait_until(lambda: not try_query(connection))


def start_store_outage(deployment):
    """Fails the store requests of the existing servers, once a replica has reached the primary."""
    wait_for_probes(deployment.candidates[0])
    for server in (*deployment.candidates, *deployment.replicas):
        deployment.store.add_fault("error", access_key=server.name)


@pytest.mark.uninstrumented(reason="waits for --max-staleness")
def test_candidate_with_an_alias_that_starts_in_a_store_outage_is_awaited(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    with (
        start_alias_proxy(deployment.endpoint) as endpoint,
        contextlib.closing(create_cached_table(deployment, deployment.replicas[0])) as connection,
    ):
        start_store_outage(deployment)
        successor = deployment.add_server("candidate")
        alias_options = (f"--endpoint={endpoint}", f"--store=s3://{BUCKET_ALIAS}/{KEY_PREFIX}")
        successor.restart(*alias_options)
        assert_takeover_is_refused(successor)
        assert_answers_for(connection, MAX_STALENESS)
        successor.restart(*alias_options, "--store-relation=same")
        wait_until(lambda: successor.get_role() == "primary")
        with deployment.connect(successor.name) as writer:
            writer.execute("DROP TABLE secrets")
        time.sleep(MAX_STALENESS)
        assert not try_query(connection)


def test_candidate_on_a_copy_from_a_store_outage_is_not_awaited(start_deployment):
    deployment = start_deployment(candidates=1, replicas=1)
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    start_store_outage(deployment)
    client = create_s3_client(deployment.endpoint)
    for key in ["lease", "checkpoint", *deployment.list_keys() - {"lease", "checkpoint"}]:
        body = client.get_object(Bucket=BUCKET, Key=KEY_PREFIX + key)["Body"].read()
        client.put_object(Bucket=BUCKET, Key=f"copy/{key}", Body=body)
    candidate = deployment.add_server("candidate")
    messages = record_peer_messages(candidate)
    candidate.restart(f"--store=s3://{BUCKET}/copy")
    assert_takeover_is_refused(candidate)
    candidate.restart(f"--store=s3://{BUCKET}/copy", "--store-relation=copy")
    wait_until(lambda: candidate.get_role() == "primary")
    renewal_counter = add_request_counter(deployment.store, method="PUT", key="copy/lease")
    wait_until(lambda: deployment.store.get_fault(renewal_counter)["matched"] >= 4)
    # A server probes each candidate that it awaits.
    assert not messages


@pytest.mark.uninstrumented(reason="waits until the servers may forget the standby")
def test_standby_that_stops_during_its_start_is_not_awaited(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    with contextlib.closing(create_cached_table(deployment, deployment.replicas[0])) as connection:
        standby = deployment.add_server("candidate")
        deployment.store.add_fault("error", key="*/log/*", access_key=standby.name)
        standby.start()
        wait_for_probes(standby)
        assert_answers_for(connection, MAX_STALENESS)
        standby.process.terminate()
        assert standby.process.wait(60) == 0
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        assert_answers_for(connection, 2 * MAX_STALENESS)


@pytest.mark.uninstrumented(reason="waits until the servers may forget the standby")
def test_replica_that_starts_during_the_stop_of_a_standby_does_not_await_it(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=0)
    standby = deployment.add_server("candidate")
    standby.start()
    wait_for_probes(standby)
    # As if the standby exited between the primary's member list and the replica's first probe.
    standby.proxy.block_traffic()
    replica = deployment.add_server("replica")
    replica.start()
    wait_until(replica.get_role)
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        assert_answers_for(connection, MAX_STALENESS)
        standby.process.terminate()
        assert standby.process.wait(60) == 0
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        assert_answers_for(connection, 2 * MAX_STALENESS)


@pytest.mark.uninstrumented(reason="waits until the servers may forget the standby")
def test_standby_that_restarts_after_a_relayed_stop_is_awaited(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    standby = deployment.add_server("candidate")
    # Each of its processes reaches the primary, but answers no probe.
    standby.proxy.block_traffic()
    standby.restart()
    with contextlib.closing(create_cached_table(deployment, deployment.replicas[0])) as connection:
        wait_until(lambda: deployment.count_followers() == 2)
        standby.process.terminate()
        assert standby.process.wait(60) == 0
        wait_until(lambda: deployment.count_followers() == 1)
        standby.restart()
        wait_until(lambda: deployment.count_followers() == 2)
        standby.kill()
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        wait_until(lambda: not try_query(connection))


@pytest.mark.uninstrumented(reason="waits until the servers may forget the standby")
def test_replica_that_is_paused_during_the_stop_of_a_standby_does_not_await_it(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, replicas=1)
    standby, (replica,) = deployment.candidates[1], deployment.replicas
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        assert_answers_for(connection, MAX_STALENESS)
        replica.pause_process()
        standby.process.terminate()
        assert standby.process.wait(60) == 0
        replica.resume_process()
        wait_until(lambda: try_query(connection))
        assert_answers_for(connection, 2 * OMISSION_TIMEOUT_S)
        deployment.emulator.kill()
        assert_answers_for(connection, 2 * MAX_STALENESS)


def test_zero_is_unlimited(start_workload):
    options = {"candidates": 1, "replicas": 1, "has_adjustable_clocks": True}
    deployment = start_workload("--max-staleness=0", **options).cluster
    replica = deployment.replicas[0]
    with create_cached_table(deployment, replica) as connection:
        isolate_replica(deployment)
        replica.set_clock_offset("boot", 3600)
        assert replica.get_metric(METRIC) > 3600
        assert try_query(connection)
        assert replica.get_role() == "replica"


@pytest.mark.uninstrumented(reason="reproduces an open bug")
@pytest.mark.xfail(
    reason="L87: slots from another endpoint need the store",
    raises=psycopg.errors.SerializationFailure,
    strict=True,
)
def test_replica_with_another_endpoint_answers_in_a_store_outage(start_deployment):
    deployment = start_deployment(STALENESS_OPTION, candidates=1, replicas=1)
    (replica,) = deployment.replicas
    # A leading zero in the port gives another URL of the same emulator.
    origin, _, port = deployment.endpoint.rpartition(":")
    replica.restart(f"--endpoint={origin}:0{port}")
    wait_until(lambda: deployment.count_followers() == 1)
    with contextlib.closing(create_cached_table(deployment, replica)) as connection:
        deployment.store.add_fault("error", access_key=replica.name)
        with deployment.connect() as writer:
            writer.execute("CREATE TABLE unverified (id integer)")
        deployment.emulator.kill()
        end_time = time.monotonic() + 2 * MAX_STALENESS

        def is_last_query_answered():
            """The last query starts after `end_time`, however long this process is suspended."""
            is_last = time.monotonic() > end_time
            assert connection.execute("SELECT count(*) FROM secrets").fetchone() == (1,)
            return is_last

        wait_until(is_last_query_answered)
