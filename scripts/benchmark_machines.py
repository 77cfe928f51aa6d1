#!/usr/bin/env python3
"""Runs one machine's part of `month-end` on separate machines; see docs/benchmarking.md.

Give every machine the same addresses. Each role but `report` runs its program in the foreground,
with any options after `--`, and records the machine's usage in --output. `report` reads the files
of all machines from there. The other roles need the variables of `SECRET_VARIABLES`.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import urllib.parse
from pathlib import Path

from benchmark_figures import list_disturbance_figures, list_healthy_figures, list_workload_figures
from benchmark_time_table import format_time_table, record_usage

#: Each has the same value on every machine.
SECRET_VARIABLES = (
    "PGPASSWORD",
    "FENCELINE_HTTP_PASSWORD",
    *(f"FENCELINE_EMULATOR_{name}_SECRET" for name in ("CANDIDATE", "REPLICA", "ADMIN")),
)
ZONE_COUNT = 3
WARM_UP_QUERY_COUNT = 10_000_000
# Each port is --base-port plus one of these.
SQL_PORT_OFFSET, PEER_PORT_OFFSET, HTTP_PORT_OFFSET, STORE_PORT_OFFSET = range(4)


def format_address(arguments: argparse.Namespace, host: str, port_offset: int) -> str:
    return f"{host}:{arguments.base_port + port_offset}"


def get_store_endpoint(arguments: argparse.Namespace) -> str:
    return f"http://{format_address(arguments, arguments.store, STORE_PORT_OFFSET)}"


def get_secret(name: str) -> str:
    return os.environ[f"FENCELINE_EMULATOR_{name.upper()}_SECRET"]


def get_metrics_url(arguments: argparse.Namespace, host: str) -> str:
    password = urllib.parse.quote(os.environ["FENCELINE_HTTP_PASSWORD"], safe="")
    # A server has no TLS on a loopback HTTP address.
    scheme = "http" if host.startswith("127.") else "https"
    address = format_address(arguments, host, HTTP_PORT_OFFSET)
    return f"{scheme}://fenceline:{password}@{address}/metrics"


def make_store_command(arguments: argparse.Namespace) -> list[str]:
    return [
        *(str(arguments.bin / "fenceline-store-emulator"), f"--dir={arguments.directory}"),
        *(
            f"--listen={format_address(arguments, arguments.store, STORE_PORT_OFFSET)}",
            "--profile=fast",
        ),
    ]


def make_server_command(arguments: argparse.Namespace, name: str, host: str) -> list[str]:
    os.environ.update(
        AWS_ACCESS_KEY_ID=name,
        AWS_SECRET_ACCESS_KEY=get_secret(arguments.role),
        AWS_SESSION_TOKEN="",
        AWS_REGION="us-east-1",
        AWS_CONFIG_FILE="/dev/null",
        AWS_SHARED_CREDENTIALS_FILE="/dev/null",
        AWS_EC2_METADATA_DISABLED="true",
        FENCELINE_ADMIN_PASSWORD=os.environ["PGPASSWORD"],
    )
    replica_options = ("--disk-cache=128MiB", "--memory-cache=32MiB", "--log-delay=50ms")
    return [
        *(str(arguments.bin / "fenceline"), "serve", f"--role={arguments.role}", f"--name={name}"),
        # fenceline-bench expects the zones in rotation.
        *(f"--zone=zone-{arguments.index % ZONE_COUNT + 1}", f"--cache-dir={arguments.directory}"),
        *(
            "--store=s3://fenceline/database",
            f"--endpoint={get_store_endpoint(arguments)}",
            "--allow-plaintext-store",
        ),
        f"--listen={format_address(arguments, host, SQL_PORT_OFFSET)}",
        f"--peer-listen={format_address(arguments, host, PEER_PORT_OFFSET)}",
        f"--http-listen={format_address(arguments, host, HTTP_PORT_OFFSET)}",
        *(f"--tls-certificate={arguments.certificate}", f"--tls-key={arguments.key}"),
        *(replica_options if arguments.role == "replica" else ()),
    ]


def make_bench_command(arguments: argparse.Namespace, name: str) -> list[str]:
    login = (
        f"port={arguments.base_port + SQL_PORT_OFFSET} dbname=fenceline user=admin sslmode=require"
    )
    command = [
        *(
            str(arguments.bin / "fenceline-bench"),
            "--profile=month-end",
            f"--seed={arguments.seed}",
        ),
        f"--admin-url={get_store_endpoint(arguments)}/_admin/{get_secret('admin')}",
        f"--primary-dsn=host={','.join(arguments.candidates)} {login}"
        " connect_timeout=2 target_session_attrs=read-write",
    ]
    if arguments.role == "load":
        return [*command, "load"]
    return [
        *(*command, "run", f"--clients={arguments.clients}", f"--client-index={arguments.index}"),
        *(f"--samples={arguments.output / name}.samples", f"--metrics-ca={arguments.certificate}"),
        *(f"--replica-dsn=host={host} {login}" for host in arguments.replicas),
        *(f"--metrics-url={get_metrics_url(arguments, host)}" for host in arguments.replicas),
    ]


def run_role(arguments: argparse.Namespace, extra_options: list[str]) -> int:
    name = f"{arguments.role}-{arguments.index + 1}"
    metrics_urls = {}
    os.environ["SSL_CERT_FILE"] = str(arguments.certificate)
    if arguments.role == "store":
        command = make_store_command(arguments)
    elif arguments.role in ("load", "client"):
        command = make_bench_command(arguments, name)
    else:
        host = getattr(arguments, f"{arguments.role}s")[arguments.index]
        command = make_server_command(arguments, name, host)
        metrics_urls[name] = get_metrics_url(arguments, host)
    arguments.output.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(subprocess.Popen([*command, *extra_options]))
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
        if arguments.role != "load":
            usage_path = arguments.output / f"{name}.usage.jsonl"
            stack.enter_context(record_usage(usage_path, lambda: {process.pid: name}, metrics_urls))
        return process.wait()


def print_report(arguments: argparse.Namespace) -> int:
    report_path = arguments.output / "month-end.json"
    exit_status = subprocess.call(
        [
            *(arguments.bin / "fenceline-bench", "merge", f"--output={report_path}"),
            *(f"--samples={path}" for path in arguments.output.glob("*.samples")),
        ]
    )
    if exit_status not in (0, 1):
        return exit_status
    report = json.loads(report_path.read_text())
    names = report.get("disturbance", {}).get("names", [])
    figures = [figure for name in names for figure in list_disturbance_figures(report, name)]
    print()
    for figure in (figures or list_healthy_figures(report)) + list_workload_figures(
        report, WARM_UP_QUERY_COUNT
    ):
        print(figure.format_row())
    print()
    # A client whose host is busy decides the merged p99.
    for index, client in enumerate(report["clients"]):
        p99s = (
            f"{phase['name']} {phase['lookups']['p99_ms']:.1f}" for phase in client["phases"][1:]
        )
        print(f"Client {index}, p99 in ms: {', '.join(p99s)}")
    print(f"\n{format_time_table(report, sorted(arguments.output.glob('*.usage.jsonl')))}", end="")
    return exit_status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "role", choices=["store", "candidate", "replica", "load", "client", "report"]
    )
    parser.add_argument("--index", type=int, default=0, help="within the role, from 0")
    parser.add_argument("--store", help="the emulator's host")
    for name in ("--candidates", "--replicas"):
        parser.add_argument(name, type=lambda text: text.split(","), help="hosts, with commas")
    parser.add_argument("--certificate", type=Path, help="self-signed PEM, for each server's host")
    parser.add_argument("--key", type=Path, help="of that certificate")
    parser.add_argument("--clients", type=int, default=1, help="their number")
    parser.add_argument("--seed", type=int, default=1, help="the same for each client of a run")
    parser.add_argument("--base-port", type=int, default=5433, help="the first of four")
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[1] / "build/bin")
    parser.add_argument("--directory", type=Path, help="for the store's data, or a server's cache")
    parser.add_argument("--output", type=Path, required=True)
    own_count = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:own_count])
    if arguments.role == "report":
        return print_report(arguments)
    required_names = ["store", "candidates", "replicas", "certificate"]
    if arguments.role not in ("load", "client"):
        required_names += ["directory"] if arguments.role == "store" else ["directory", "key"]
    missing_names = [f"--{name}" for name in required_names if not getattr(arguments, name)]
    missing_names += [name for name in SECRET_VARIABLES if not os.environ.get(name)]
    if missing_names:
        parser.error(f"the role {arguments.role} requires {', '.join(missing_names)}")
    host_counts = {"candidate": len(arguments.candidates), "replica": len(arguments.replicas)}
    index_count = (host_counts | {"client": arguments.clients}).get(arguments.role, 1)
    if not 0 <= arguments.index < index_count:
        parser.error(f"--index={arguments.index} must be below {index_count} for this role")
    return run_role(arguments, sys.argv[own_count + 1 :])


if __name__ == "__main__":
    sys.exit(main())
