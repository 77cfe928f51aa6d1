"""Times COPY in and out through psql on Fenceline and on PostgreSQL, alternately.

Usage: PYTHONPATH=tests python tests/benchmarks/copy_benchmark.py [--rows N] [--shuffle]
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from support.cluster import Cluster
from support.postgres import Postgres
from support.programs import REFERENCE_BIN_DIRECTORY

CREATE_TABLE = """DROP TABLE IF EXISTS lines;
    CREATE TABLE lines (account_id bigint, billed_on date, invoice_id bigint, line_no integer,
        product text, description text, quantity integer, amount numeric(18,4), tax numeric(18,4),
        currency varchar(3), created_at timestamptz,
        PRIMARY KEY (account_id, billed_on, invoice_id, line_no))"""
GENERATE_ROWS = """SELECT n / 20, date '2026-01-01' + n % 20, 1000000 + n / 5, n % 5,
        'SKU-' || (random() * 5000)::int, 'Metered usage of product ' || (random() * 977)::int,
        (random() * 100)::int, (random() * 10000)::numeric(18,4), (random() * 900)::numeric(18,4),
        'EUR', timestamptz '2026-01-01' + (random() * 2e6)::int * interval '1 second'
    FROM generate_series(1, {row_count}) AS n ORDER BY {order}"""
SUMMARIZE_ROWS = (
    "SELECT count(*), sum(amount), sum(length(description)), max(created_at) FROM lines"
)
POSTGRES_SETTINGS = ["shared_buffers=4GB", "max_wal_size=32GB", "wal_buffers=256MB", "jit=off"]


def run_psql(dsn, command):
    """Returns the output and the duration in seconds."""
    start = time.perf_counter()
    output = subprocess.check_output(
        [REFERENCE_BIN_DIRECTORY / "psql", "-XAtq", "-c", command, dsn]
    )
    return output, time.perf_counter() - start


def measure_servers(dsns, source, repeat_count):
    """Returns the durations by direction and server."""
    durations = defaultdict(list)
    summaries = set()
    for _ in range(repeat_count):
        for server, dsn in dsns.items():
            run_psql(dsn, CREATE_TABLE)
            durations["in", server].append(run_psql(dsn, f"\\copy lines FROM '{source}'")[1])
            summaries.add(run_psql(dsn, SUMMARIZE_ROWS)[0])
            target = source.with_name("export.tsv")
            durations["out", server].append(run_psql(dsn, f"\\copy lines TO '{target}'")[1])
            assert target.stat().st_size == source.stat().st_size, f"{server} exported other rows"
            target.unlink()
    assert len(summaries) == 1, f"the servers loaded different rows: {summaries}"
    return durations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--compute-threads", type=int, default=8)
    parser.add_argument("--shuffle", action="store_true", help="load the rows in random order")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory) / "lines.tsv"
        threads = f"--compute-threads={options.compute_threads}"
        with (
            Cluster(Path(directory) / "cluster", threads, replicas=0) as cluster,
            Postgres(*POSTGRES_SETTINGS) as postgres,
        ):
            order = "random()" if options.shuffle else "n"
            query = " ".join(GENERATE_ROWS.format(row_count=options.rows, order=order).split())
            run_psql(postgres.dsn, f"\\copy ({query}) TO '{source}'")
            dsns = {"Fenceline": cluster.get_dsn(), "PostgreSQL": postgres.dsn}
            durations = measure_servers(dsns, source, options.repeats)
    for (direction, server), samples in sorted(durations.items()):
        rates = [options.rows / duration / 1e6 for duration in samples]
        print(
            f"COPY {direction:3} {server:10} {statistics.median(rates):.2f} million rows/s"
            f" ({min(rates):.2f} to {max(rates):.2f})"
        )


if __name__ == "__main__":
    main()
