#!/usr/bin/env python3
"""Prints where the time of a `month-end` run went, for each phase, as a Markdown table.

It reads the run's report, and the usage file of each machine. `benchmark_targets.py` and
`benchmark_machines.py` record those.
"""

import argparse
import base64
import collections
import contextlib
import http.client
import itertools
import json
import os
import re
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from benchmark_figures import Report

#: Cumulative values, by name.
type Counters = dict[str, float]
#: The increase per second of each counter, by process. The machine has the name `MACHINE_NAME`.
type Rates = dict[str, Counters]

SAMPLE_INTERVAL_S = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_NAME = "machine"
#: The fields of the first line of /proc/stat.
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
WAIT_REASONS = ("queue", "replay", "peer", "disk", "quota", "store")
METRIC_PATTERN = re.compile(
    r"^fenceline_(statement_seconds_sum|statement_seconds_count|statement_wait_seconds_sum)"
    r'(?:\{reason="(\w+)"\})? (\S+)$',
    re.MULTILINE,
)


def read_machine_counters() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {
        state: int(count) / TICKS_PER_SECOND
        for state, count in zip(CPU_STATES, ticks, strict=False)
    }


def read_cpu_seconds(directory: Path) -> float:
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def fetch_metrics(metrics_url: str) -> str:
    """`metrics_url` may have credentials. For https, SSL_CERT_FILE names the authority."""
    url = urllib.parse.urlsplit(metrics_url)
    login, _, address = url.netloc.rpartition("@")
    credentials = base64.b64encode(urllib.parse.unquote_to_bytes(login)).decode()
    connect = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
    with contextlib.closing(connect(address, timeout=0.2)) as connection:
        connection.request(
            "GET", url.path, headers={"Authorization": f"Basic {credentials}"} if login else {}
        )
        return connection.getresponse().read().decode()


def read_process_counters(process_id: int, metrics_url: str | None) -> Counters:
    """Omits what a process that has ended, or is frozen, does not provide."""
    counters: Counters = {}
    directory = Path(f"/proc/{process_id}")
    with contextlib.suppress(OSError, http.client.HTTPException):
        counters["cpu"] = read_cpu_seconds(directory)
        threads = []
        for thread in (directory / "task").iterdir():
            with contextlib.suppress(OSError):
                if (thread / "comm").read_text() == "io\n":
                    run_queue_ns = int((thread / "schedstat").read_text().split()[1])
                    threads.append((read_cpu_seconds(thread), run_queue_ns / 1e9))
        counters["io_cpu"] = sum(cpu for cpu, _ in threads)
        counters["io_run_queue"] = sum(wait for _, wait in threads)
        if metrics_url:
            for name, reason, value in METRIC_PATTERN.findall(fetch_metrics(metrics_url)):
                counters[reason or name] = float(value)
    return counters


@contextlib.contextmanager
def record_usage(
    path: Path, get_process_names: Callable[[], dict[int, str]], metrics_urls: dict[str, str]
) -> Iterator[None]:
    """Writes the counters of this machine and of the named processes to `path`, as JSON lines."""
    stop_event = threading.Event()

    def write_samples() -> None:
        with path.open("w", buffering=1) as output:

            def write_sample(name: str, counters: Counters) -> None:
                print(json.dumps({"time": time.time(), "name": name, **counters}), file=output)

            for is_last in (stop_event.is_set() for _ in itertools.count()):
                write_sample(MACHINE_NAME, read_machine_counters())
                for process_id, name in get_process_names().items():
                    write_sample(name, read_process_counters(process_id, metrics_urls.get(name)))
                if is_last:
                    return
                stop_event.wait(SAMPLE_INTERVAL_S)

    thread = threading.Thread(target=write_samples)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def compute_rates(samples: list[dict[str, Any]], start_time: float, end_time: float) -> Rates:
    """Divides each increase evenly over its interval. One across a restart counts as 0."""
    series = collections.defaultdict(list)
    for sample in samples:
        for counter in sample.keys() - {"time", "name"}:
            series[sample["name"], counter].append((sample["time"], sample[counter]))
    rates: Rates = collections.defaultdict(dict)
    for (name, counter), points in series.items():
        increase = 0.0
        for (first_time, first), (last_time, last) in itertools.pairwise(points):
            overlap = min(last_time, end_time) - max(first_time, start_time)
            if overlap > 0:
                increase += max(last - first, 0) * overlap / (last_time - first_time)
        rates[name][counter] = increase / (end_time - start_time)
    return rates


def describe_phase(phase: Report, machines: list[Rates]) -> dict[str, str]:
    """Returns the table's cell for each row."""

    def list_processes(prefix: str) -> list[Counters]:
        return [
            rates
            for machine in machines
            for name, rates in machine.items()
            if name.startswith(prefix)
        ]

    def sum_rates(prefix: str, *counters: str) -> float:
        return sum(rates.get(name, 0) for rates in list_processes(prefix) for name in counters)

    def format_values(*values: float) -> str:
        return "; ".join(f"{value:,.0f}" if value >= 100 else f"{value:.1f}" for value in values)

    def format_waits(key: str) -> str:
        return format_values(phase[key]["p50_ms"], phase[key]["p99_ms"])

    query_rate = phase["queries"] / phase["seconds"]
    means_ms = sorted(
        1000 * rates["statement_seconds_sum"] / rates["statement_seconds_count"]
        for rates in list_processes("replica")
        if rates.get("statement_seconds_count")
    ) or [0]
    io_cores = sum_rates("replica", "io_cpu")
    cells = {
        "Seconds; queries/s": format_values(phase["seconds"], query_rate),
        "All lookups: p50; p99, ms": format_waits("lookups"),
        "Resident lookups: p50; p99, ms": format_waits("resident_lookups"),
        "Misses: p50; p99, ms": format_waits("missed_lookups"),
        "Mean time in a replica: median; 90th percentile; slowest, ms": format_values(
            *(means_ms[(len(means_ms) * percent - 1) // 100] for percent in (50, 90, 100))
        ),
        "Replicas' I/O threads: running; waiting for a core, cores": format_values(
            io_cores, sum_rates("replica", "io_run_queue")
        ),
        "Their CPU time for each query, µs": format_values(1e6 * io_cores / max(query_rate, 1)),
        "Replicas' other threads; candidates; the store; one client, cores": format_values(
            max(sum_rates("replica", "cpu") - io_cores, 0),
            sum_rates("candidate", "cpu"),
            sum_rates("store", "cpu"),
            phase["client_cpu_us_per_query"] * query_rate / phase["client_count"] / 1e6,
        ),
        "Machines: user; kernel; taken by the host; waiting for a disk; idle, cores": format_values(
            sum_rates(MACHINE_NAME, "user", "nice"),
            sum_rates(MACHINE_NAME, "system", "irq", "softirq"),
            *(sum_rates(MACHINE_NAME, state) for state in ("steal", "iowait", "idle")),
        ),
        "Store requests/s: on demand; hedges; fill": format_values(
            *(
                phase[f"{kind}_requests_per_query"] * query_rate
                for kind in ("demand", "hedge", "fill")
            )
        ),
    }
    if sum_rates("replica", *WAIT_REASONS) > 0:
        statement_rate = max(sum_rates("replica", "statement_seconds_count"), 1)
        cells[f"Mean wait of a statement: {'; '.join(WAIT_REASONS)}, µs"] = format_values(
            *(1e6 * sum_rates("replica", reason) / statement_rate for reason in WAIT_REASONS)
        )
    return cells


def format_time_table(report: Report, usage_paths: list[Path]) -> str:
    usages = [[json.loads(line) for line in path.read_text().splitlines()] for path in usage_paths]
    phases = [phase for phase in report["phases"][1:] if phase["queries"] > 0]
    client_count = len(report.get("clients", [report]))
    columns = []
    for phase in phases:
        start_time = report["start_unix_seconds"] + phase["start_seconds"]
        machines = [
            compute_rates(usage, start_time, start_time + phase["seconds"]) for usage in usages
        ]
        columns.append(describe_phase({**phase, "client_count": client_count}, machines))
    labels = dict.fromkeys(label for column in columns for label in column)
    rows = [
        ["", *(f"`{phase['name']}`" for phase in phases)],
        ["---"] * (len(phases) + 1),
        *([label, *(column.get(label, "") for column in columns)] for label in labels),
    ]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("usage", type=Path, nargs="+", help="one file for each machine")
    arguments = parser.parse_args()
    print(format_time_table(json.loads(arguments.report.read_text()), arguments.usage), end="")


if __name__ == "__main__":
    main()
