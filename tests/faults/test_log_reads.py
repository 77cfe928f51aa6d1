"""Servers and `verify` read a log that grows, is collected, or gives corrupt responses."""

import contextlib
import threading

import psycopg
import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import EAGER_COLLECTION, LONG_LEASE, add_request_counter, wait_for_fault
from faults.workload import run_in_background
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until


def create_counter(deployment):
    deployment.store.set_listing_delay(0)
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE counter (value integer); INSERT INTO counter VALUES (0)")


def increment_counter(connection):
    """On a loaded machine, the lease can expire briefly."""
    errors = psycopg.errors
    with contextlib.suppress(errors.SerializationFailure, errors.ReadOnlySqlTransaction):
        connection.execute("UPDATE counter SET value = value + 1")


@pytest.mark.uninstrumented(reason="the primary must write slots faster than the others read them")
def test_reads_of_the_log_end_under_continuous_commits(start_deployment):
    deployment = start_deployment(candidates=1, replicas=1)
    (primary,), (replica,) = deployment.candidates, deployment.replicas
    create_counter(deployment)
    deployment.store.add_fault("hold_before", method="PUT", key="*/log/*", delay_ms=5)
    deployment.store.add_fault("hold_before", method="GET", key="*/log/*", delay_ms=60)
    is_stopping = threading.Event()

    def commit_continuously():
        with deployment.connect(primary.name) as connection:
            while not is_stopping.is_set():
                increment_counter(connection)

    writer = run_in_background(commit_continuously)
    try:
        replica.restart()
        with deployment.connect(primary.name) as connection:
            (value,) = connection.execute("SELECT value FROM counter").fetchone()
        with deployment.connect(replica.name) as connection:
            connection.execute("SET fenceline.replay_timeout = '60s'")
            connection.execute("SET fenceline.read_consistency = 'latest'")
            assert connection.execute("SELECT value FROM counter").fetchone()[0] >= value
        assert run_in_background(deployment.run_verify).result(timeout=120).returncode == 0
    finally:
        is_stopping.set()
    writer.result()


def test_primary_repairs_a_damaged_checkpoint(start_deployment):
    deployment = start_deployment(*EAGER_COLLECTION, candidates=1, replicas=0)
    (primary,) = deployment.candidates
    create_counter(deployment)
    client = create_s3_client(deployment.endpoint)
    location = {"Bucket": BUCKET, "Key": f"{KEY_PREFIX}checkpoint"}
    client.put_object(**location, Body=b"damaged")
    with deployment.connect(primary.name) as connection:
        wait_until(
            lambda: (
                increment_counter(connection)
                or client.get_object(**location)["Body"].read() != b"damaged"
            )
        )
    assert "cannot decode the checkpoint" in primary.read_log()
    assert deployment.run_verify().returncode == 0


def test_idle_primary_repairs_a_damaged_checkpoint(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    (primary,) = deployment.candidates
    create_counter(deployment)
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    client = create_s3_client(deployment.endpoint)
    location = {"Bucket": BUCKET, "Key": f"{KEY_PREFIX}checkpoint"}
    # The second repair has no new slot, and rewrites the current snapshot.
    for _ in range(2):
        client.put_object(**location, Body=b"damaged")
        wait_until(lambda: client.get_object(**location)["Body"].read() != b"damaged")
    assert "cannot decode the checkpoint" in primary.read_log()
    primary.restart()
    deployment.wait_for_primary()


def test_standby_takes_over_despite_a_damaged_checkpoint(start_deployment):
    deployment = start_deployment(candidates=2, replicas=0)
    primary, standby = deployment.candidates
    create_counter(deployment)
    primary.kill()
    client = create_s3_client(deployment.endpoint)
    client.put_object(Bucket=BUCKET, Key=f"{KEY_PREFIX}checkpoint", Body=b"damaged")
    wait_until(lambda: standby.get_role() == "primary")


def test_candidate_starts_with_every_commit_despite_a_damaged_checkpoint(start_deployment):
    deployment = start_deployment(*EAGER_COLLECTION, candidates=1, replicas=0)
    (primary,) = deployment.candidates
    create_counter(deployment)
    with deployment.connect(primary.name) as connection:
        wait_until(
            lambda: increment_counter(connection) or f"log/{1:016x}" not in deployment.list_keys()
        )
        (expected_value,) = connection.execute("TABLE counter").fetchone()
    primary.kill()
    client = create_s3_client(deployment.endpoint)
    location = {"Bucket": BUCKET, "Key": f"{KEY_PREFIX}checkpoint"}
    client.put_object(**location, Body=b"damaged")
    primary.restart()
    wait_until(lambda: client.get_object(**location)["Body"].read() != b"damaged")
    with deployment.connect(primary.name) as connection:
        assert connection.execute("TABLE counter").fetchone() == (expected_value,)


@pytest.mark.parametrize("is_deleted", [False, True], ids=["damaged", "deleted"])
def test_idle_primary_replaces_its_snapshot(start_deployment, is_deleted):
    deployment = start_deployment(candidates=1, replicas=0)
    (primary,) = deployment.candidates
    create_counter(deployment)
    client = create_s3_client(deployment.endpoint)
    wait_until(lambda: "checkpoint" in deployment.list_keys())

    def read_checkpoint():
        return client.get_object(Bucket=BUCKET, Key=f"{KEY_PREFIX}checkpoint")["Body"].read()

    old_checkpoint = read_checkpoint()
    snapshot_keys = deployment.list_keys("snapshots/")
    # A further slot gives the next checkpoint another pointer.
    with deployment.connect() as connection:
        connection.execute("UPDATE counter SET value = 1")
    for key in snapshot_keys:
        if is_deleted:
            client.delete_object(Bucket=BUCKET, Key=KEY_PREFIX + key)
        else:
            client.put_object(Bucket=BUCKET, Key=KEY_PREFIX + key, Body=b"damaged")
    wait_until(lambda: read_checkpoint() != old_checkpoint)
    primary.restart()
    with deployment.connect(primary.name) as connection:
        assert connection.execute("TABLE counter").fetchone() == (1,)


@pytest.mark.parametrize("role", ["replica", "candidate"])
def test_starting_server_waits_for_the_replacement_of_a_snapshot(start_deployment, role):
    deployment = start_deployment(LONG_LEASE, "--checkpoint-interval=4", candidates=1, replicas=0)
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    write_fault = deployment.store.add_fault("hold_before", method="PUT", key="*/snapshots/*")
    create_counter(deployment)
    with deployment.connect() as connection:
        connection.execute("UPDATE counter SET value = 1")
    wait_for_fault(deployment.store, write_fault)
    client = create_s3_client(deployment.endpoint)
    for key in deployment.list_keys("snapshots/"):
        client.delete_object(Bucket=BUCKET, Key=KEY_PREFIX + key)
    server = deployment.add_server(role)
    server.start()
    wait_until(lambda: "which `checkpoint` names" in server.read_log())
    assert server.get_role() is None
    deployment.store.remove_fault(write_fault)
    server.wait_until_ready()
    with deployment.connect(server.name) as connection:
        assert connection.execute("TABLE counter").fetchone() == (1,)


def test_idle_primary_stops_if_the_checkpoint_is_deleted(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    (primary,) = deployment.candidates
    create_counter(deployment)
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    # These reads follow the primary's own write.
    counter = add_request_counter(deployment.store, method="GET", key=f"{KEY_PREFIX}checkpoint")
    wait_until(lambda: deployment.store.get_fault(counter)["matched"] >= 2)
    client = create_s3_client(deployment.endpoint)
    client.delete_object(Bucket=BUCKET, Key=f"{KEY_PREFIX}checkpoint")
    assert wait_until(primary.process.poll) == 3
    assert "`checkpoint` moved back" in primary.read_log()
    primary.kill()


def test_replica_on_a_refreshed_copy_does_not_follow_the_original(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    create_counter(deployment)
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    client = create_s3_client(deployment.endpoint)

    def copy_objects(keys):
        for key in keys:
            body = client.get_object(Bucket=BUCKET, Key=KEY_PREFIX + key)["Body"].read()
            client.put_object(Bucket=BUCKET, Key=f"copy/{key}", Body=body)

    def wait_for_polls():
        counter = add_request_counter(deployment.store, method="GET", key="copy/lease")
        wait_until(
            lambda: (
                deployment.count_followers() or deployment.store.get_fault(counter)["matched"] > 5
            )
        )

    copy_objects(["lease"])
    copy_objects(set(deployment.list_keys()) - {"lease"})
    deployment.options[0] = f"--store=s3://{BUCKET}/copy"
    deployment.add_server("replica").restart()
    wait_for_polls()
    copy_objects(["lease"])
    wait_for_polls()
    assert deployment.count_followers() == 0


@contextlib.contextmanager
def connect_slow_replica(deployment, delay_ms):
    """Yields a writer, and a `latest` reader on a replica whose store requests take `delay_ms`."""
    create_counter(deployment)
    with deployment.connect("candidate-1") as writer, deployment.connect("replica-1") as reader:
        writer.execute("CREATE TABLE settings (id integer)")
        reader.execute("SET fenceline.read_consistency = 'latest'")
        deployment.store.add_fault("hold_before", access_key="replica-1", delay_ms=delay_ms)
        yield writer, reader


def collect_read_errors(writer, reader):
    """Returns the errors of three consecutive reads under continuous commits."""
    errors = []
    for _ in range(3):
        query = run_in_background(lambda: reader.execute("TABLE settings"))
        while not query.done():
            increment_counter(writer)
        errors.append(query.exception())
    return [error for error in errors if error]


@pytest.mark.uninstrumented(reason="the primary must write slots faster than the replica reads")
def test_latest_read_ends_within_ten_round_trips_under_continuous_commits(start_deployment):
    """The ratio is that of the default timeout to 100 ms; the scale tolerates scheduling delays."""
    with connect_slow_replica(start_deployment(candidates=1, replicas=1), 500) as (writer, reader):
        assert reader.execute("SHOW fenceline.replay_timeout").fetchone() == ("1s",)
        reader.execute("SET fenceline.replay_timeout = '5s'")
        assert not collect_read_errors(writer, reader)


@pytest.mark.uninstrumented(reason="the primary must write slots faster than the replica reads")
def test_latest_read_meets_the_default_timeout_under_continuous_commits(start_deployment):
    """Detects a constant delay, which the scaled timeout of the previous test would tolerate."""
    with connect_slow_replica(start_deployment(candidates=1, replicas=1), 100) as (writer, reader):

        def try_read_series():
            errors = collect_read_errors(writer, reader)
            for error in errors:
                assert isinstance(error, psycopg.errors.SerializationFailure)
                assert "timeout" in str(error)
            return not errors

        # A scheduling delay can cause a timeout in any single series, but no other error.
        wait_until(try_read_series)


def test_replica_and_verify_detect_an_overwritten_fence(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    (primary,) = deployment.candidates
    create_counter(deployment)
    client = create_s3_client(deployment.endpoint)

    def read_object(key):
        return client.get_object(Bucket=BUCKET, Key=KEY_PREFIX + key)["Body"].read()

    def write_object(key, body):
        client.put_object(Bucket=BUCKET, Key=KEY_PREFIX + key, Body=body)

    # Removes the last COMMIT slot, as if the store had not yet applied its write.
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    lease = read_object("lease")
    with deployment.connect() as connection:
        connection.execute("UPDATE counter SET value = 1")
    primary.kill()
    checkpoint = read_object("checkpoint")
    slot_key = max(deployment.list_keys("log/"))
    late_slot = read_object(slot_key)
    client.delete_object(Bucket=BUCKET, Key=KEY_PREFIX + slot_key)
    write_object("lease", lease)

    replica = deployment.add_server("replica")
    replica.restart()
    replica.pause_process()
    successor = deployment.add_server("candidate")
    successor.restart()
    wait_until(lambda: read_object("checkpoint") != checkpoint)
    successor.kill()
    write_object(slot_key, b"overwritten")
    result = deployment.run_verify()
    assert result.returncode == 1
    assert "damaged or overwritten" in result.stdout + result.stderr
    # The late slot loses nothing, and excludes further writes as the fence did.
    write_object(slot_key, late_slot)
    replica.resume_process()
    assert deployment.run_verify().returncode == 0

    def read_counter():
        with (
            contextlib.suppress(psycopg.OperationalError),
            deployment.connect(replica.name) as connection,
        ):
            connection.execute("SET fenceline.read_consistency = 'latest'")
            return connection.execute("TABLE counter").fetchone()
        return None

    # The replica exits, unless it reads `checkpoint` first and therefore skips the slot.
    assert wait_until(lambda: replica.process.poll() or read_counter()) in (3, (0,))
    replica.kill()


def test_verify_reads_again_after_a_corrupt_response(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    create_counter(deployment)
    wait_until(lambda: "checkpoint" in deployment.list_keys())
    for key in ("identity", "lease", "checkpoint", "log/*", "snapshots/*", "objects/*"):
        deployment.store.add_fault(
            "corrupt_body", method="GET", key=KEY_PREFIX + key, access_key="candidate", count=1
        )
        result = deployment.run_verify()
        assert result.returncode == 0, result.stdout + result.stderr


def test_verify_takes_a_collected_object_neither_as_damage_nor_as_an_orphan(start_deployment):
    deployment = start_deployment("--retention=0s", candidates=1, replicas=0)
    create_counter(deployment)
    block_key = max(key for key in deployment.list_keys() if key.endswith(".parquet"))
    hold = deployment.store.add_fault(
        "hold_before", method="GET", key=KEY_PREFIX + block_key, access_key="candidate"
    )
    verification = run_in_background(deployment.run_verify)
    wait_for_fault(deployment.store, hold)
    with deployment.connect("candidate-1") as connection:
        wait_until(lambda: increment_counter(connection) or block_key not in deployment.list_keys())
    deployment.store.remove_fault(hold)
    result = verification.result()
    assert result.returncode == 0, result.stdout + result.stderr
    assert block_key not in result.stdout


@pytest.mark.uninstrumented(reason="waits for the timeout of a listing, 60 s")
@pytest.mark.slow
def test_verify_fails_if_the_store_never_answers_its_listing(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    deployment.store.add_fault("disconnect", method="LIST", key=KEY_PREFIX + "objects/")
    result = run_in_background(deployment.run_verify).result(timeout=120)
    assert result.returncode == 1
    assert "store request GET" in result.stderr
