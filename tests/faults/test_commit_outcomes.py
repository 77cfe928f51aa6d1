"""Scenarios 6 to 9: a commit takes effect once or never, and its client is told the truth."""

import contextlib
import hashlib
import itertools

import psycopg
import pytest
from faults.clients import fetch_value
from faults.deployment import KEY_PREFIX
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    LONG_LEASE,
    OBJECT_KEYS,
    add_commit_fault,
    count_takeovers,
    read_verification,
    restart_without_cache,
    wait_for_collection,
    wait_for_fault,
    wait_for_idle_log,
)
from faults.history import Outcome
from faults.table_group import QUERIES, format_add_partition
from faults.workload import run_in_background
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until


def prepare_add(writer):
    if 3 in writer.group.state.months:
        writer.apply_change(writer.group.plan_drop_partition(3))
    return writer.group.plan_add_partition(3)


def restore_first_partition(writer):
    if 1 not in writer.group.state.months:
        writer.apply_change(writer.group.plan_create_tables())


def prepare_drop(writer):
    restore_first_partition(writer)
    return writer.group.plan_drop_partition(1)


def prepare_exchange(writer):
    restore_first_partition(writer)
    writer.apply_change(writer.group.plan_load_staging(1))
    return writer.group.plan_exchange_partition(1)


def prepare_copy(writer):
    writer.apply_change(writer.group.plan_recreate_staging())
    return writer.group.plan_load_staging(1)


def prepare_compaction(writer):
    return writer.group.plan_insert_row(1)


PREPARATIONS = (prepare_add, prepare_drop, prepare_exchange, prepare_copy, prepare_compaction)
REQUEST_KEYS = {"GET": OBJECT_KEYS, "PUT": f"{KEY_PREFIX}@(objects|log)/*"}


def kill_primary_at_request(deployment, writer, plan, action, method, request_index):
    """Returns the change, and whether it reached the request of that method and index."""
    if method == "GET":
        # A warm primary would read nothing.
        for candidate in deployment.candidates:
            restart_without_cache(candidate)
        writer.close()
    store, primary = deployment.store, deployment.wait_for_primary()
    wait_until(writer.try_connect)
    hold = store.add_fault(
        action,
        method=method,
        key=REQUEST_KEYS[method],
        access_key=primary.name,
        skip=request_index,
        count=1,
    )
    change = run_in_background(writer.try_change, plan)
    wait_until(lambda: store.get_fault(hold)["held"] or change.done())
    is_killed = not change.done()
    if is_killed:
        primary.kill()
    store.remove_fault(hold, discard=True)
    if is_killed:
        primary.restart()
    return change.result(), is_killed


def kill_primary_at_each_request(workload, writer, prepare_change, action, method="PUT"):
    """Returns the outcomes of the interrupted changes."""
    outcomes = []
    while True:
        change, is_killed = kill_primary_at_request(
            workload.cluster, writer, prepare_change(writer), action, method, len(outcomes)
        )
        if is_killed:
            outcomes.append(change.outcome)
        elif change.outcome is Outcome.ACKNOWLEDGED:
            return outcomes
        for server in workload.cluster.servers:
            answers = workload.create_reader(server).read_state(writer.group, is_latest=True)
            assert answers == writer.group.state.compute_answers()


@pytest.mark.slow
@pytest.mark.parametrize("prepare", PREPARATIONS)
def test_primary_killed_at_each_store_request_leaves_old_or_new(start_workload, prepare):
    workload = start_workload("--lease-period=600ms", "--checkpoint-interval=16", replicas=1)
    deployment, writer = workload.cluster, workload.create_writer()
    workload.start_readers()
    outcomes_before = kill_primary_at_each_request(workload, writer, prepare, "hold_before")
    outcomes_after = kill_primary_at_each_request(workload, writer, prepare, "hold_after")
    # A change writes at least a version object, an INTENT and a COMMIT.
    assert min(len(outcomes_before), len(outcomes_after)) >= 3
    assert Outcome.UNKNOWN_DISCARDED in outcomes_before
    assert Outcome.UNKNOWN_APPLIED in outcomes_after
    workload.check_history()

    for candidate in deployment.candidates:
        candidate.restart(*EAGER_COLLECTION)
    wait_for_collection(deployment)


@pytest.mark.slow
def test_cold_primary_killed_at_each_store_read_leaves_old_or_new(start_workload):
    workload = start_workload("--lease-period=600ms", candidates=1, replicas=1)
    writer = workload.create_writer()
    workload.start_readers(["replica-1"])
    # The planner reads table versions once it has the saved plan, which would warm the primary.
    workload.cluster.store.add_fault("hold_before", method="GET", key="*/residency-plan")
    for prepare in PREPARATIONS:
        # A read changes nothing in the store, so a kill before it is the same as one after it.
        outcomes = kill_primary_at_each_request(workload, writer, prepare, "hold_after", "GET")
        assert Outcome.UNKNOWN_DISCARDED in outcomes
    workload.check_history()


def test_index_build_that_a_takeover_interrupts_is_completed_later(start_workload):
    workload = start_workload("--retention=0s", replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    hold = store.add_fault("hold_after", method="PUT", key="*.index", count=1)
    partitions = ", ".join(map(format_add_partition, range(8)))
    with deployment.connect() as connection:
        connection.execute(
            "CREATE TABLE events (day int, id int, code text, PRIMARY KEY (day, id)) "
            f"PARTITION BY RANGE (day); ALTER TABLE events {partitions};"
            "INSERT INTO events SELECT i % 8, i, md5(i::text) FROM generate_series(1, 40000) i"
        )

    def try_create_index():
        with contextlib.suppress(psycopg.OperationalError), deployment.connect() as connection:
            return connection.execute("CREATE INDEX IF NOT EXISTS events_code ON events (code)")
        return None

    creation = run_in_background(wait_until, try_create_index)
    held_key = wait_for_fault(store, hold)["last_request"].split()[-1]
    deployment.wait_for_primary().restart()
    store.remove_fault(hold, discard=True)
    creation.result()
    wait_until(lambda: not store.list_keys(held_key))
    wait_for_collection(deployment)
    code = hashlib.md5(b"77").hexdigest()
    for server in deployment.servers:
        with deployment.connect(server) as connection:
            assert fetch_value(connection, f"SELECT id FROM events WHERE code = '{code}'") == 77


def measure_fastest_change(writer):
    """Runs 120 partition changes. Unlike their total time, the minimum ignores other processes."""
    preparations = [prepare_add, prepare_exchange, prepare_drop] * 40
    changes = [writer.try_change(prepare_change(writer)) for prepare_change in preparations]
    assert {change.outcome for change in changes} == {Outcome.ACKNOWLEDGED}
    return min(change.end_time - change.start_time for change in changes)


def test_dead_and_paused_replicas_do_not_delay_changes(start_workload):
    workload = start_workload(*EAGER_COLLECTION, LONG_LEASE, candidates=1, replicas=3)
    dead, paused, running = workload.cluster.replicas
    writer = workload.create_writer()
    workload.start_readers([running.name])
    undisturbed_duration = measure_fastest_change(writer)
    group, old_answers = writer.group, writer.group.state.compute_answers()
    workload.create_reader(paused.name).read_state(group, min_lsn=writer.last_lsn)
    connection = workload.cluster.connect(paused.name)
    with connection, connection.transaction(), connection.cursor("open_query") as cursor:
        cursor.execute(QUERIES["rows"].format(group=group.name))
        rows = cursor.fetchmany(1)
        dead.kill()
        paused.pause_process()
        # Neither replica can answer before the job ends, so a wait for one would never end, or
        # would add its timeout to every change.
        assert measure_fastest_change(writer) < 3 * undisturbed_duration + 0.05
        paused.resume_process()
        assert tuple(sorted(rows + cursor.fetchall())) == old_answers["rows"][1]
    dead.restart()
    workload.check_history()


@pytest.mark.parametrize("key", ["log/*", "objects/*", "@(lease|checkpoint)"])
def test_write_whose_reply_is_lost_takes_effect_once(start_workload, key):
    workload = start_workload("--lease-period=6s", "--checkpoint-interval=4")
    store = workload.cluster.store
    workload.start_all()
    for skip_count in range(2):
        fault = store.add_fault(
            "lose_reply", method="PUT", key=KEY_PREFIX + key, probability=0.5, seed=skip_count
        )
        wait_for_fault(store, fault, "injected", 2 if "lease" in key else 20)
        workload.wait_for_changes()
        store.remove_fault(fault)
    workload.check_history()
    assert count_takeovers(workload.cluster) == 1
    assert not any(failure.is_write for failure in workload.history.failures)


def prepare_isolated_commit(workload):
    """Returns a writer, and an exchange that no earlier garbage accompanies."""
    writer = workload.create_writer()
    workload.start_readers(["replica-1"], uses_consistency_settings=False)
    plan = prepare_exchange(writer)
    wait_for_idle_log(workload.cluster)
    return writer, plan


def test_commit_whose_retry_gets_412_is_acknowledged_once(start_workload):
    workload = start_workload("--lease-period=6s", candidates=1, replicas=1)
    store, writer = workload.cluster.store, workload.create_writer()
    workload.start_readers(["replica-1"], uses_consistency_settings=False)
    plan, earlier_lsn = prepare_exchange(writer), writer.last_lsn
    lost_reply = add_commit_fault(store, "lose_reply", count=1)
    # Without a read-back, the primary must send the slot again.
    read_outage = store.add_fault(
        "error", status=403, method="GET", access_key="candidate-1", key=LOG_KEYS
    )
    change = run_in_background(writer.try_change, plan)
    wait_for_fault(store, lost_reply, "matched", 2)
    store.remove_fault(read_outage)
    assert (change.result().outcome, writer.last_lsn) == (Outcome.ACKNOWLEDGED, earlier_lsn + 1)
    workload.check_history()
    assert count_takeovers(workload.cluster) == 1


@pytest.mark.parametrize("action", ["late_write", "hold_before"])
def test_commit_that_lands_after_its_read_back_is_not_reported_as_failed(start_workload, action):
    workload = start_workload("--retention=0s", candidates=1, replicas=1)
    store, (writer, plan) = workload.cluster.store, prepare_isolated_commit(workload)
    fault = add_commit_fault(store, action)
    read_back = store.add_fault(
        "hold_after", method="GET", key=LOG_KEYS, access_key="candidate-1", delay_ms=1
    )
    change = run_in_background(writer.try_change, plan)
    wait_for_fault(store, fault)
    wait_for_fault(store, read_back, "injected")
    store.remove_all_faults()
    assert change.result().is_applied()
    workload.check_history()
    wait_for_collection(workload.cluster)


def test_commit_that_lands_just_before_the_fence_is_kept(start_workload):
    workload = start_workload("--retention=0s", replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    (primary, standby), (writer, plan) = deployment.candidates, prepare_isolated_commit(workload)
    # This upload is never committed, so its deletion shows that the old epoch has been collected.
    abandoned_key = "objects/00000001/0000000fffff/00000001.parquet"
    create_s3_client(deployment.endpoint).put_object(Bucket=BUCKET, Key=KEY_PREFIX + abandoned_key)
    late_write = add_commit_fault(store, "late_write")
    fence = store.add_fault("hold_before", method="PUT", key=LOG_KEYS, access_key=standby.name)
    change = run_in_background(writer.try_change, plan)
    commit_key = wait_for_fault(store, late_write)["last_request"].split()[-1]
    lease_outage = store.add_fault("error", key=f"{KEY_PREFIX}lease", access_key=primary.name)
    wait_for_fault(store, fence)
    store.remove_fault(late_write)
    wait_until(lambda: store.list_keys(commit_key))
    store.remove_fault(fence)
    deployment.wait_for_primary(excluded=primary)
    store.remove_fault(lease_outage)
    assert change.result().is_applied()
    wait_until(lambda: not deployment.list_keys(abandoned_key))
    wait_for_collection(deployment)
    workload.check_history()


@pytest.mark.parametrize("ending", ["kill", "pause_process", "none"])
def test_commit_that_lands_after_a_takeover_never_appears(start_workload, ending):
    workload = start_workload(replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    writer, primary = workload.create_writer(), deployment.candidates[0]
    workload.start_readers(["replica-1"])
    plan = prepare_exchange(writer)
    late_write = add_commit_fault(store, "late_write")
    change = run_in_background(writer.try_change, plan)
    wait_for_fault(store, late_write)
    lease_outage = store.add_fault("error", key=f"{KEY_PREFIX}lease", access_key=primary.name)
    if ending != "none":
        getattr(primary, ending)()
    successor = deployment.wait_for_primary(excluded=primary)
    with deployment.connect(successor.name) as connection:
        query = "SELECT count(*) FROM fenceline.pending_changes WHERE table_name LIKE '%_lines'"
        assert fetch_value(connection, query) == 0
    store.remove_fault(late_write)
    store.remove_fault(lease_outage)
    recoveries = {"kill": primary.restart, "pause_process": primary.resume_process}
    if ending != "none":
        recoveries[ending]()
    assert not change.result().is_applied()
    workload.check_history()
    wait_until(lambda: read_verification(deployment))


def test_change_that_builds_on_a_failed_upload_does_not_commit_it(start_workload):
    deployment = start_workload(LONG_LEASE, candidates=1, replicas=0).cluster
    store = deployment.store
    with deployment.connect() as first, deployment.connect() as second:
        first.execute("CREATE TABLE events (id integer PRIMARY KEY)")
        hold = store.add_fault("hold_before", method="PUT", key="*.parquet", count=1)
        first_insert = run_in_background(first.execute, "INSERT INTO events VALUES (1)")
        held_key = wait_for_fault(store, hold)["last_request"].split()[-1]
        store.add_fault("error", status=403, key=held_key)
        second_insert = run_in_background(second.execute, "INSERT INTO events VALUES (2)")
        with deployment.connect() as observer:
            query = "SELECT count(*) FROM fenceline.pending_changes"
            wait_until(lambda: fetch_value(observer, query) == 2)
        store.remove_fault(hold, discard=True)
        for insert in (first_insert, second_insert):
            assert isinstance(insert.exception(), psycopg.errors.SerializationFailure)
        second.execute("INSERT INTO events VALUES (2)")
        assert second.execute("SELECT id FROM events").fetchall() == [(2,)]


def test_rejected_uploads_fail_only_their_own_changes_and_dependents(start_workload):
    workload = start_workload(LONG_LEASE, candidates=1, replicas=1)
    store = workload.cluster.store
    workload.start_all()
    rejection = store.add_fault(
        "error", status=403, method="PUT", key=OBJECT_KEYS, probability=0.05
    )
    wait_for_fault(store, rejection, "injected", 60)
    store.remove_fault(rejection)
    workload.check_history()
    assert read_verification(workload.cluster)


def test_concurrent_writers_lose_no_update(start_workload):
    workload = start_workload(LONG_LEASE, candidates=1, replicas=1)
    workload.start_incrementers(8)
    wait_until(lambda: len(workload.history.counter.acknowledged_values) >= 300)
    workload.check_history()
    counter = workload.history.counter
    assert counter.final_value == len(counter.acknowledged_values)
    assert workload.history.failures == []


def test_concurrent_partition_changes_and_inserts_are_all_kept(start_workload):
    deployment = start_workload(LONG_LEASE, candidates=1, replicas=0).cluster
    client_count, step_count = 8, 10
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE shared (id int PRIMARY KEY) PARTITION BY LIST (id)")

        def add_rows(first_id):
            with deployment.connect() as own_connection:
                for row_id in range(first_id, client_count * step_count, client_count):
                    own_connection.execute(
                        f"ALTER TABLE shared ADD PARTITION p{row_id} FOR VALUES IN ({row_id})"
                    )
                    own_connection.execute(f"INSERT INTO shared VALUES ({row_id})")

        for client in [run_in_background(add_rows, index) for index in range(client_count)]:
            client.result()
        rows = connection.execute("SELECT id FROM shared ORDER BY id")
        assert list(itertools.chain(*rows)) == list(range(client_count * step_count))
