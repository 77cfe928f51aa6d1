"""Scenarios 15 to 18: an overloaded or absent store, bad caches, clock jumps and power loss."""

import itertools
import math
import resource
import shutil
import time

import pytest
from faults.fault_steps import (
    EAGER_COLLECTION,
    LONG_LEASE,
    OBJECT_KEYS,
    SHORT_LEASE,
    add_commit_fault,
    add_request_counter,
    corrupt_bytes,
    count_requests,
    count_takeovers,
    list_cache_files,
    read_verification,
    wait_for_fault,
)
from faults.history import Outcome
from faults.table_group import QUERIES
from faults.workload import run_in_background
from psycopg import errors
from support.waiting import wait_until

OUTAGE_DURATION = 60
# Objects that arrive with the stream stay in memory, and those from the store go to disk.
DISK_CACHE_OPTIONS = (LONG_LEASE, "--withhold-objects")


def test_forty_replicas_start_cold_during_changes(start_workload):
    workload = start_workload(LONG_LEASE, "--memory-cache=16MiB", candidates=1, replicas=0)
    deployment = workload.cluster
    workload.start_writers(4)
    workload.wait_for_changes(40)
    deployment.store.set_profile("s3")
    replicas = [deployment.add_server("replica") for _ in range(40)]
    for replica in replicas:
        replica.start()
    workload.wait_for_changes()

    def read_tables(replica):
        replica.wait_until_ready()
        reader = workload.create_reader(replica.name)
        for group, _ in workload.groups:
            reader.read_state(group)

    for future in [run_in_background(read_tables, replica) for replica in replicas]:
        future.result()
    assert deployment.store.get_statistics()["throttled"] == 0
    assert not any(failure.is_write for failure in workload.history.failures)
    deployment.store.set_profile("fast")
    workload.check_history()


def test_half_of_all_requests_are_throttled_during_a_takeover(start_workload):
    workload = start_workload("--withhold-objects", *EAGER_COLLECTION)
    deployment = workload.cluster
    workload.start_all()
    throttling = deployment.store.add_fault("error", status=503, probability=0.5)
    workload.wait_for_changes(3)
    deployment.wait_for_primary().restart()
    deployment.replicas[0].restart()
    workload.wait_for_changes(3)
    workload.wait_for_reads("replica-1", 3)
    deployment.store.remove_fault(throttling)
    workload.check_history()


def measure_replica_request_rate(store):
    start_time, start_count = time.monotonic(), count_requests(store)
    time.sleep(2)
    return (count_requests(store) - start_count) / (time.monotonic() - start_time)


def test_request_rate_falls_while_half_of_all_requests_are_throttled(start_workload):
    options = ("--memory-cache=0", "--disk-cache=0", "--store-request-limit=200")
    workload = start_workload(LONG_LEASE, *options, candidates=1, replicas=1)
    store = workload.cluster.store
    workload.start_writers(1)

    def start_lookups():
        reader, group = workload.create_reader("replica-1"), workload.create_writer().group
        workload.start_loop(reader, lambda _: reader.try_read(group, "lookup"), interval=0.5)

    # These clients share no read and are mostly idle, so retries alone would double their requests.
    for _ in range(20):
        start_lookups()
    wait_until(lambda: measure_replica_request_rate(store) > 50)
    throttling = store.add_fault("error", status=503, probability=0.5)
    wait_until(lambda: measure_replica_request_rate(store) < 25)
    workload.wait_for_changes(3)
    store.remove_fault(throttling)
    wait_until(lambda: measure_replica_request_rate(store) > 50)
    workload.check_history()


def test_request_rate_falls_while_the_store_throttles(start_workload):
    workload = start_workload(LONG_LEASE, candidates=1, replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    writers = [workload.create_writer() for _ in range(16)]
    deployment.replicas[0].restart("--disk-cache=0")
    reader = workload.create_reader("replica-1")
    wait_until(reader.connect)
    throttling = store.add_fault("error", status=503, key=OBJECT_KEYS, access_key="replica*")
    workload.start_readers(["replica-1"] * len(writers), uses_consistency_settings=False)
    wait_until(lambda: len(workload.history.failures) >= len(writers))

    # The fast store refuses at once, so retries without a back-off would be thousands a second.
    assert measure_replica_request_rate(store) < 100
    wait_for_fault(store, throttling, "injected", store.get_fault(throttling)["injected"] + 20)
    assert {failure.sqlstate for failure in workload.history.failures} == {"40001"}
    store.remove_fault(throttling)
    workload.check_history()


@pytest.mark.slow
def test_cached_queries_continue_while_the_store_is_down_for_a_minute(start_workload):
    workload = start_workload("--lease-period=6s", "--checkpoint-interval=9999", replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    cold_group, warm_group = workload.create_writer().group, workload.create_writer().group
    deployment.replicas[0].restart("--disk-cache=0")
    committing_writer, uploading_writer = workload.create_writer(), workload.create_writer()
    # The standby reads through the replica's cache, so its reader must not warm `cold_group`.
    cold_entry = workload.groups.pop(0)
    workload.start_readers([candidate.name for candidate in deployment.candidates])
    reader = workload.create_reader("replica-1")
    expected = warm_group.state.compute_answers()
    for query in ("rows", "lookup"):
        assert wait_until(lambda query=query: reader.try_read(warm_group, query))

    # One change is durable but unconfirmed when the outage starts, and another is uploading.
    changes = []
    for writer, add_hold in [
        (committing_writer, lambda: add_commit_fault(store, "hold_after")),
        (uploading_writer, lambda: store.add_fault("hold_before", method="PUT", key=OBJECT_KEYS)),
    ]:
        hold = add_hold()
        changes.append(run_in_background(writer.try_change, writer.group.plan_add_partition(3)))
        wait_for_fault(store, hold)
    deployment.emulator.kill()
    end_time = time.monotonic() + OUTAGE_DURATION
    while time.monotonic() < end_time:
        # A new connection must work too.
        reader.close()
        for query in ("rows", "lookup"):
            assert reader.try_read(warm_group, query).answer == expected[query]
        assert reader.try_read(cold_group) is None
        assert reader.last_error.sqlstate == "40001"
        time.sleep(0.5)
    assert [server.get_role() for server in deployment.candidates] == ["standby", "standby"]

    write_failures = [failure for failure in workload.history.failures if failure.is_write]
    assert sorted(failure.sqlstate for failure in write_failures if failure.sqlstate) == [
        "08007",
        "40001",
    ]

    workload.groups.append(cold_entry)
    deployment.start_store()
    outcomes = [change.result().outcome for change in changes]
    assert outcomes == [Outcome.UNKNOWN_APPLIED, Outcome.FAILED]
    workload.start_random_changes(committing_writer)
    workload.wait_for_changes()
    workload.check_history()


@pytest.mark.parametrize("server_name", ["candidate-1", "replica-1"])
def test_server_recovers_from_descriptor_exhaustion(start_workload, server_name):
    workload = start_workload("--withhold-objects", candidates=1, replicas=1)
    deployment, server = workload.cluster, workload.cluster.servers[server_name]
    workload.start_all()
    limits = resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    # The server loses connections to the store, and can open no other.
    disconnection = deployment.store.add_fault("disconnect", access_key=server_name, count=3)
    wait_for_fault(deployment.store, disconnection, "injected")
    connection = run_in_background(deployment.connect, server_name)
    wait_until(lambda: "Too many open files" in server.read_log())
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, limits)
    connection.result().close()
    workload.wait_for_changes()
    workload.wait_for_reads(server_name)
    workload.check_history()


@pytest.mark.uninstrumented("The checks of UndefinedBehaviorSanitizer need free descriptors")
def test_time_zone_is_found_without_a_free_descriptor(start_cluster):
    cluster = start_cluster()
    process_id = cluster.get_process_id("replica-1")
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    with cluster.connect("replica-1") as connection:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            connection.execute("SET TimeZone = 'Europe/Berlin'")
        finally:
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        query = "SELECT '2026-07-01 10:00Z'::timestamptz::text"
        assert connection.execute(query).fetchone() == ("2026-07-01 12:00:00+02",)


def fill_cache(workload, server, groups):
    server.restart()
    for group in groups:
        workload.create_reader(server.name).read_state(group)
    wait_until(lambda: sum(path.stat().st_size for path in list_cache_files(server)) > 1000)


def make_disk_full(paths):
    for path in paths:
        path.unlink()
        path.symlink_to("/dev/full")


def tear_files(paths):
    """Leaves what a power loss can: files of the right size whose second half is zeros."""
    for path in paths:
        content = path.read_bytes()
        path.write_bytes(content[: len(content) // 2].ljust(len(content), b"\0"))


@pytest.mark.parametrize("damage_files", [make_disk_full, corrupt_bytes, tear_files])
def test_damaged_cache_disk_changes_no_answer(start_workload, damage_files):
    workload = start_workload(*DISK_CACHE_OPTIONS, candidates=1, replicas=1)
    (replica,), writer = workload.cluster.replicas, workload.create_writer()
    fill_cache(workload, replica, [writer.group])
    replica.kill()
    damage_files(list_cache_files(replica))
    replica.restart()
    reader = workload.create_reader(replica.name)
    assert all(reader.try_read(writer.group, query) for query in QUERIES)
    workload.start_random_changes(writer)
    workload.start_readers()
    workload.wait_for_changes()
    workload.check_history()
    assert workload.history.failures == []


def truncate_files(paths):
    for path in paths:
        path.write_bytes(b"")


@pytest.mark.parametrize("damage_files", [corrupt_bytes, truncate_files])
def test_cache_disk_that_is_damaged_while_in_use_changes_no_answer(start_workload, damage_files):
    workload = start_workload(*DISK_CACHE_OPTIONS, "--memory-cache=0", candidates=1, replicas=1)
    (replica,), writer = workload.cluster.replicas, workload.create_writer()
    workload.start_readers([replica.name], uses_consistency_settings=False)
    wait_until(lambda: replica.get_metric('fenceline_cache_reads_total{tier="disk"}'))
    damage_files(list_cache_files(replica))
    workload.wait_for_reads(replica.name, 20)
    workload.start_random_changes(writer)
    workload.wait_for_changes()
    workload.check_history()
    assert workload.history.failures == []


def test_stale_or_foreign_cache_disk_changes_no_answer(start_workload, tmp_path):
    workload, foreign_workload = (
        start_workload(*DISK_CACHE_OPTIONS, candidates=1, replicas=1) for _ in range(2)
    )
    (replica,), writer = workload.cluster.replicas, workload.create_writer()
    # The same statements give the other database the same object IDs and sizes, with other rows.
    foreign_writer = foreign_workload.create_writer()
    next(foreign_writer.group.generations)
    for current_writer in (writer, foreign_writer):
        current_writer.apply_change(current_writer.group.plan_create_tables())
    (foreign_replica,) = foreign_workload.cluster.replicas
    fill_cache(foreign_workload, foreign_replica, [foreign_writer.group])
    foreign_replica.kill()
    fill_cache(workload, replica, [writer.group])
    replica.kill()
    stale_directory = shutil.copytree(replica.cache_directory, tmp_path / "stale-cache")

    for directory in (foreign_replica.cache_directory, stale_directory):
        replica.restart(f"--cache-dir={directory}")
        reader = workload.create_reader(replica.name)
        assert reader.read_state(writer.group) == writer.group.state.compute_answers()
        writer.apply_change(writer.group.plan_create_tables())
    workload.check_history()
    assert workload.history.failures == []


def test_wall_clock_jumps_break_no_promise(start_workload):
    workload = start_workload("--lease-period=4s", *EAGER_COLLECTION, has_adjustable_clocks=True)
    deployment = workload.cluster
    workload.start_all()
    year = 365 * 24 * 3600
    for offsets in [(600, -600, 0, year), (-year, year, -600, 600), (0, 0, 0, 0)]:
        for server, offset in zip(deployment.servers.values(), offsets, strict=True):
            server.set_clock_offset("wall", offset)
            with deployment.connect(server.name) as connection:
                (now,) = connection.execute("SELECT now()").fetchone()
            assert abs(now.timestamp() - time.time() - offset) < 100
        workload.wait_for_changes(20)
    workload.check_history()
    assert count_takeovers(deployment) == 1


def test_monotonic_clock_jumps_under_load_break_no_promise(start_workload):
    workload = start_workload(*EAGER_COLLECTION, replicas=1, has_adjustable_clocks=True)
    workload.start_writers()
    workload.start_incrementers()
    # A default read on the primary is the one operation that depends on clocks.
    workload.start_readers(["replica-1"])
    for offset in (3, 3600):
        for server in workload.cluster.servers.values():
            server.set_clock_offset("monotonic", offset)
            workload.wait_for_changes()
    workload.check_history()
    wait_until(lambda: read_verification(workload.cluster))


def test_writes_and_latest_reads_do_not_depend_on_monotonic_clocks(start_workload):
    workload = start_workload("--lease-period=10s", replicas=0, has_adjustable_clocks=True)
    deployment = workload.cluster
    primary, standby = deployment.candidates
    with deployment.connect(primary.name) as connection:
        connection.execute("CREATE TABLE events (id integer)")
        connection.execute("SET fenceline.read_consistency = 'latest'")
        # The standby's clock runs fast, so it takes over while the primary's lease is still valid.
        hold = deployment.store.add_fault("hold_before", key="*/lease", access_key=primary.name)
        wait_for_fault(deployment.store, hold)
        acquisition = deployment.store.add_fault(
            "hold_after", method="PUT", key="*/lease", access_key=standby.name, count=1
        )
        offsets = itertools.count(1)

        def advance_clock():
            reads = add_request_counter(deployment.store, key="*/lease", access_key=standby.name)
            standby.set_clock_offset("monotonic", next(offsets))
            wait_until(lambda: deployment.store.get_fault(reads)["matched"] or is_acquiring())

        def is_acquiring():
            return deployment.store.get_fault(acquisition)["injected"]

        wait_until(lambda: advance_clock() or is_acquiring())
        deployment.store.remove_fault(acquisition)
        deployment.wait_for_primary(excluded=primary)
        with deployment.connect(standby.name) as successor:
            successor.execute("INSERT INTO events VALUES (1)")
            assert connection.execute("SELECT id FROM events").fetchall() == [(1,)]
            with pytest.raises((errors.SerializationFailure, errors.ReadOnlySqlTransaction)):
                connection.execute("INSERT INTO events VALUES (2)")
            assert successor.execute("SELECT id FROM events").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "stopped_clocks", [("monotonic", "wall"), ("monotonic", "boot")], ids="_".join
)
def test_suspended_primary_serves_no_stale_read(start_workload, stopped_clocks):
    deployment = start_workload("--lease-period=3s", replicas=0, has_adjustable_clocks=True).cluster
    primary, standby = deployment.candidates
    with deployment.connect(primary.name) as connection:
        connection.execute("CREATE TABLE events (id integer)")
        # After the suspension, only a clock can tell the primary that its lease has expired.
        hold = deployment.store.add_fault("hold_before", key="*/lease", access_key=primary.name)
        wait_for_fault(deployment.store, hold)
        suspension_time = time.monotonic()
        primary.pause_process()
        deployment.wait_for_primary(excluded=primary)
        with deployment.connect(standby.name) as successor:
            successor.execute("INSERT INTO events VALUES (1)")
        for clock in stopped_clocks:
            primary.set_clock_offset(clock, -math.ceil(time.monotonic() - suspension_time))
        primary.resume_process()
        assert connection.execute("SELECT id FROM events").fetchall() == [(1,)]


def test_every_process_dies_at_once(start_workload):
    workload = start_workload(SHORT_LEASE, *EAGER_COLLECTION)
    deployment = workload.cluster
    workload.start_all()
    for _ in range(2):
        processes = [deployment.emulator, *deployment.servers.values()]
        for process in processes:
            process.pause_process()
        for process in processes:
            process.kill()
        for server in deployment.servers.values():
            tear_files(list_cache_files(server))
            server.start()
        deployment.start_store()
        workload.wait_for_changes()
    workload.check_history()
    wait_until(lambda: read_verification(deployment))
