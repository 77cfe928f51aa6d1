#!/usr/bin/env python3
"""Runs a profile on one machine, healthy and disturbed, and prints each target's figure.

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

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from benchmark_figures import (
    Figure,
    Report,
    list_disturbance_figures,
    list_fault_figures,
    list_healthy_figures,
    list_workload_figures,
)
from benchmark_time_table import format_time_table, record_usage
from support.cluster_supervisor import UnexpectedExitError, read_process_names, supervise_cluster

BUILD_DIRECTORY = Path(__file__).parents[1] / "build"
STORE_REQUEST_LIMIT = 3500
WARM_UP_QUERY_COUNT = 10_000_000
#: The options of `fenceline-bench run`. A name ends with the number of the job that has the fault.
FAULT_SCENARIOS = {
    "healthy": [],
    **{
        f"{kind}-{job}": [f"--zone-fault={kind}", f"--fault-job={job}"]
        for job in (2, 1)
        for kind in ("kill", "freeze")
    },
    # The outage outlasts the default --ownership-grace-period of 5 minutes.
    "kill-long": ["--zone-fault=kill", "--outage=330", "--peak=360", "--after-job=80"],
}
#: Any other scenario joins disturbances, and optionally keys of `VARIANT_OPTIONS`, with "+".
DISTURBANCES = (
    *("noisy-user", "store-outage", "half-cut-zone", "overload", "bulk-load", "dashboard"),
    *("unused-indexes", "slow-replica", "zone-freeze", "zone-kill", "bad-month-end"),
)
VARIANT_OPTIONS = {"stock": "--stock-client", "stall": "--stall-store"}
DISTURBED_SCENARIOS = (
    *DISTURBANCES,
    *(
        "store-outage+stall+stock",
        "slow-replica+stock",
        "zone-freeze+stock",
        "zone-kill+stock",
        "bad-month-end+stock",
    ),
)
#: With these, the pool has the same share of the data as at full size.
QUICK_DEFAULTS = {"replicas": 6, "scale": 0.15, "scenarios": ["healthy", *DISTURBED_SCENARIOS]}
QUICK_LOAD_OPTIONS = ["--rows=85000000", "--load-connections=8"]
QUICK_WARM_UP_QUERY_COUNT = 200_000
QUICK_RUN_OPTIONS = {
    "--warm-up-queries": QUICK_WARM_UP_QUERY_COUNT,
    "--steady": 15,
    "--control": 20,
    "--recovery": 15,
    "--ramp": 10,
    "--peak": 25,
    "--threads": 2,
}


def check_scenario(name: str) -> str:
    parts = set(name.split("+")) - VARIANT_OPTIONS.keys()
    if name in FAULT_SCENARIOS or (parts and parts <= set(DISTURBANCES)):
        return name
    raise argparse.ArgumentTypeError(
        f"expected one of {[*FAULT_SCENARIOS]}, or some of "
        f"{[*DISTURBANCES, *VARIANT_OPTIONS]} joined with +, but got {name!r}"
    )


def list_scenario_options(arguments: argparse.Namespace, name: str) -> list[str]:
    """Returns the options of `fenceline-bench run`, which accepts each only once."""
    options = FAULT_SCENARIOS.get(name)
    if options is None:
        options = [VARIANT_OPTIONS.get(part, f"--disturbance={part}") for part in name.split("+")]
    elif name != "healthy":
        options = [*options, "--resend-after=0.05"]  # Only month-end has this default.
    options = [*options, *arguments.run_options]
    given_names = {option.partition("=")[0] for option in options}
    quick_options = QUICK_RUN_OPTIONS.items() if arguments.quick else ()
    return options + [f"{key}={value}" for key, value in quick_options if key not in given_names]


def list_figures(arguments: argparse.Namespace, name: str, report: Report) -> list[Figure]:
    if name in FAULT_SCENARIOS:
        figures = list_healthy_figures(report) if name == "healthy" else list_fault_figures(report)
    else:
        names = (part for part in name.split("+") if part in DISTURBANCES)
        figures = [figure for part in names for figure in list_disturbance_figures(report, part)]
    query_count = QUICK_WARM_UP_QUERY_COUNT if arguments.quick else WARM_UP_QUERY_COUNT
    return figures + list_workload_figures(report, query_count)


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
        allows_restarts=any(word in name for word in ("kill", "freeze", "bad-month-end")),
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
        options = (
            "load",
            *(arguments.load_options or (QUICK_LOAD_OPTIONS if arguments.quick else ())),
        )
        subprocess.run(make_bench_command(arguments, directory, *options), check=True)


def get_usage_path(arguments: argparse.Namespace, name: str) -> Path:
    return Path(arguments.output, f"{arguments.profile}-{name}.usage.jsonl")


def fetch_metrics_urls(arguments: argparse.Namespace, directory: Path) -> dict[str, str]:
    command = [arguments.bin / "fenceline", "cluster", "status", "--json", "--dir", directory]
    nodes = json.loads(subprocess.check_output(command))["nodes"]
    return {node["name"]: f"{node['http_url']}/metrics" for node in nodes}


def measure_scenario(arguments: argparse.Namespace, name: str) -> Report | None:
    report_path = arguments.output / f"{arguments.profile}-{name}.json"
    report_path.write_text("")
    cluster_options = (
        *(f"--replicas={arguments.replicas}", "--zones=3", "--log-delay=50ms"),
        *(f"--memory-cache={arguments.memory_cache}", f"--disk-cache={arguments.disk_cache}"),
        *("--", f"--store-request-limit={STORE_REQUEST_LIMIT * arguments.scale}"),
        *arguments.serve_options,
    )
    options = [
        "run",
        f"--scale={arguments.scale}",
        f"--output={report_path}",
        *list_scenario_options(arguments, name),
    ]
    with tempfile.TemporaryDirectory(prefix="run-", dir=arguments.directory) as path:
        directory = Path(path)
        shutil.copytree(arguments.directory / "loaded", directory, dirs_exist_ok=True)
        with (
            run_cluster(arguments, name, directory, *cluster_options),
            record_usage(
                get_usage_path(arguments, name),
                lambda: read_process_names(directory),
                fetch_metrics_urls(arguments, directory),
            ),
        ):
            command = make_bench_command(arguments, directory, *options)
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
            for figure in list_figures(arguments, name, report):
                print(figure.format_row())
        if report and "start_unix_seconds" in report:
            usage_path = get_usage_path(arguments, name)
            table_path = arguments.output / f"{arguments.profile}-{name}.time.md"
            table_path.write_text(format_time_table(report, [usage_path]))
    print(f"\nThe reports, their time tables and the servers' logs are in {arguments.output}.")
    return all(report and report["answers"]["wrong"] == 0 for report in reports.values())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", nargs="?", choices=["load", "run", "all"], default="all")
    parser.add_argument("--directory", type=Path, help="for the data; default: a temporary one")
    parser.add_argument("--output", type=Path, default=BUILD_DIRECTORY / "benchmark")
    parser.add_argument("--profile", choices=["month-end", "large-partitions"], default="month-end")
    parser.add_argument(
        "--scenarios", nargs="+", type=check_scenario, help="default: all that the profile supports"
    )
    parser.add_argument(
        "--quick", action="store_true", help="6 replicas, scale 0.15 and shorter phases"
    )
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
    if parser.parse_args().quick:
        parser.set_defaults(**QUICK_DEFAULTS)
    arguments = parser.parse_args()
    is_month_end = arguments.profile == "month-end"
    arguments.scenarios = arguments.scenarios or [
        *FAULT_SCENARIOS,
        *(DISTURBED_SCENARIOS if is_month_end else ()),
    ]
    if not is_month_end and (arguments.quick or set(arguments.scenarios) - FAULT_SCENARIOS.keys()):
        parser.error("--quick and the disturbances require --profile month-end")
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
