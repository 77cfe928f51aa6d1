#!/usr/bin/env python3
"""Measures what the primary's stream costs, with many replicas on this machine.

Runs the partition job as 600 transactions and as one. Prints the visibility, the bytes on the
primary's peer connections, and the CPU time of the threads that carry the stream. Needs `ss`.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.cluster_supervisor import supervise_cluster

THREAD_NAMES = ("replication", "stream", "residency")
SAMPLED_REPLICA_COUNT = 10
IDLE_SECONDS = 4


class LocalCluster:
    def __init__(self, bin_directory: Path, directory: Path) -> None:
        self.bin_directory = bin_directory
        self.directory = directory

    def run_command(self, *arguments: str) -> str:
        command = [str(self.bin_directory / "fenceline"), "cluster", *arguments]
        return subprocess.check_output([*command, f"--dir={self.directory}"], text=True)

    def run_bench(self, *arguments: str) -> str:
        command = [str(self.bin_directory / "fenceline-bench"), *arguments, "--profile=pinebrook"]
        return subprocess.check_output(
            [*command, f"--cluster-dir={self.directory}"], text=True, stderr=subprocess.DEVNULL
        )

    def measure_usage(self) -> dict[str, float]:
        """Returns the milliseconds of CPU time by thread, and the megabytes sent, so far."""
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        primary, replicas = nodes[0], nodes[1 : 1 + SAMPLED_REPLICA_COUNT]
        usage: dict[str, float] = defaultdict(float)
        for role, group in (("primary", [primary]), ("replica", replicas)):
            for node in group:
                for name, cpu_ms in read_thread_times(node["pid"]):
                    usage[f"{role}_{name}_ms"] += cpu_ms / len(group)
        command_line = Path(f"/proc/{primary['pid']}/cmdline").read_text()
        address = re.findall("--peer-listen=([^\0]+)", command_line)[0]
        sockets = subprocess.check_output(["ss", "-tin", "src", address], text=True)
        usage["sent_mb"] = sum(map(int, re.findall(r"bytes_sent:(\d+)", sockets))) / 1e6
        return usage


def read_thread_times(process_id: int) -> list[tuple[str, float]]:
    times = []
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            if name in THREAD_NAMES:
                times.append((name, int((task / "schedstat").read_text().split()[0]) / 1e6))
        except OSError:
            continue
    return times


def subtract_usage(after: dict[str, float], before: dict[str, float]) -> dict[str, float]:
    return {name: value - before[name] for name, value in after.items()}


def print_figures(title: str, figures: dict[str, float]) -> None:
    print(title, *(f"{name}={value:.1f}" for name, value in figures.items()), flush=True)


def measure_job(cluster: LocalCluster, title: str, *arguments: str) -> None:
    before = cluster.measure_usage()
    report = json.loads(
        cluster.run_bench(
            *("run", "--json", "--rate=300", "--connections=2", "--threads=2", *arguments),
            *("--warm-up=3", "--steady=0", "--after-job=2", "--isolated-changes=0"),
        )
    )
    figures = {
        "visibility_p50_ms": report["job"]["visibility"]["p50_ms"],
        "visibility_p99_ms": report["job"]["visibility"]["p99_ms"],
        "lookup_p99_ms": report["job_and_after"]["lookups"]["p99_ms"],
        "definition_requests": report["job"]["replica_definition_requests"],
    }
    print_figures(title, figures | subtract_usage(cluster.measure_usage(), before))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="of the cluster; loaded if it does not exist")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/bin"))
    parser.add_argument("--replicas", type=int, default=200, help="0 only loads")
    parser.add_argument("--tables", type=int, default=900)
    options = parser.parse_args()
    cluster = LocalCluster(options.bin_directory, options.directory)
    start = (options.bin_directory / "fenceline", options.directory, "--standbys=0")
    if not options.directory.exists():
        with supervise_cluster(*start, "--replicas=1", "--store-profile=fast"):
            rows = f"--rows={options.tables * 20_000}"
            cluster.run_bench("load", f"--tables={options.tables}", rows, "--load-connections=16")
    if options.replicas == 0:
        return
    for cache_directory in options.directory.glob("replica-*/cache"):
        shutil.rmtree(cache_directory)
    caches = ("--memory-cache=8MiB", "--disk-cache=6MiB")
    with supervise_cluster(*start, f"--replicas={options.replicas}", "--log-delay=50ms", *caches):
        # A primary announces the members 5 s after its takeover.
        time.sleep(8)
        measure_job(cluster, "600 transactions:")
        measure_job(cluster, "1 transaction:", "--single-transaction")
        before = cluster.measure_usage()
        time.sleep(IDLE_SECONDS)
        usage = subtract_usage(cluster.measure_usage(), before)
        print_figures("idle, per second:", {key: usage[key] / IDLE_SECONDS for key in usage})


if __name__ == "__main__":
    main()
