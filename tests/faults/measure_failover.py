"""Measures the lookups' p99 in each second around a fault, with many processes on one machine.

Run it as `PYTHONPATH=tests python -m faults.measure_failover OUTPUT_DIRECTORY`, and plot the
reports with scripts/plot_faults.py. The data, the load and the store's request limit have the
ratios of the benchmark's profiles, scaled by the number of replicas.
"""

import argparse
import contextlib
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from faults.deployment import HTTP_PORT, Deployment
from faults.workload import run_in_background
from support.programs import BIN_DIRECTORY
from support.waiting import wait_until

ZONE_COUNT = 3
FAULT_SECONDS = 12
# Of the benchmark's profiles, for each replica.
DISK_MIB = 128
ROW_COUNT = 550_000_000 / 40
TABLE_COUNT = 9000 / 40
QUERY_RATE = 18_000 / 40
REQUEST_LIMIT = 3500 / 40
CHANGE_COUNT = 600 / 40


class FailoverRun:
    """Each `inject_` method runs while the job is in progress, and ends its fault."""

    def __init__(self, directory, arguments):
        self.directory = directory
        self.arguments = arguments
        self.size = arguments.replicas * arguments.scale
        self.request_limit = round(REQUEST_LIMIT * self.size)
        self.cluster = Deployment(
            directory,
            *("--log-delay=50ms", f"--store-request-limit={self.request_limit}"),
            f"--disk-cache={round(DISK_MIB * arguments.scale)}MiB",
            f"--memory-cache={round(DISK_MIB * arguments.scale / 4)}MiB",
            replicas=arguments.replicas,
        )
        self.replicas = self.cluster.replicas
        for server in self.cluster.servers.values():
            # Without the proxy, which would add its own latency.
            server.command = [item for item in server.command if "--peer-address" not in str(item)]
        # The kernel divides the CPU time among sessions first.
        for process in (self.cluster.emulator, *self.cluster.servers.values()):
            process.command.insert(0, "setsid")
        for index, replica in enumerate(self.replicas):
            replica.command.append(f"--zone={index % ZONE_COUNT}")
        self.slow_disk_switch = self.replicas[0].add_slow_disk_switch()
        self.zone = self.replicas[::ZONE_COUNT]
        self.joiners = self.replicas[-len(self.replicas) // ZONE_COUNT :]

    def execute_on_primary(self, statement):
        with self.cluster.connect() as primary:
            primary.execute(statement)

    def run_bench(self, command, replicas, *options):
        primary_dsn = self.cluster.format_dsn(self.cluster.candidates)
        subprocess.run(
            [
                *(BIN_DIRECTORY / "fenceline-bench", command, "--profile", self.arguments.profile),
                f"--primary-dsn={primary_dsn} target_session_attrs=read-write connect_timeout=2",
                *(f"--replica-dsn={self.cluster.dsns[replica.name]}" for replica in replicas),
                *(f"--metrics-url=http://{item.host}:{HTTP_PORT}/metrics" for item in replicas),
                *(f"--admin-url={self.cluster.endpoint}/_admin", *options),
            ],
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )

    def load_data(self):
        options = [f"--rows={round(ROW_COUNT * self.size)}"]
        if self.arguments.profile == "pinebrook":
            options.append(f"--tables={round(TABLE_COUNT * self.size)}")
        self.run_bench("load", self.replicas, *options)
        self.run_load(self.replicas, "--warm-up=15", "--steady=1", "--after-job=1")
        self.cluster.store.set_profile("fast")
        self.wait_for_fill(self.replicas)

    def run_load(self, replicas, *options):
        if self.arguments.profile == "pinebrook":
            change_count = 3 * round(CHANGE_COUNT * self.size / 3)
            options = (
                f"--changes={change_count}",
                f"--job-connections={round(self.size)}",
                *options,
            )
        self.run_bench(
            "run",
            replicas,
            *(f"--rate={QUERY_RATE * self.size}", "--jobs=1", "--isolated-changes=0"),
            *("--threads=4", "--connections=32", "--resend-after=0.05", *options),
        )

    def wait_for_fill(self, replicas):
        def is_filled(replica):
            held_size = replica.get_metric("fenceline_fill_held_bytes")
            return held_size >= 0.98 * replica.get_metric("fenceline_fill_expected_bytes") > 0

        primary = self.cluster.wait_for_primary()
        wait_until(lambda: all(map(is_filled, replicas)), timeout_s=300)
        wait_until(lambda: not primary.get_metric("fenceline_plan_moving_ranges"), timeout_s=300)

    def measure_fault(self, name, has_refill):
        replicas = self.replicas
        if name == "join":
            replicas = [replica for replica in replicas if replica not in self.joiners]
            self.remove_replicas(self.joiners)
        self.cluster.store.set_request_limit(self.request_limit)
        self.wait_for_fill(replicas)
        marker = self.directory / "fault"
        marker.unlink(missing_ok=True)

        def run_fault():
            if not has_refill:
                self.execute_on_primary("SELECT fenceline_set_refill(false)")
            wait_until(marker.exists, timeout_s=600)
            time.sleep(self.arguments.delay)
            getattr(self, f"inject_{name}")()

        faulty = self.zone if "zone" in name else self.replicas[:1] if "replica" in name else []
        numbers = ",".join(str(self.replicas.index(replica) + 1) for replica in faulty)
        label = (
            f"{name}{'_after_job' * (self.arguments.delay > 0)}{'_no_refill' * (not has_refill)}"
        )
        output = self.arguments.output / f"{label}.json"
        fault = run_in_background(run_fault)
        self.run_load(
            replicas,
            *(
                "--warm-up=5",
                "--steady=10",
                f"--after-job={self.arguments.delay + FAULT_SECONDS + 10}",
            ),
            *(f"--fault-command=touch {marker}", f"--output={output}"),
            *([f"--faulty-replicas={numbers}"] if faulty else []),
        )
        self.execute_on_primary("SELECT fenceline_set_refill(true)")
        fault.result()
        # The 2,200 writes of a candidate's check of the store do not scale with the request limit.
        self.cluster.store.set_request_limit(0)
        self.cluster.store.set_profile("fast")
        for candidate in self.cluster.candidates:
            if candidate.process is None:
                candidate.restart()

    def remove_replicas(self, replicas):
        for replica in replicas:
            self.execute_on_primary(f"SELECT fenceline_drain_replica('{replica.name}')")
            replica.kill()
            shutil.rmtree(replica.cache_directory)

    def inject_nothing(self):
        pass

    def inject_killed_zone(self):
        servers = [self.cluster.wait_for_primary(), *self.zone]
        for server in servers:
            server.kill()
        time.sleep(FAULT_SECONDS)
        for server in self.zone:
            server.start()

    def inject_frozen_zone(self):
        servers = [self.cluster.wait_for_primary(), *self.zone]
        for server in servers:
            server.pause_process()
        time.sleep(FAULT_SECONDS)
        for server in servers:
            server.resume_process()

    def inject_join(self):
        for replica in self.joiners:
            replica.start()

    def inject_drain(self):
        self.remove_replicas(self.replicas[-1:])
        self.replicas[-1].start()

    def inject_rolling_restart(self):
        for replica in self.replicas:
            replica.process.send_signal(signal.SIGTERM)
            replica.process.wait()
            replica.restart()
            time.sleep(1)

    def inject_slow_replica(self):
        """It runs for 10 ms of each 50 ms, and so answers every probe in time."""
        for _ in range(FAULT_SECONDS * 20):
            self.replicas[0].pause_process()
            time.sleep(0.04)
            self.replicas[0].resume_process()
            time.sleep(0.01)

    def inject_replica_with_slow_disk(self):
        self.slow_disk_switch.touch()
        time.sleep(FAULT_SECONDS)
        self.slow_disk_switch.unlink()

    def inject_replica_without_store(self):
        rule = self.cluster.store.add_fault("disconnect", access_key=self.replicas[0].name)
        time.sleep(FAULT_SECONDS)
        self.cluster.store.remove_fault(rule)


def run_program():
    names = [name[7:] for name in vars(FailoverRun) if name.startswith("inject_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--faults", nargs="+", choices=names, default=names)
    parser.add_argument(
        "--without-refill", nargs="*", choices=names, default=["killed_zone", "join"]
    )
    parser.add_argument("--profile", choices=["pinebrook", "large-partitions"], default="pinebrook")
    parser.add_argument("--replicas", type=int, default=15)
    parser.add_argument("--scale", type=float, default=0.4, help="of each replica's data and load")
    parser.add_argument("--delay", type=float, default=0, help="seconds from the job to a fault")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        run = FailoverRun(Path(directory), arguments)
        stack.callback(run.cluster.stop)
        run.cluster.start()
        run.load_data()
        for has_refill, faults in ((True, arguments.faults), (False, arguments.without_refill)):
            for name in faults:
                run.measure_fault(name, has_refill)


if __name__ == "__main__":
    run_program()
