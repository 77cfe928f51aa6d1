#!/usr/bin/env python3
"""Runs a profile on one machine, healthy and with zone faults, and prints each target's figure.

`load` writes the data to DIRECTORY/loaded. `run` starts a new cluster on a copy of it for each
scenario. The exit status is 1 if an answer was wrong, a server ended outside its
scenario's fault, or a run left no report; a missed target does not change it.
"""

import argparse
import contextlib
import json
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.cluster_supervisor import UnexpectedExitError, supervise_cluster

type Report = dict[str, Any]

BUILD_DIRECTORY = Path(__file__).parents[1] / "build"
STORE_REQUEST_LIMIT = 3500
WARM_UP_QUERY_COUNT = 10_000_000
#: The options of `fenceline-bench run`. A name ends with the number of the job that has the fault.
SCENARIOS = {
    "healthy": [],
    **{
        f"{kind}-{job}": [f"--zone-fault={kind}", f"--fault-job={job}"]
        for job in (2, 1)
        for kind in ("kill", "freeze")
    },
    # The outage outlasts the default --ownership-grace-period of 5 minutes.
    "kill-long": ["--zone-fault=kill", "--outage=330", "--peak=360", "--after-job=80"],
}


class Figure(NamedTuple):
    target: str
    description: str
    value: float
    limit: float

    def format_row(self) -> str:
        verdict = "met" if self.value <= self.limit else "MISSED"
        value = f"{self.value:.0f}" if self.value >= 100 else f"{self.value:.3g}"
        return f"{self.target:9}{self.description:56}{value:>9} <= {self.limit:<7g}{verdict}"


def list_workload_figures(report: Report) -> list[Figure]:
    """These show whether a run carried the whole workload, with right answers."""
    answers = report["answers"]
    figures = [Figure("Answers", "Wrong or stale", answers["wrong"], 0)]
    figures.append(Figure("Answers", "Failed with an error", answers["failed"], 0))
    delay_ms = max(phase["client_start_delay"]["p99_ms"] for phase in report["phases"][1:])
    figures.append(
        Figure("Client", "p99 of its own delay, which is part of each wait, ms", delay_ms, 5)
    )
    if "corrections" not in report:
        return figures
    warm_up, *_, last_phase = report["phases"]
    end_seconds = last_phase["start_seconds"] + last_phase["seconds"]
    timely_job_count = sum(
        job["start_seconds"] + job["staging_seconds"] + job["seconds"] <= end_seconds
        for job in report["jobs"]
    )
    corrections = report["corrections"]
    omitted_count = corrections["scheduled"] - corrections["committed"]["count"]
    rows = (
        ("Warm-up queries omitted", max(WARM_UP_QUERY_COUNT - warm_up["queries"], 0), 0),
        ("Jobs not completed under load", 2 - timely_job_count, 0),
        ("Exports not completed", sum(not item["complete"] for item in report["exports"]), 0),
        ("Corrections omitted, %", 100 * omitted_count / max(corrections["scheduled"], 1), 1),
    )
    return figures + [Figure("Workload", *row) for row in rows]


def list_fault_figures(report: Report) -> list[Figure]:
    healthy = report["availability"]["healthy_replicas"]
    clients = report["availability"]["all_replicas"]
    rows = (
        ("Healthy replicas: lookups refused once", healthy["retried"], 0),
        # Any of these might have been refused. The next row counts each as a query timeout.
        ("Healthy replicas: attempts canceled before sending", healthy["canceled"], 0),
        ("Healthy replicas: p99 of the worst second, ms", healthy["worst_second_p99_ms"], 100),
        ("All clients: p99 of the worst 10 s, ms", clients["worst_10s_p99_ms"], 75),
        ("All clients: p99 of the worst second, ms", clients["worst_second_p99_ms"], 250),
    )
    has_fault = "fault" in report and report["fault"]["lookups"]["count"] > 0
    return [
        *(Figure("T5", *row) for row in rows),
        Figure("Workload", "Faults that did not occur under load", int(not has_fault), 0),
    ]


def list_healthy_figures(report: Report) -> list[Figure]:
    clients = report["availability"]["all_replicas"]
    refused_percent = 100 * clients["retried"] / max(clients["lookups"], 1)
    figures = [
        Figure("T1", "p99 of the worst minute, ms", clients["worst_minute_p99_ms"], 50),
        Figure("T1", "p99.9 of the worst minute, ms", clients["worst_minute_p999_ms"], 150),
        Figure("T1", "Lookups refused once, %", refused_percent, 0.01),
    ]
    read_count = report["phases"][1]["demand_reads_per_answer"]
    read_limit = 0.10 if "corrections" in report else 0.055
    return [*figures, Figure("T3", "Reads on demand for each base query", read_count, read_limit)]


@contextlib.contextmanager
def run_cluster(
    arguments: argparse.Namespace, name: str, directory: Path, *options: str
) -> Iterator[None]:
    """`name` is that of a scenario, or "load"."""
    address = (f"--host={arguments.host}", f"--base-port={arguments.base_port}")
    with supervise_cluster(
        (arguments.server_bin or arguments.bin) / "fenceline",
        *(directory, "--store-profile=fast", *address, *options),
        log_directory=arguments.output / f"{arguments.profile}-{name}.logs",
        allows_restarts=bool(SCENARIOS.get(name)),
    ):
        yield


def make_bench_command(arguments: argparse.Namespace, directory: Path, *options: str) -> list[str]:
    program = str(arguments.bin / "fenceline-bench")
    return [program, f"--cluster-dir={directory}", f"--profile={arguments.profile}", *options]


def call_in_session(command: list[str], niceness: int) -> int:
    """Linux divides the CPU time among sessions first, and each server has its own."""

    def set_session_niceness() -> None:
        if niceness != 0:
            Path("/proc/self/autogroup").write_text(str(niceness))

    return subprocess.call(command, start_new_session=True, preexec_fn=set_session_niceness)


def load_data(arguments: argparse.Namespace) -> None:
    directory = arguments.directory / "loaded"
    if directory.exists():
        sys.exit(f"{directory} exists; use the command run, or remove it")
    with run_cluster(arguments, "load", directory, "--replicas=0", "--standbys=0"):
        options = ("load", *arguments.load_options)
        subprocess.run(make_bench_command(arguments, directory, *options), check=True)


def measure_scenario(arguments: argparse.Namespace, name: str) -> Report | None:
    report_path = arguments.output / f"{arguments.profile}-{name}.json"
    report_path.write_text("")
    cluster_options = (
        *(f"--replicas={arguments.replicas}", "--zones=3", "--log-delay=50ms"),
        *(f"--memory-cache={arguments.memory_cache}", f"--disk-cache={arguments.disk_cache}"),
        *("--", f"--store-request-limit={STORE_REQUEST_LIMIT * arguments.scale}"),
        *arguments.serve_options,
    )
    options = ["run", f"--scale={arguments.scale}", f"--output={report_path}", *SCENARIOS[name]]
    if name != "healthy":
        options.append("--resend-after=0.05")  # Only month-end has this default.
    with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as path:
        directory = Path(path)
        shutil.copytree(arguments.directory / "loaded", directory, dirs_exist_ok=True)
        with run_cluster(arguments, name, directory, *cluster_options):
            command = make_bench_command(arguments, directory, *options, *arguments.run_options)
            exit_status = call_in_session(command, arguments.client_nice)
            print(f"{name}: fenceline-bench ended with {exit_status=}\n", flush=True)
    report: Report | None = json.loads(report_path.read_text() or "null")
    return report


def run_scenarios(arguments: argparse.Namespace) -> bool:
    """Returns whether each left a report without a wrong answer."""
    if not (arguments.directory / "loaded").exists():
        sys.exit(f"{arguments.directory} has no loaded data; use the command load")
    arguments.output.mkdir(parents=True, exist_ok=True)
    reports = {name: measure_scenario(arguments, name) for name in arguments.scenarios}
    for name, report in reports.items():
        size = "{replicas} replicas, scale {scale:g}".format_map(report) if report else "no report"
        print(f"\n{arguments.profile}, {name}: {size}")
        if report:
            list_figures = list_healthy_figures if name == "healthy" else list_fault_figures
            for figure in list_figures(report) + list_workload_figures(report):
                print(figure.format_row())
    print(f"\nThe reports and the servers' logs are in {arguments.output}.")
    return all(report and report["answers"]["wrong"] == 0 for report in reports.values())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", nargs="?", choices=["load", "run", "all"], default="all")
    parser.add_argument("--directory", type=Path, help="for the data; default: a temporary one")
    parser.add_argument("--output", type=Path, default=BUILD_DIRECTORY / "benchmark")
    parser.add_argument("--profile", choices=["month-end", "large-partitions"], default="month-end")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--scale", type=float, default=1, help="of the load and the store's limit")
    parser.add_argument("--bin", type=Path, default=BUILD_DIRECTORY / "bin")
    parser.add_argument("--server-bin", type=Path, help="of the servers to measure; default: --bin")
    parser.add_argument("--host", default="127.0.0.1", help="a loopback address")
    parser.add_argument("--base-port", type=int, default=5433)
    # On a saturated machine, -8 gives the client the CPU share of six servers instead of one. It is
    # off because it needs root. Use it if the row Client is missed.
    # See journal/month-end-profile.md.
    parser.add_argument("--client-nice", type=int, default=0, help="of the client's session")
    parser.add_argument("--replicas", type=int, default=40)
    parser.add_argument("--memory-cache", default="32MiB")
    parser.add_argument("--disk-cache", default="128MiB")
    for name, program in (
        ("load", "fenceline-bench"),
        ("run", "fenceline-bench"),
        ("serve", "fenceline"),
    ):
        help_text = f"further options of `{program} {name}`, in one argument"
        parser.add_argument(f"--{name}-options", type=shlex.split, default=[], help=help_text)
    arguments = parser.parse_args()
    if arguments.command != "all" and not arguments.directory:
        parser.error(f"the command {arguments.command} requires --directory")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as default_directory:
        arguments.directory = arguments.directory or Path(default_directory)
        if arguments.command != "run":
            load_data(arguments)
        if arguments.command != "load" and not run_scenarios(arguments):
            sys.exit(1)


if __name__ == "__main__":
    try:
        main()
    except UnexpectedExitError as error:
        sys.exit(f"FAILED: {error}")
