"""Injects a seeded random sequence of faults into a deployment under load."""

import collections
import contextlib
import random
import shutil
import time

from faults.fault_steps import LOG_KEYS, OBJECT_KEYS
from faults.tcp_proxy import DIRECTIONS
from support.waiting import wait_until

SERVER_OPTIONS = ("--lease-period=1s", "--retention=1s", "--checkpoint-interval=8")
MAX_FAULT_DURATION = 2
TAKEOVER_PROBABILITY = 0.5
STORE_FAULTS = [
    {"action": "error", "status": 500},
    {"action": "error", "status": 503},
    {"action": "disconnect"},
    {"action": "lose_reply"},
    {"action": "corrupt_body", "method": "GET"},
    {"action": "truncate_body"},
    {"action": "hold_before", "delay_ms": 3000},
    {"action": "hold_after", "delay_ms": 3000},
    {"action": "late_write", "method": "PUT", "delay_ms": 2500},
    {"action": "fail_delete_key"},
]
KEY_PATTERNS = ["*", "*", "*/log/*", "*/objects/*", "*/lease", "*/@(checkpoint|snapshots/*)"]


class FaultSchedule:
    """Each fault is a context manager that affects one server, and ends when it exits."""

    def __init__(self, workload, seed):
        self.workload = workload
        self.deployment = workload.cluster
        self.store = workload.cluster.store
        self.generator = random.Random(seed)
        self.fault_counts = collections.Counter()
        self.upload_takeover_count = 0

    @contextlib.contextmanager
    def kill_server(self, server):
        server.assert_running()
        server.kill()
        yield
        server.start(*self.generator.choice([[], ["--withhold-objects"], ["--log-delay=50ms"]]))

    @contextlib.contextmanager
    def lose_cache_disk(self, server):
        with self.kill_server(server):
            shutil.rmtree(server.cache_directory, ignore_errors=True)
            yield

    @contextlib.contextmanager
    def pause_server(self, server):
        server.pause_process()
        yield
        server.resume_process()

    @contextlib.contextmanager
    def block_network(self, server):
        server.proxy.block_traffic(
            self.generator.choice([DIRECTIONS[:1], DIRECTIONS[1:], DIRECTIONS])
        )
        yield
        server.proxy.restore_traffic()

    @contextlib.contextmanager
    def block_store(self, server):
        action = self.generator.choice(["disconnect", "hold_before", "hold_after"])
        fault = self.store.add_fault(action, access_key=server.name)
        yield
        self.store.remove_fault(fault, discard=self.generator.random() < 0.5)

    @contextlib.contextmanager
    def disturb_store(self, server):
        fault = self.store.add_fault(
            **self.generator.choice(STORE_FAULTS),
            key=self.generator.choice(KEY_PATTERNS),
            access_key=self.generator.choice(["*", "candidate*", server.name]),
            probability=self.generator.choice([0.05, 0.3, 1]),
            seed=self.generator.randrange(2**32),
        )
        yield
        self.store.remove_fault(fault)

    @contextlib.contextmanager
    def reject_uploads(self, _):
        """A server does not retry this status, so transactions abort on a running primary."""
        seed = self.generator.randrange(2**32)
        fault = self.store.add_fault(
            "error", status=403, method="PUT", key=OBJECT_KEYS, probability=0.1, seed=seed
        )
        yield
        self.store.remove_fault(fault)

    def inject_fault(self, stack, faults, server):
        fault = self.generator.choice(faults)
        self.fault_counts[fault.__name__] += 1
        print(f"{time.monotonic():.3f} {fault.__name__} {server.name}")
        stack.enter_context(fault(server))

    def run_overlapping_faults(self):
        faults = [self.kill_server, self.lose_cache_disk, self.pause_server, self.block_network]
        faults += [self.block_store, self.reject_uploads, self.disturb_store, self.disturb_store]
        servers = self.generator.sample(
            list(self.deployment.servers.values()), self.generator.randint(1, 3)
        )
        with contextlib.ExitStack() as stack:
            for server in servers:
                self.inject_fault(stack, faults, server)
                time.sleep(self.generator.uniform(0, MAX_FAULT_DURATION / len(servers)))

    def run_takeover_during_write(self):
        """The upload or log slot lands before the takeover, after it, or never."""
        self.workload.wait_for_changes(1)
        key = self.generator.choice([OBJECT_KEYS, OBJECT_KEYS, LOG_KEYS])
        action = self.generator.choice(["hold_before", "hold_after"])
        primary = self.deployment.wait_for_primary()
        hold = self.store.add_fault(action, method="PUT", key=key, access_key=primary.name)
        wait_until(lambda: self.store.get_fault(hold)["held"] or primary.get_role() != "primary")
        self.upload_takeover_count += key == OBJECT_KEYS and self.store.get_fault(hold)["held"] > 0
        with contextlib.ExitStack() as stack:
            faults = [self.kill_server, self.lose_cache_disk, self.pause_server, self.block_store]
            self.inject_fault(stack, faults, primary)
            self.deployment.wait_for_primary(excluded=primary)
            self.store.remove_fault(hold, discard=self.generator.random() < 0.3)
            time.sleep(self.generator.uniform(0, MAX_FAULT_DURATION / 2))

    def run_faults(self, fault_count):
        while self.fault_counts.total() < fault_count:
            if self.generator.random() < TAKEOVER_PROBABILITY:
                self.run_takeover_during_write()
            else:
                self.run_overlapping_faults()
        for server in self.deployment.servers.values():
            server.wait_until_ready()
