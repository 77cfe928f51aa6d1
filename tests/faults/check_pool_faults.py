"""Checks the history of clients while the members of a pool in three zones fail, join and drain.

It takes minutes, so pytest runs it only if it is named. See docs/internals/testing.md.
"""

import bisect
import collections
import contextlib
import itertools
import os
import time

import psycopg
import pytest
from faults.clients import fetch_replay_lsn
from faults.deployment import Deployment
from faults.fault_schedule import SERVER_OPTIONS, FaultSchedule
from faults.fault_steps import wait_for_collection
from faults.history import Outcome
from faults.split_table_group import SplitTableGroup
from faults.test_random_faults import FAULT_COUNT, FIRST_SEED, SEED_COUNT
from faults.workload import MIXED_READ_MODES, run_in_background
from support.waiting import wait_until

MAX_STALENESS = 4
POOL_OPTIONS = (
    *("--memory-cache=256KiB", "--disk-cache=32MiB", "--slice-reads=always"),
    *("--ownership-grace-period=2s", "--migration-interval=200ms"),
    f"--max-staleness={MAX_STALENESS}s",
)
ZONE_COUNT = 3
INITIAL_REPLICA_COUNT = int(os.environ.get("FENCELINE_REPLICA_COUNT", 4))
MAX_REPLICA_COUNT = INITIAL_REPLICA_COUNT + 2
# Each must be positive on some server, which shows that the run reached its mechanism.
REQUIRED_METRICS = (
    'fenceline_cache_slices_total{source="peer"}',
    'fenceline_cache_reads_total{tier="staged"}',
    'fenceline_fill_requests_total{source="peer"}',
    "fenceline_cache_hedge_wins_total",
    "fenceline_index_page_searches_total",
    "fenceline_plan_moving_ranges",
)


def add_replica(deployment):
    server = deployment.add_server("replica")
    deployment.replicas.append(server)
    server.command.append(f"--zone={len(deployment.replicas) % ZONE_COUNT}")
    return server


def count_stale_reads(history, positions, max_staleness):
    """Counts reads that lack a change which was acknowledged `max_staleness` seconds earlier.

    `positions` has the start time and the LSN of each read besides those of `history`.
    """
    changes = [change for change in history.changes if change.outcome is Outcome.ACKNOWLEDGED]
    changes.sort(key=lambda change: change.end_time)
    end_times = [change.end_time for change in changes]
    lsns = [0, *itertools.accumulate((change.min_lsn for change in changes), max)]
    reads = [*positions, *((read.start_time, read.lsn_before) for read in history.reads)]
    return sum(
        lsn < lsns[bisect.bisect_left(end_times, start_time - max_staleness)]
        for start_time, lsn in reads
    )


class PoolFaultSchedule(FaultSchedule):
    def __init__(self, workload, seed):
        super().__init__(workload, seed)
        self.metric_maximums = collections.Counter()
        self.isolated_positions = []

    def sample_metrics(self):
        for server in self.deployment.servers.values():
            server.wait_until_ready()
            for name in REQUIRED_METRICS:
                value = int(server.get_metric(name))
                self.metric_maximums[name] = max(self.metric_maximums[name], value)

    def join_replica(self, _):
        if len(self.deployment.replicas) < MAX_REPLICA_COUNT:
            server = add_replica(self.deployment)
            server.start()
            self.workload.start_readers([server.name], modes=MIXED_READ_MODES)

    def drain_replica(self, server):
        """The drain overlaps other faults, and ends with a restart whether or not it completes."""

        def request_drain():
            with contextlib.suppress(psycopg.Error), self.deployment.connect() as primary:
                primary.execute("SET statement_timeout = '5s'")
                primary.execute("SELECT fenceline_drain_replica(%s)", [server.name])

        drain = run_in_background(request_drain)
        self.run_overlapping_faults()
        drain.result()
        server.restart()

    def lose_zone(self, server):
        replicas = self.deployment.replicas
        fault = self.generator.choice([self.kill_server, self.lose_cache_disk, self.pause_server])
        with contextlib.ExitStack() as stack:
            for member in replicas[replicas.index(server) % ZONE_COUNT :: ZONE_COUNT]:
                stack.enter_context(fault(member))
            time.sleep(self.generator.uniform(1, 4))

    def isolate_replica(self, server):
        """It reaches neither the store nor a candidate for longer than MAX_STALENESS."""
        with contextlib.ExitStack() as stack:
            reader = stack.enter_context(
                contextlib.closing(self.workload.create_reader(server.name))
            )
            wait_until(reader.try_connect)
            fault = self.store.add_fault("disconnect", access_key=server.name)
            stack.callback(self.store.remove_fault, fault)
            for candidate in self.deployment.candidates:
                candidate.proxy.block_traffic()
                stack.callback(candidate.proxy.restore_traffic)
            # The workload's readers may wait for the store or a position during all this time.
            end_time = time.monotonic() + MAX_STALENESS + 2
            while (start_time := time.monotonic()) < end_time:
                with reader.record_failure():
                    self.isolated_positions.append((start_time, fetch_replay_lsn(reader.connect())))
                time.sleep(0.05)

    def run_pool_faults(self, fault_count):
        faults = [self.join_replica, self.drain_replica, self.lose_zone, self.isolate_replica]
        for index, fault in enumerate(itertools.cycle(self.generator.sample(faults, len(faults)))):
            if index >= len(faults) and self.fault_counts.total() >= fault_count:
                return
            server = self.generator.choice(self.deployment.replicas)
            self.fault_counts[fault.__name__] += 1
            print(f"{time.monotonic():.3f} {fault.__name__} {server.name}")
            fault(server)
            self.sample_metrics()
            self.run_faults(self.fault_counts.total() + 2)
            self.workload.wait_for_changes(20)
            self.sample_metrics()


@pytest.mark.timeout(300 + 10 * FAULT_COUNT)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_pool_faults_break_no_promise(start_workload, tmp_path, request, seed):
    deployment = Deployment(tmp_path / "pool", *SERVER_OPTIONS, *POOL_OPTIONS, replicas=0)
    request.addfinalizer(deployment.stop)
    for _ in range(INITIAL_REPLICA_COUNT):
        add_replica(deployment)
    deployment.start()
    workload = start_workload(cluster=deployment)
    workload.generator.seed(seed)
    writer = workload.create_writer(SplitTableGroup)
    workload.start_random_changes(writer)
    # These readers know only the split table, which the others read a fifth of the time.
    for server in deployment.replicas:
        reader = workload.create_reader(server.name)
        workload.start_random_reads(reader, True, MIXED_READ_MODES[:2], list(workload.groups))
    workload.start_extended()
    schedule = PoolFaultSchedule(workload, seed)
    schedule.run_pool_faults(FAULT_COUNT)
    wait_until(lambda: deployment.count_followers() >= len(deployment.servers) - 1)
    workload.check_history()
    assert count_stale_reads(workload.history, schedule.isolated_positions, MAX_STALENESS) == 0
    # An isolated replica answers until the limit, so a lower one must be exceeded.
    assert count_stale_reads(workload.history, schedule.isolated_positions, MAX_STALENESS / 2) > 0
    wait_for_collection(deployment)

    figures = {
        "faults": schedule.fault_counts.total(),
        **schedule.fault_counts,
        **workload.count_operations(),
        "split_reads": sum(read.group == writer.group.name for read in workload.history.reads),
        **schedule.metric_maximums,
    }
    print(f"checked: seed={seed}", *(f"{name}={value}" for name, value in figures.items()))
    assert all(schedule.metric_maximums.values()), schedule.metric_maximums
