#!/usr/bin/env python3
"""Times connections, small writes, DDL, catalog queries, joins and transfers beside PostgreSQL.

Each case runs at a usual size and at ten times that, and checks its answers. Both engines get the
same cores, run alternately, and sync each commit to the local disk. The store adds no latency.
"""

import argparse
import contextlib
import os
import resource
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from benchmark_peers import measure_alternately, print_row, use_cores
from interface_cases import GROUPS, Engine
from support.cluster import Cluster
from support.postgres import Postgres


def start_engines(stack: contextlib.ExitStack, directory: Path, core_count: int) -> list[Engine]:
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"]
        + ["-keyout", str(key), "-out", str(certificate)],
        check=True,
        capture_output=True,
    )
    threads = {"io_thread_count": core_count, "compute_thread_count": core_count}
    caches = ["--memory-cache=4GiB", "--disk-cache=1GiB"]
    cluster = stack.enter_context(Cluster(directory / "plain", *caches, replicas=0, **threads))
    tls_options = [f"--tls-certificate={certificate}", f"--tls-key={key}"]
    tls_cluster = stack.enter_context(Cluster(directory / "tls", *tls_options, replicas=0))
    rules = directory / "pg_hba.conf"
    rules.write_text("host all postgres all trust\nhost all all all scram-sha-256\n")
    postgres = stack.enter_context(
        Postgres(
            *("shared_buffers=4GB", "work_mem=256MB", "jit=off", "autovacuum=off"),
            *("wal_level=minimal", "max_wal_senders=0", "max_wal_size=2GB", "max_connections=5100"),
            *("ssl=on", f"ssl_cert_file={certificate}", f"ssl_key_file={key}", f"hba_file={rules}"),
            f"max_parallel_workers_per_gather={core_count - 1}",
        )
    )
    with postgres.connect() as connection:
        connection.execute("CREATE USER admin SUPERUSER PASSWORD 'benchmark'")
    dsn = f"{postgres.dsn} user=admin password=benchmark"
    fenceline_pid = cluster.get_status()["nodes"][0]["pid"]
    return [
        Engine(cluster.primary_dsn, tls_cluster.primary_dsn, fenceline_pid, directory, False),
        Engine(f"{dsn} sslmode=disable", dsn, postgres.process.pid, directory, True),
    ]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--scales", nargs="+", type=int, default=[1, 10])
    parser.add_argument("--cores", type=int, default=4, help="of each engine")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    cores = sorted(os.sched_getaffinity(0))
    print(
        "| Case, in ms unless stated | Fenceline | PostgreSQL | × PostgreSQL |\n|---|---|---|---|"
    )
    for group in options.groups:
        for scale in options.scales:
            with contextlib.ExitStack() as stack:
                directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
                with use_cores(cores[: options.cores]):
                    engines = start_engines(stack, directory, options.cores)
                stack.enter_context(use_cores(cores[options.cores :] or cores))
                for name, measure in GROUPS[group](engines, scale):
                    runs = measure_alternately(
                        [partial(measure, engine) for engine in engines], options.repeats
                    )
                    print_row(name, runs, float)


if __name__ == "__main__":
    main()
