#!/usr/bin/env python3
"""Measures the replicas' CPU time for each lookup of the benchmark's mix, through the pool.

The pool's disks hold all data, and a replica's memory holds 3% of it.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.cluster_supervisor import supervise_cluster

CLUSTER_OPTIONS = (
    *("--replicas=12", "--standbys=0", "--store-profile=fast", "--log-delay=50ms"),
    *("--memory-cache=16MiB", "--disk-cache=256MiB", "--", "--io-threads=2", "--compute-threads=2"),
)
DATA_OPTIONS = ("--tables=400", "--months=60", "--rows=20000000", "--load-connections=16")
RUN_OPTIONS = (
    *("--mix=60,20,14.9,5,0", "--store-profile=fast", "--threads=6", "--connections=32"),
    *("--changes=0", "--after-job=0", "--isolated-changes=0", "--json"),
)
MEASURED_SECONDS = 4
#: The load generator connects before its warm-up, so the measurement lies within the steady phase.
MARGIN_SECONDS = 2


def get_cpu_seconds(pids: list[int]) -> float:
    paths = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_rate(bench: list[Path | str], pids: list[int], rate: int, warm_up_seconds: int) -> None:
    phases = (f"--warm-up={warm_up_seconds}", f"--steady={MEASURED_SECONDS + MARGIN_SECONDS + 1}")
    command = [*bench, "run", f"--rate={rate}", *phases, *RUN_OPTIONS]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        time.sleep(warm_up_seconds + MARGIN_SECONDS)
        start = get_cpu_seconds(pids)
        time.sleep(MEASURED_SECONDS)
        microseconds = (get_cpu_seconds(pids) - start) / (rate * MEASURED_SECONDS) * 1e6
        report = json.loads(process.communicate()[0])
    waits = next(phase for phase in report["phases"] if phase["name"] == "steady")["lookups"]
    print(
        f"rate={rate} cpu_us={microseconds:.0f} p50_ms={waits['p50_ms']} p99_ms={waits['p99_ms']}"
        f" passed={report['answers']['passed']}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[1] / "build/bin")
    parser.add_argument("--rates", type=int, nargs="+", default=[9000, 45000])
    parser.add_argument("load_options", nargs="*", help="of fenceline-bench load, after --")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = [options.bin / "fenceline", "cluster"]
        bench = [options.bin / "fenceline-bench", f"--cluster-dir={directory}"]
        with supervise_cluster(cluster[0], Path(directory), *CLUSTER_OPTIONS):
            subprocess.check_output([*bench, "load", *DATA_OPTIONS, *options.load_options])
            status = subprocess.check_output([*cluster, "status", f"--dir={directory}", "--json"])
            pids = [
                node["pid"] for node in json.loads(status)["nodes"] if node["role"] == "replica"
            ]
            for index, rate in enumerate(options.rates):
                measure_rate(bench, pids, rate, 1 if index > 0 else 12)


if __name__ == "__main__":
    main()
