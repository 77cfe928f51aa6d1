"""Scenarios 13 and 14, `fenceline verify`, and the size of the bucket."""

import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    OBJECT_KEYS,
    SHORT_LEASE,
    add_request_counter,
    count_takeovers,
    read_verification,
    restart_without_cache,
    wait_for_collection,
    wait_for_fault,
    wait_for_idle_log,
)
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

HISTORY_OPTIONS = ["--history-retention=0", "--history-retention=1s"]


def wait_for_truncation_to_fences(deployment, tail_slot_count):
    """Waits until the log is one fence per takeover and the slots after the checkpoint."""

    def is_truncated():
        (*older, snapshot) = sorted(deployment.list_keys("snapshots/"))
        checkpoint_slot = int(snapshot.split("/")[1][:16], 16)
        slots = [int(key.removeprefix("log/"), 16) for key in deployment.list_keys("log/")]
        fence_count = sum(slot < checkpoint_slot for slot in slots)
        return (
            not older
            and fence_count == count_takeovers(deployment)
            and len(slots) - fence_count <= tail_slot_count
        )

    wait_until(is_truncated)


@pytest.mark.parametrize("history", HISTORY_OPTIONS)
def test_exchanged_rows_survive_the_collection_of_their_staging_table(start_workload, history):
    workload = start_workload(SHORT_LEASE, *EAGER_COLLECTION, history, candidates=1, replicas=1)
    deployment, writer = workload.cluster, workload.create_writer()
    group, (replica,) = writer.group, deployment.replicas
    workload.start_readers()
    old_keys = deployment.list_keys("objects/")
    for month in (1, 2):
        writer.apply_change(group.plan_load_staging(month))
        writer.apply_change(group.plan_exchange_partition(month))
        writer.apply_change(group.plan_recreate_staging())
    wait_for_collection(deployment)
    assert old_keys - deployment.list_keys("objects/")

    workload.stop()
    restart_without_cache(replica)
    assert workload.create_reader(replica.name).read_state(group) == group.state.compute_answers()
    workload.check_history()


@pytest.mark.slow
@pytest.mark.parametrize("history", HISTORY_OPTIONS)
def test_bucket_ends_with_only_reachable_objects_and_fences(start_workload, history):
    workload = start_workload(SHORT_LEASE, *EAGER_COLLECTION, history, replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    workload.start_all()
    failed_deletions = store.add_fault("fail_delete_key", probability=0.02)
    wait_for_fault(store, failed_deletions, "injected")
    for method, key, action, discard in [
        ("PUT", OBJECT_KEYS, "hold_after", True),
        ("PUT", OBJECT_KEYS, "hold_before", False),
        ("PUT", f"{KEY_PREFIX}snapshots/*", "hold_after", True),
        ("DELETE", OBJECT_KEYS, "hold_before", True),
        ("DELETE", OBJECT_KEYS, "hold_after", True),
        ("DELETE", OBJECT_KEYS, "hold_before", False),
        ("DELETE", LOG_KEYS, "hold_before", True),
    ]:
        workload.wait_for_changes()
        primary = deployment.wait_for_primary()
        hold = store.add_fault(action, method=method, key=key, access_key="candidate*")
        wait_for_fault(store, hold)
        primary.restart()
        deployment.wait_for_primary()
        store.remove_fault(hold, discard)
    workload.check_history()

    # Listings stay delayed, and some deletions keep failing.
    wait_for_collection(deployment)
    wait_for_truncation_to_fences(deployment, tail_slot_count=4)
    wait_until(lambda: not deployment.list_keys("probes/"))
    wait_until(lambda: deployment.list_keys("residency-plan"))
    directories = {key.partition("/")[0] for key in deployment.list_keys()}
    single_objects = {"identity", "lease", "checkpoint", "residency-plan"}
    assert directories == single_objects | {"log", "snapshots", "objects"}
    workload.check_history()


def test_probes_of_a_candidate_that_crashed_at_start_up_are_deleted(start_workload):
    deployment = start_workload(candidates=0, replicas=0).cluster
    hold = deployment.store.add_fault("hold_before", method="DELETE")
    candidate = deployment.add_server("candidate")
    candidate.start()
    wait_for_fault(deployment.store, hold)
    candidate.kill()
    deployment.store.remove_fault(hold, discard=True)
    assert deployment.list_keys("probes/")
    candidate.restart()
    wait_until(lambda: not deployment.list_keys("probes/"))


def test_bucket_and_start_up_stay_bounded_after_many_changes(start_workload):
    workload = start_workload(
        "--retention=0s", "--checkpoint-interval=32", candidates=1, replicas=1
    )
    deployment, (replica,) = workload.cluster, workload.cluster.replicas
    deployment.store.set_listing_delay(0)
    row_count = 500
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE events (id bigint PRIMARY KEY, note text)")
        for row_id in range(row_count):
            connection.execute("INSERT INTO events VALUES (%s, 'note')", [row_id * 7919 % 10007])
    wait_for_collection(deployment)
    wait_for_truncation_to_fences(deployment, tail_slot_count=32)
    assert len(deployment.list_keys("objects/")) <= 20

    replica.kill()
    requests = add_request_counter(deployment.store, key=OBJECT_KEYS, access_key="replica*")
    slot_reads = add_request_counter(deployment.store, key=LOG_KEYS, access_key="replica*")
    restart_without_cache(replica)
    # The log has had two slots for each row.
    assert deployment.store.get_fault(slot_reads)["matched"] < row_count / 2
    with deployment.connect(replica.name) as connection:
        assert connection.execute("SELECT count(note) FROM events").fetchone() == (row_count,)
    assert deployment.store.get_fault(requests)["matched"] <= 20


def corrupt_object(client, key):
    client.put_object(Bucket=BUCKET, Key=key, Body=b"corrupt")


def delete_object(client, key):
    client.delete_object(Bucket=BUCKET, Key=key)


@pytest.mark.parametrize("damage_object", [corrupt_object, delete_object])
def test_collection_continues_past_a_damaged_manifest(start_workload, damage_object):
    deployment = start_workload(SHORT_LEASE, "--retention=0s", candidates=1, replicas=0).cluster
    deployment.store.set_listing_delay(0)
    wait_for_collection(deployment)
    system_keys = deployment.list_keys("objects/")
    with deployment.connect() as connection:

        def create_table(name):
            """Returns the keys of the table's objects."""
            earlier_keys = deployment.list_keys("objects/")
            connection.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY)")
            connection.execute(f"INSERT INTO {name} SELECT generate_series(1, 20000)")
            wait_for_collection(deployment)
            return deployment.list_keys("objects/") - earlier_keys

        damaged_keys, intact_keys = create_table("damaged"), create_table("intact")
        (manifest,) = (key for key in damaged_keys if key.endswith(".manifest"))
        damage_object(create_s3_client(deployment.endpoint), KEY_PREFIX + manifest)
        connection.execute("DROP TABLE damaged")
        assert deployment.run_verify().returncode == 0
        wait_for_idle_log(deployment)
        connection.execute("DROP TABLE intact")
    wait_until(lambda: not deployment.list_keys("objects/") & {manifest, *intact_keys})
    blocks = {key for key in damaged_keys if key.endswith(".parquet")}
    assert deployment.list_keys("objects/") == system_keys | blocks
    assert read_verification(deployment)["orphans"] == len(blocks)


@pytest.mark.parametrize(
    ("suffix", "fault"),
    [
        (".manifest", {"action": "error", "method": "GET", "status": 403}),
        (".parquet", {"action": "fail_delete_key"}),
        (".table", {"action": "error", "method": "DELETE", "status": 403}),
    ],
    ids=["read", "key", "request"],
)
def test_refused_object_keeps_no_other_garbage(start_deployment, suffix, fault):
    deployment = start_deployment(*EAGER_COLLECTION, candidates=1, replicas=0)
    (primary,) = deployment.candidates
    deployment.store.set_listing_delay(0)
    wait_for_collection(deployment)
    system_keys = deployment.list_keys("objects/")
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE refused (id bigint PRIMARY KEY)")
        connection.execute("INSERT INTO refused SELECT generate_series(1, 20000)")
        wait_for_collection(deployment)
        table_keys = deployment.list_keys("objects/") - system_keys
        (refused_key,) = (key for key in table_keys if key.endswith(suffix))
        rule = deployment.store.add_fault(key=KEY_PREFIX + refused_key, **fault)
        connection.execute("DROP TABLE refused")
        wait_for_fault(deployment.store, rule, "injected")
        connection.execute("CREATE TABLE events (id bigint)")
        for _ in range(20):
            connection.execute("INSERT INTO events VALUES (1)")
        connection.execute("DROP TABLE events")
    wait_until(lambda: deployment.list_keys("objects/") < system_keys | table_keys)
    wait_until(lambda: primary.get_metric("fenceline_garbage_backlog_batches") == 1)
    assert primary.get_metric("fenceline_garbage_backlog_bytes") > 0
    assert primary.get_metric("fenceline_garbage_failures_total") > 0
    primary.restart()
    deployment.store.remove_fault(rule)
    wait_until(lambda: deployment.list_keys("objects/") == system_keys)
    wait_until(lambda: primary.get_metric("fenceline_garbage_backlog_bytes") == 0)


def test_verify_reports_each_missing_or_damaged_object_and_orphans(start_workload):
    workload = start_workload(SHORT_LEASE, "--retention=0s", candidates=1, replicas=0)
    deployment = workload.cluster
    deployment.store.set_listing_delay(0)
    workload.create_writer()
    wait_for_collection(deployment)
    assert read_verification(deployment)["orphans"] == 0
    deployment.candidates[0].kill()

    client = create_s3_client(deployment.endpoint)
    for key in deployment.list_keys("objects/"):
        location = {"Bucket": BUCKET, "Key": KEY_PREFIX + key}
        content = client.get_object(**location)["Body"].read()
        client.delete_object(**location)
        results = [deployment.run_verify()]
        client.put_object(**location, Body=content[:-1] + bytes([content[-1] ^ 1]))
        results.append(deployment.run_verify())
        for result in results:
            assert result.returncode == 1
            assert key in result.stdout
        client.put_object(**location, Body=content)

    orphan_key = "objects/00000001/0000000fffff/00000001.parquet"
    client.put_object(Bucket=BUCKET, Key=KEY_PREFIX + orphan_key, Body=b"orphan")
    result = deployment.run_verify()
    assert result.returncode == 0
    assert f"orphan: {orphan_key}" in result.stdout
