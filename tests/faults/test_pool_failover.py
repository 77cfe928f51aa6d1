"""The second copies carry failures, and ranges move between peers, while lookups continue."""

import contextlib
import json
import resource
import signal

import psycopg
import pytest
from faults.deployment import HTTP_PORT
from faults.fault_steps import LONG_LEASE, SHORT_LEASE
from faults.resident_pool import ResidentPool
from faults.workload import Workload, run_in_background
from support.server import fetch_metrics, fetch_url
from support.waiting import wait_until

HEDGE_WINS = "fenceline_cache_hedge_wins_total"
EVALUATIONS = "fenceline_cache_slice_evaluations_total"
PEER_FILLS = 'fenceline_fill_requests_total{source="peer"}'
STORE_FILLS = 'fenceline_fill_requests_total{source="store"}'
# On a loaded machine, a healthy owner may miss a probe and cause a few store reads. Without second
# copies or a handover, the lookups of these tests would read more than twice as many row groups.
MAX_BLOCK_READ_COUNT = 20
DRAIN = "SELECT fenceline_drain_replica('replica-1')"


@pytest.fixture
def start_pool(start_workload, tmp_path):
    """Returns a ResidentPool with these arguments, and a workload without clients."""
    with contextlib.ExitStack() as stack:

        def create_pool(*options, **counts):
            pool = ResidentPool(tmp_path / "pool", *options, **counts)
            stack.callback(pool.cluster.stop)
            pool.cluster.start()
            pool.load_table()
            workload = Workload(pool.cluster)
            stack.callback(workload.is_stopping.set)
            return pool, workload

        yield create_pool


def sum_metric(servers, name):
    return sum(server.get_metric(name) for server in servers)


def wait_until_serving(replica):
    """Waits until `replica` answers its peers. It has no clients, but another of its zone has."""
    expected_count = replica.get_metric(EVALUATIONS) + 30
    wait_until(lambda: replica.get_metric(EVALUATIONS) >= expected_count)


def count_usable_members(replica):
    bypassed_count = replica.get_metric("fenceline_cache_bypassed_members")
    return replica.get_metric("fenceline_cache_members") - bypassed_count


def wait_for_usable_members(replicas, expected_count):
    for replica in replicas:
        wait_until(lambda replica=replica: count_usable_members(replica) == expected_count)


def cut_off(cluster, server):
    server.proxy.block_traffic()
    cluster.store.add_fault("disconnect", access_key=server.name)


def reconnect(cluster, server):
    server.proxy.restore_traffic()
    cluster.store.remove_all_faults()


@pytest.mark.parametrize(
    ("inject_fault", "end_fault"),
    [
        (lambda _, server: server.kill(), lambda _, server: server.restart()),
        (lambda _, server: server.pause_process(), lambda _, server: server.resume_process()),
        (cut_off, reconnect),
    ],
    ids=["killed", "frozen", "cut_off"],
)
def test_second_copies_carry_a_lost_zone_with_the_primary(start_pool, inject_fault, end_fault):
    pool, workload = start_pool(SHORT_LEASE, candidates=2)
    cluster = pool.cluster
    zone = [cluster.wait_for_primary(), pool.replicas[0]]
    survivors = pool.replicas[1:]
    workload.start_writers(1)
    workload.start_reconnecting_writer()
    workload.start_readers([server.name for server in survivors], uses_consistency_settings=False)
    pool.start_lookups(workload, survivors)
    wait_for_usable_members(survivors, 3)
    count_block_reads = pool.count_block_reads()
    for server in zone:
        inject_fault(cluster, server)
    cluster.wait_for_primary(excluded=zone[0])
    pool.wait_for_lookups(workload)
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT
    for server in zone:
        end_fault(cluster, server)
    wait_for_usable_members(survivors, 3)
    workload.wait_for_changes()
    workload.check_history()


def measure_resident_size(replica):
    """Includes the pieces that are no longer planned."""
    size = 0
    for path in replica.cache_directory.glob("resident/**/*"):
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


def test_lost_copies_are_made_again_from_peers_after_the_grace_period(start_pool):
    pool, workload = start_pool(LONG_LEASE, "--ownership-grace-period=1s")
    # The first two owners may still have every piece, so the third must be a survivor.
    *survivors, lost = sorted(pool.replicas, key=measure_resident_size)
    pool.start_lookups(workload, survivors)
    peer_fill_count = sum_metric(survivors, PEER_FILLS)
    count_block_reads = pool.count_block_reads()
    lost.kill()
    wait_until(lambda: sum_metric(survivors, PEER_FILLS) > peer_fill_count)
    pool.wait_until_balanced(survivors)
    pool.wait_for_lookups(workload)
    workload.stop()
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT


def start_paused_join(pool):
    """Returns a new replica, whose ranges are moving until the refill is resumed."""
    pool.execute_on_primary("SELECT fenceline_set_refill(false)")
    joiner = pool.add_replica()
    joiner.restart()
    wait_until(lambda: joiner.get_metric("fenceline_fill_expected_bytes"))
    assert pool.count_moving_ranges() > 0
    return joiner


def test_joining_replica_serves_only_after_copying_from_its_peers(start_pool):
    pool, workload = start_pool(LONG_LEASE)
    pool.start_lookups(workload, pool.replicas)
    count_block_reads = pool.count_block_reads()
    joiner = start_paused_join(pool)
    pool.wait_for_lookups(workload)
    assert joiner.get_metric(PEER_FILLS) + joiner.get_metric(STORE_FILLS) == 0
    pool.execute_on_primary("SELECT fenceline_set_refill(true)")
    pool.wait_until_balanced([joiner])
    wait_until_serving(joiner)
    pool.wait_for_lookups(workload)
    workload.stop()
    assert joiner.get_metric(PEER_FILLS) > 0
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT


@pytest.mark.parametrize("victim", ["source", "target", "primary"])
def test_ownership_converges_if_a_server_dies_during_a_move(start_pool, victim):
    pool, workload = start_pool(SHORT_LEASE, "--ownership-grace-period=2s", candidates=2)
    source, *readers = pool.replicas
    pool.start_lookups(workload, readers)
    count_block_reads = pool.count_block_reads()
    joiner = start_paused_join(pool)
    server = {"source": source, "target": joiner, "primary": pool.cluster.wait_for_primary()}[
        victim
    ]
    server.kill()
    pool.cluster.wait_for_primary(excluded=server)
    wait_until(lambda: pool.get_primary_metric("fenceline_plan_duration_seconds"))
    pool.execute_on_primary("SELECT fenceline_set_refill(true)")
    pool.wait_until_balanced([item for item in (*pool.replicas, joiner) if item is not server])
    pool.wait_for_lookups(workload)
    workload.stop()
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT


def test_drain_survives_a_takeover_and_leaves_two_copies(start_pool):
    pool, workload = start_pool(SHORT_LEASE, candidates=2)
    drained, *others = pool.replicas
    pool.start_lookups(workload, others)
    count_block_reads = pool.count_block_reads()
    pool.execute_on_primary("SELECT fenceline_set_refill(false)")
    first_drain = run_in_background(pool.execute_on_primary, DRAIN)
    wait_until(pool.count_moving_ranges)
    primary = pool.cluster.wait_for_primary()
    primary.kill()
    assert isinstance(first_drain.exception(timeout=60), psycopg.OperationalError)
    pool.cluster.wait_for_primary(excluded=primary)
    wait_until(pool.count_moving_ranges)
    pool.execute_on_primary("SELECT fenceline_set_refill(true)")
    # The new primary continues without a further request.
    wait_until(lambda: drained.get_metric("fenceline_fill_expected_bytes") == 0)
    pool.execute_on_primary(DRAIN)
    drained.kill()
    pool.wait_until_balanced(others)
    pool.wait_for_lookups(workload)
    workload.stop()
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT


@pytest.mark.uninstrumented("waits for two pauses of the fill")
def test_drain_ends_although_a_next_owner_cannot_write(start_pool):
    pool, workload = start_pool(LONG_LEASE)
    for replica in pool.replicas[1:]:
        # The write of a block fails, as on a full file system. The short log stays writable.
        resource.prlimit(replica.process.pid, resource.RLIMIT_FSIZE, (16384, 16384))
    pool.start_lookups(workload, pool.replicas[1:])
    pool.execute_on_primary(f"SET statement_timeout = '120s'; {DRAIN}")
    pool.wait_for_lookups(workload)
    workload.stop()


def test_drain_waits_for_a_replica_that_has_just_connected(start_deployment):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=1)
    with deployment.connect() as primary:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            primary.execute(DRAIN)
        deployment.add_server("replica").start()
        query = "SELECT count(*) FROM fenceline.replicas"
        wait_until(lambda: primary.execute(query).fetchone() == (2,))
        assert primary.execute(DRAIN).rowcount == 1


def test_rolling_restart_moves_nothing(start_pool):
    pool, workload = start_pool(LONG_LEASE, replicas=4)
    reader, *restarted = pool.replicas
    pool.start_lookups(workload, [reader])
    count_block_reads = pool.count_block_reads()
    for replica in restarted:
        replica.kill()
        wait_for_usable_members([reader], 3)
        pool.wait_for_lookups(workload, 100)
        replica.restart()
        wait_for_usable_members([reader], 4)
        pool.wait_until_balanced(pool.replicas)
        assert replica.get_metric(PEER_FILLS) + replica.get_metric(STORE_FILLS) == 0
    workload.stop()
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT


@pytest.mark.parametrize("fault", ["disk", "network"])
def test_slow_replica_is_routed_around_and_used_again(start_pool, fault):
    pool, workload = start_pool(LONG_LEASE, replicas=4)
    slow, *others = pool.replicas
    pool.start_lookups(workload, others)
    wait_until_serving(slow)
    count_block_reads = pool.count_block_reads()
    if fault == "disk":
        pool.slow_disk_switch.touch()
    else:
        slow.proxy.delay_seconds = 0.25
    win_count = sum_metric(others, HEDGE_WINS)
    wait_until(lambda: sum_metric(others, HEDGE_WINS) > win_count)
    pool.wait_for_lookups(workload, 100)
    evaluation_counts = [server.get_metric(EVALUATIONS) for server in pool.replicas]
    pool.wait_for_lookups(workload)
    slow_count, *other_counts = (
        server.get_metric(EVALUATIONS) - count
        for server, count in zip(pool.replicas, evaluation_counts, strict=True)
    )
    # Its share is otherwise about a sixth.
    assert slow_count < sum(other_counts) / 20
    pool.slow_disk_switch.unlink(missing_ok=True)
    slow.proxy.restore_traffic()
    wait_until_serving(slow)
    workload.stop()
    assert count_block_reads() <= MAX_BLOCK_READ_COUNT


@pytest.mark.parametrize(
    "fault",
    [{"action": "disconnect"}, {"action": "error", "status": 503}],
    ids=["lost", "throttled"],
)
def test_peers_read_the_misses_of_a_replica_without_a_store(start_workload, fault):
    # Every read of a new commit misses at its owner, because the stream does not carry it.
    workload = start_workload(LONG_LEASE, "--withhold-objects", "--warm-cache=false", candidates=1)
    reader, owner = workload.cluster.replicas
    workload.start_writers()
    workload.start_readers([reader.name] * 3, uses_consistency_settings=False)
    workload.wait_for_reads(reader.name)
    store = workload.cluster.store
    rule = store.add_fault(**fault, access_key=owner.name, key="*/objects/*")
    wait_until(lambda: reader.get_metric(HEDGE_WINS) >= 10)
    store.remove_fault(rule)
    workload.wait_for_reads(reader.name, 30)
    workload.check_history()
    assert workload.history.failures == []


def test_pool_functions_refuse_invalid_calls(start_cluster):
    cluster = start_cluster(replicas=1)
    with cluster.connect() as primary, cluster.connect("replica-1") as replica:
        wait_until(lambda: primary.execute("SELECT 1 FROM fenceline.replicas").fetchall())
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="no other replica"):
            primary.execute(DRAIN)
        with pytest.raises(psycopg.errors.UndefinedObject):
            primary.execute("SELECT fenceline_drain_replica('replica-2')")
        primary.execute("CREATE USER clerk PASSWORD 'clerk-password'")
        with cluster.connect(user="clerk", password="clerk-password") as clerk:
            for statement in (DRAIN, "SELECT fenceline_set_refill(false)"):
                with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                    replica.execute(statement)
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    clerk.execute(statement)


@pytest.mark.uninstrumented("Runs five servers")
@pytest.mark.parametrize("has_drain_started", [False, True])
def test_drain_does_not_wait_for_an_absent_replica(start_cluster, has_drain_started):
    cluster = start_cluster("--ownership-grace-period=1h", replicas=4)
    with cluster.connect() as connection:
        # Enough ranges that one has the drained replica as first, and the absent as second owner.
        for index in range(60):
            connection.execute(
                f"""CREATE TABLE t{index} (id integer PRIMARY KEY, memo text);
                INSERT INTO t{index} SELECT n, md5(n::text) FROM generate_series(1, 5000) n"""
            )
        query = "SELECT DISTINCT target_copies, cached_fraction FROM fenceline.cache"
        wait_until(lambda: connection.execute(query).fetchall() == [(2, 1)])
        connection.execute("SELECT fenceline_set_refill(false)")
        if not has_drain_started:
            cluster.send_signal("replica-2", signal.SIGKILL)
        with cluster.connect(options="-c statement_timeout=90s") as operator:
            drain = run_in_background(operator.execute, DRAIN)
            primary_url = cluster.http_urls["candidate-1"]
            wait_until(lambda: fetch_metrics(primary_url)["fenceline_plan_moving_ranges"])
            if has_drain_started:
                cluster.send_signal("replica-2", signal.SIGKILL)
            connection.execute("SELECT fenceline_set_refill(true)")
            drain.result()
    drained_url = cluster.http_urls["replica-1"]
    wait_until(lambda: fetch_metrics(drained_url)["fenceline_fill_expected_bytes"] == 0)


def test_concurrent_drains_leave_one_replica(start_pool):
    pool, _ = start_pool(LONG_LEASE)
    drains = [
        run_in_background(pool.execute_on_primary, DRAIN.replace("replica-1", replica.name))
        for replica in pool.replicas
    ]
    errors = [drain.exception(timeout=120) for drain in drains]
    assert [error.sqlstate for error in errors if error] == ["55000"]


def test_drain_that_loses_the_last_other_replica_is_undone(start_pool):
    pool, _ = start_pool(LONG_LEASE, replicas=2)
    other = pool.replicas[1]
    primary = pool.cluster.wait_for_primary()
    pool.execute_on_primary("SELECT fenceline_set_refill(false)")
    drain = run_in_background(pool.execute_on_primary, DRAIN)
    wait_until(lambda: primary.get_metric("fenceline_plan_moving_ranges"))
    other.kill()
    assert drain.exception(timeout=120).sqlstate == "55000"
    other.start()
    with pool.cluster.connect() as connection:
        query = "SELECT count(*) FROM fenceline.replicas"
        wait_until(lambda: connection.execute(query).fetchone() == (2,))
    pool.execute_on_primary("SELECT fenceline_set_refill(true)")
    # This fails with 55000 if replica-1 is still draining.
    drain = run_in_background(pool.execute_on_primary, DRAIN.replace("replica-1", other.name))
    assert drain.exception(timeout=120) is None


def test_drain_does_not_succeed_without_another_replica(start_deployment):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=2)
    with deployment.connect() as primary:
        primary.execute(DRAIN)
        deployment.replicas[1].kill()
        url = f"http://{deployment.candidates[0].host}:{HTTP_PORT}/status.json"
        wait_until(lambda: json.loads(fetch_url(url))["pool"]["replica_count"] == 1)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            primary.execute(DRAIN)


def test_restart_ends_a_drain_before_the_next_call(start_deployment):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=2)
    query = "SELECT count(*) FROM fenceline.replicas"
    with deployment.connect() as primary:
        for replica in deployment.replicas * 3:
            assert primary.execute(DRAIN.replace("replica-1", replica.name)).rowcount == 1
            replica.kill()
            wait_until(lambda: primary.execute(query).fetchone() == (1,))
            replica.start()
            wait_until(lambda: primary.execute(query).fetchone() == (2,))


def test_paused_refill_survives_a_rolling_restart_until_all_candidates_are_down(start_pool):
    pool, workload = start_pool(candidates=2)
    candidates = pool.cluster.candidates
    joiner = start_paused_join(pool)
    # Without a replica, the second primary sends no plan to the third.
    for replica in (*pool.replicas, joiner):
        replica.pause_process()
    for candidate in candidates:
        candidate.process.terminate()
        assert candidate.process.wait(60) == 0
        pool.cluster.wait_for_primary(excluded=candidate)
        candidate.restart()
        wait_until(pool.cluster.count_followers)
    for replica in (*pool.replicas, joiner):
        replica.resume_process()
    wait_until(lambda: pool.get_primary_metric("fenceline_plan_duration_seconds"))
    pool.start_lookups(workload, pool.replicas)
    pool.wait_for_lookups(workload)
    workload.stop()
    assert joiner.get_metric(PEER_FILLS) + joiner.get_metric(STORE_FILLS) == 0

    for candidate in candidates:
        candidate.kill()
    for candidate in candidates:
        candidate.start()
    wait_until(lambda: joiner.get_metric(PEER_FILLS) + joiner.get_metric(STORE_FILLS))


def test_paused_refill_ends_if_a_takeover_follows_a_cold_start(start_pool):
    pool, _ = start_pool(candidates=2)
    joiner = start_paused_join(pool)
    # Without a replica, the first primary after the cold start publishes no plan.
    for replica in (*pool.replicas, joiner):
        replica.pause_process()
    for candidate in pool.cluster.candidates:
        candidate.kill()
    for candidate in pool.cluster.candidates:
        candidate.start()
    primary = pool.cluster.wait_for_primary()
    wait_until(pool.cluster.count_followers)
    primary.process.terminate()
    assert primary.process.wait(60) == 0
    pool.cluster.wait_for_primary(excluded=primary)
    for replica in (*pool.replicas, joiner):
        replica.resume_process()
    wait_until(lambda: joiner.get_metric(PEER_FILLS) + joiner.get_metric(STORE_FILLS))


def test_former_primary_reports_no_moving_ranges(start_pool):
    pool, _ = start_pool(LONG_LEASE, candidates=2)
    start_paused_join(pool)
    primary = pool.cluster.wait_for_primary()
    primary.process.send_signal(signal.SIGUSR1)
    wait_until(lambda: primary.get_metric("fenceline_plan_moving_ranges") == 0)
