"""Runs clients in the background, and checks their history at the end."""

import collections
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import Future

from faults.clients import Incrementer, Reader, ReadMode, Writer
from faults.history import History, Outcome
from faults.history_checker import find_violations
from faults.large_table_group import LargeTableGroup
from faults.table_group import TableGroup
from support.waiting import wait_until

OPERATION_INTERVAL = 0.02
RECONNECTION_INTERVAL = 1
# The modes that pause are rare, so that they take about half of a reader's time.
MIXED_READ_MODES = (*ReadMode, *[ReadMode.STATEMENT, ReadMode.PREPARED] * 15)


def run_in_background(function, *arguments):
    """Returns a future. Its thread does not keep a failed test from ending."""
    future = Future()

    def set_result():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=set_result, daemon=True).start()
    return future


def count_replica_writes(store):
    counts = store.get_statistics()["requests"]["replica"]
    return counts["PUT"] + counts["DELETE"]


class Workload:
    def __init__(self, cluster, seed=0):
        self.cluster = cluster
        self.history = History()
        self.generator = random.Random(seed)
        self.groups = []
        self.has_counter = False
        self.is_stopping = threading.Event()
        self.loops = []

    def create_writer(self, group_type=TableGroup):
        """Creates a group of tables, and returns its writer."""
        writer = Writer(self.cluster, self.history, group_type(f"group{len(self.groups)}"))
        writer.apply_change(writer.group.plan_create_tables())
        self.groups.append((writer.group, writer.last_lsn))
        return writer

    def create_reader(self, server):
        return Reader(self.cluster, self.history, server)

    def start_loop(self, client, run_operation, interval=OPERATION_INTERVAL):
        generator = random.Random(self.generator.random())

        def run_loop():
            with contextlib.closing(client):
                while not self.is_stopping.wait(interval):
                    run_operation(generator)

        self.loops.append(run_in_background(run_loop))

    def start_writers(self, writer_count=2):
        for _ in range(writer_count):
            self.start_random_changes(self.create_writer())

    def start_random_changes(self, writer):
        self.start_loop(
            writer, lambda generator: writer.try_change(writer.group.plan_random_change(generator))
        )

    def start_reconnecting_writer(self):
        """It commits on the new primary while the other writers wait for a frozen one."""
        writer = self.create_writer()

        def change_once(generator):
            with contextlib.closing(writer):
                writer.try_change(writer.group.plan_random_change(generator))

        self.start_loop(writer, change_once, RECONNECTION_INTERVAL)

    def start_incrementers(self, client_count=3):
        clients = [Incrementer(self.cluster, self.history) for _ in range(client_count)]
        wait_until(clients[0].try_create_counter)
        self.has_counter = True
        for client in clients:
            self.start_loop(client, client.try_increment)

    def start_readers(
        self, servers=None, uses_consistency_settings=True, modes=(ReadMode.STATEMENT,)
    ):
        for server in servers or self.cluster.dsns:
            self.start_random_reads(self.create_reader(server), uses_consistency_settings, modes)

    def start_random_reads(self, reader, uses_consistency_settings, modes, groups=None):
        def read_once(generator):
            group, creation_lsn = generator.choice(groups or self.groups)
            options = {"min_lsn": creation_lsn, "mode": generator.choice(modes)}
            if uses_consistency_settings:
                last_lsn = max(creation_lsn, self.history.changes[-1].max_lsn)
                options |= generator.choice([{}, {}, {"min_lsn": last_lsn}, {"is_latest": True}])
            reader.try_read(group, generator.choice(list(group.queries)), **options)

        self.start_loop(reader, read_once)

    def start_all(self):
        self.start_writers()
        self.start_incrementers()
        self.start_readers()
        self.wait_for_changes()

    def start_extended(self):
        """Runs the clients of `start_all`, and also large tables, locks and every read mode."""
        self.start_writers()
        self.start_random_changes(self.create_writer(LargeTableGroup))
        self.start_reconnecting_writer()
        self.start_incrementers()
        self.start_readers(modes=MIXED_READ_MODES)
        client = Incrementer(self.cluster, self.history)
        self.start_loop(client, client.try_increment_under_lock)
        self.wait_for_changes()

    def wait_for_changes(self, change_count=10):
        """Waits for the acknowledgement of changes that start after this call."""
        self.wait_for_operations(
            self.history.changes,
            lambda change: change.outcome is Outcome.ACKNOWLEDGED,
            change_count,
        )

    def wait_for_reads(self, server, read_count=10):
        """Waits for the answers to reads that start after this call."""
        self.wait_for_operations(self.history.reads, lambda read: read.server == server, read_count)

    def wait_for_operations(self, operations, is_relevant, expected_count):
        start_index, start_time = len(operations), time.monotonic()

        def has_expected_count():
            self.check_loops()
            later = (item for item in operations[start_index:] if item.start_time > start_time)
            return sum(map(is_relevant, later)) >= expected_count

        wait_until(has_expected_count)

    def check_loops(self):
        """Raises the exception of a loop that has failed."""
        for loop in self.loops:
            if loop.done():
                loop.result()

    def stop(self):
        self.is_stopping.set()
        for loop in self.loops:
            loop.result(timeout=120)
        self.is_stopping.clear()
        self.loops = []

    def check_history(self):
        """Every server must be running. Each must show the final state, without being asked to."""
        self.stop()
        if self.has_counter:
            with contextlib.closing(Incrementer(self.cluster, self.history)) as client:
                wait_until(client.try_read_final_state)
        self.assert_no_violation()
        for future in [run_in_background(self.wait_for_final_state, s) for s in self.cluster.dsns]:
            future.result()
        self.history.replica_write_count += count_replica_writes(self.cluster.store)
        self.assert_no_violation()

    def wait_for_final_state(self, server):
        def has_final_state(group, creation_lsn):
            return reader.read_state(group, min_lsn=creation_lsn) == group.state.compute_answers()

        with contextlib.closing(self.create_reader(server)) as reader:
            wait_until(lambda: all(itertools.starmap(has_final_state, self.groups)))

    def count_operations(self):
        history = self.history
        return {
            "reads": len(history.reads),
            "repeatable_reads": sum(bool(read.later_answers) for read in history.reads),
            "increments": len(history.counter.acknowledged_values),
            **collections.Counter(change.outcome.name.lower() for change in history.changes),
        }

    def assert_no_violation(self):
        violations = find_violations(self.history)
        assert not violations, "\n".join(
            f"{rule.value}: {evidence}" for rule, evidence in violations[:10]
        )
