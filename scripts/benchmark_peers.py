#!/usr/bin/env python3
"""Measures COPY and cached reports side by side with PostgreSQL and DuckDB, and checks the answers.

Every engine gets the same cores, and they run alternately. The clients use the other cores.
"""

import argparse
import contextlib
import itertools
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from lookup_workloads import COLUMNS, LINES_PER_INVOICE
from support.cluster import Cluster
from support.postgres import Postgres
from support.programs import REFERENCE_BIN_DIRECTORY

MONTHS = [f"{2025 + month // 12}-{month % 12 + 1:02}-01" for month in range(13)]
EXPORT_QUERY = "SELECT * FROM lines WHERE quantity > 0"
REPORTS = {
    "One month by product": """SELECT product_code, count(*), sum(quantity), sum(amount) FROM lines
        WHERE billed_on >= '2025-06-01' AND billed_on < '2025-07-01' GROUP BY 1 ORDER BY 1""",
    "A year by month and currency": """SELECT date_trunc('month', billed_on)::date, currency,
        count(*), sum(amount) FROM lines GROUP BY 1, 2 ORDER BY 1, 2""",
    "Top 10 accounts": """SELECT account_id, sum(amount) FROM lines
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "Arithmetic with a filter": """SELECT currency, sum(quantity * unit_price - amount * 0.2)
        FROM lines WHERE quantity > 10 AND unit_price < 80 GROUP BY 1 ORDER BY 1""",
    "Text search": "SELECT count(*), sum(amount) FROM lines WHERE description LIKE '%abc%'",
    "Join with accounts": """SELECT region, count(*), sum(amount) FROM lines
        JOIN accounts USING (account_id) GROUP BY 1 ORDER BY 1""",
    "Distinct invoices by day": """SELECT billed_on, count(DISTINCT invoice_id) FROM lines
        GROUP BY 1 ORDER BY 1""",
}


@contextlib.contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """Processes that start inside the block stay on `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


class DuckDb:
    """A running DuckDB shell."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def fetch_rows(self, sql: str) -> list[str]:
        assert self.process.stdin and self.process.stdout
        print(f"{sql};\n.print end of rows", file=self.process.stdin, flush=True)
        lines = (line.rstrip("\n") for line in self.process.stdout)
        return list(itertools.takewhile(lambda line: line != "end of rows", lines))

    def hash_lines(self, path: Path) -> list[str]:
        """The result does not depend on the order of the lines."""
        source = f"read_csv('{path}', delim = '|', header = false, columns = {{line: 'text'}})"
        return self.fetch_rows(f"SELECT count(*), sum(hash(line)) FROM {source}")


def generate_data(duckdb: DuckDb, directory: Path, account_count: int) -> None:
    """Writes COPY's text format in key order and shuffled, and a Parquet file for each month."""
    duckdb.fetch_rows(f"""
        CREATE TABLE accounts AS SELECT range AS account_id, 'region-' || hash(range) % 12 AS region
        FROM range({account_count});
        CREATE TABLE generated AS
        SELECT account_id, make_date(2025, month + 1, account_id % 28 + 1) AS billed_on,
          month * {account_count} + account_id AS invoice_id, line::integer AS line_no,
          format('SKU-{{:04d}}', noise % 200) AS product_code,
          format('Usage of {{:012x}}', noise) AS description,
          (noise // 200 % 50 + 1)::integer AS quantity,
          (noise % 999983 * 0.0001)::decimal(18, 4) AS unit_price,
          (quantity * unit_price)::decimal(18, 4) AS amount,
          ['USD', 'EUR', 'GBP'][account_id % 3 + 1] AS currency,
          billed_on + to_seconds(noise // 7 % 86400) AS used_at
        FROM (SELECT *, (hash(concat_ws(' ', month, account_id, line)) >> 16)::bigint AS noise
              FROM range(12) AS months(month), accounts, range({LINES_PER_INVOICE}) AS items(line))
        ORDER BY month, account_id, line;
        COPY generated TO '{directory}/sorted.tsv' (DELIMITER '\t', HEADER false);
        COPY (FROM generated ORDER BY description) TO '{directory}/shuffled.tsv'
          (DELIMITER '\t', HEADER false)""")
    for lower, upper in itertools.pairwise(MONTHS):
        duckdb.fetch_rows(f"""
            COPY (FROM generated WHERE billed_on >= '{lower}' AND billed_on < '{upper}')
            TO '{directory}/{lower}.parquet' (COMPRESSION zstd)""")
    duckdb.fetch_rows(f"DROP TABLE generated; CREATE VIEW lines AS FROM '{directory}/*.parquet'")


@dataclass
class Server:
    dsn: str
    connection: Any
    #: Adds the partition {index} with {bounds} to the table `lines`.
    partition_statement: str
    #: The fastest argument of COPY TO that reads the table `lines`.
    export_source: str

    def fetch_rows(self, sql: str) -> list[str]:
        return [",".join(map(str, row)) for row in self.connection.execute(sql)]

    def time_psql(self, command: str) -> float:
        start_time = time.perf_counter()
        subprocess.run([REFERENCE_BIN_DIRECTORY / "psql", "-Xqc", command, self.dsn], check=True)
        return time.perf_counter() - start_time

    def time_import(self, path: Path) -> float:
        self.connection.execute("DROP TABLE IF EXISTS lines")
        self.connection.execute(f"CREATE TABLE lines ({COLUMNS}) PARTITION BY RANGE (billed_on)")
        for index, (lower, upper) in enumerate(itertools.pairwise(MONTHS)):
            bounds = f"FOR VALUES FROM ('{lower}') TO ('{upper}')"
            self.connection.execute(self.partition_statement.format(index=index, bounds=bounds))
        return self.time_psql(f"\\copy lines FROM '{path}'")

    def time_export(self, path: Path) -> float:
        return self.time_psql(f"\\copy {self.export_source} TO '{path}'")

    def time_query_export(self, path: Path) -> float:
        return self.time_psql(f"\\copy ({EXPORT_QUERY}) TO '{path}'")

    def time_select(self) -> float:
        """pgbench receives the rows and, unlike psql, does not format them."""
        command = [str(REFERENCE_BIN_DIRECTORY / "pgbench"), "-n", "-t1", "-f-", self.dsn]
        output = subprocess.check_output(command, input=EXPORT_QUERY, text=True)
        return float(re.findall(r"latency average = ([\d.]+) ms", output)[0]) / 1000

    def load_accounts(self, rows: list[str]) -> None:
        self.connection.execute(
            "CREATE TABLE accounts (account_id bigint PRIMARY KEY, region text)"
        )
        with self.connection.cursor().copy("COPY accounts FROM STDIN (FORMAT csv)") as copy:
            copy.write("\n".join(rows))


def measure_alternately(
    measurements: list[Callable[[], float]], repeat_count: int
) -> list[list[float]]:
    """Returns the seconds of each measurement's runs."""
    rounds = [[measure() for measure in measurements] for _ in range(repeat_count)]
    return [list(runs) for runs in zip(*rounds, strict=True)]


def print_row(name: str, runs: list[list[float]], convert: Callable[[float], float]) -> None:
    """Prints medians with ranges, then the first engine's speedup over each other one."""
    figures = [sorted(map(convert, seconds)) for seconds in runs]
    cells = [f"{statistics.median(f):,.0f} ({f[0]:,.0f}–{f[-1]:,.0f})" for f in figures]
    own_seconds, *other_seconds = map(statistics.median, runs)
    cells += [f"{seconds / own_seconds:.1f}" for seconds in other_seconds]
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def check_equal(name: str, actual: list[str], expected: list[str]) -> None:
    if not expected or actual != expected:
        raise RuntimeError(f"{name} gives {actual[:3]}, expected {expected[:3]}")


def measure_copy(servers: list[Server], duckdb: DuckDb, directory: Path, repeat_count: int) -> None:
    expected = duckdb.hash_lines(directory / "sorted.tsv")
    row_count = int(expected[0].split(",")[0])

    def check_export(time_export: Callable[[Path], float]) -> None:
        time_export(directory / "export.tsv")
        check_equal("COPY TO", duckdb.hash_lines(directory / "export.tsv"), expected)

    def compute_rate(seconds: float) -> float:
        return row_count / seconds / 1000

    print("\n| Thousand rows/s | Fenceline | PostgreSQL | × PostgreSQL |\n|---|---|---|---|")
    for order in ("shuffled", "sorted"):
        path = directory / f"{order}.tsv"
        runs = measure_alternately([partial(s.time_import, path) for s in servers], repeat_count)
        print_row(f"COPY in, {order}", runs, compute_rate)
        for server in servers:
            check_export(server.time_export)
    runs = measure_alternately(
        [partial(server.time_export, Path(os.devnull)) for server in servers], repeat_count
    )
    print_row("COPY out", runs, compute_rate)
    for server in servers:
        check_export(server.time_query_export)
    runs = measure_alternately(
        [partial(server.time_query_export, Path(os.devnull)) for server in servers], repeat_count
    )
    print_row("COPY (query) out", runs, compute_rate)
    runs = measure_alternately([server.time_select for server in servers], repeat_count)
    print_row("SELECT of all rows", runs, compute_rate)


def time_report(engine: Server | DuckDb, name: str, expected: list[str]) -> float:
    start_time = time.perf_counter()
    rows = engine.fetch_rows(REPORTS[name])
    seconds = time.perf_counter() - start_time
    check_equal(name, rows, expected)
    return seconds


def measure_reports(engines: list[Server | DuckDb], repeat_count: int) -> None:
    print("\n| Milliseconds | Fenceline | PostgreSQL | DuckDB | × PostgreSQL | × DuckDB |")
    print("|---" * 6 + "|")
    for name, sql in REPORTS.items():
        expected = engines[-1].fetch_rows(sql)
        runs = measure_alternately(
            [partial(time_report, engine, name, expected) for engine in engines], repeat_count + 1
        )
        # The first run warms the caches.
        print_row(name, [seconds[1:] for seconds in runs], lambda seconds: seconds * 1000)


def start_engines(
    stack: contextlib.ExitStack, directory: Path, core_count: int, memory_cache: str
) -> tuple[Server, Server, DuckDb]:
    cluster = stack.enter_context(
        Cluster(
            directory / "cluster",
            *(f"--memory-cache={memory_cache}", "--disk-cache=4GiB"),
            replicas=0,
            io_thread_count=core_count,
            compute_thread_count=core_count,
        )
    )
    postgres = stack.enter_context(
        Postgres(
            *("shared_buffers=4GB", "work_mem=256MB", "jit=off", "autovacuum=off"),
            *("wal_level=minimal", "max_wal_senders=0", "max_wal_size=32GB", "wal_buffers=256MB"),
            f"max_parallel_workers_per_gather={core_count - 1}",
            *(f"max_parallel_workers={core_count}", f"max_worker_processes={core_count + 8}"),
        )
    )
    shell = subprocess.Popen(
        [REFERENCE_BIN_DIRECTORY / "duckdb", "-bail", "-csv", "-noheader", "-init", os.devnull],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    duckdb = DuckDb(stack.enter_context(shell))
    duckdb.fetch_rows(f"""SET threads = {core_count}; SET autoinstall_known_extensions = false;
        SET parquet_metadata_cache = true""")
    return (
        Server(
            cluster.primary_dsn,
            stack.enter_context(cluster.connect()),
            "ALTER TABLE lines ADD PARTITION p{index} {bounds}",
            "lines",
        ),
        Server(
            postgres.dsn,
            stack.enter_context(postgres.connect()),
            "CREATE TABLE lines_{index} PARTITION OF lines {bounds}",
            "(SELECT * FROM lines)",
        ),
        duckdb,
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_400_000)
    parser.add_argument("--cores", type=int, default=4, help="of each engine")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--memory-cache", default="4GiB", help="with 8MiB, Fenceline decodes Parquet from disk"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    cores = sorted(os.sched_getaffinity(0))
    server_cores = cores[: options.cores]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with use_cores(server_cores):
            fenceline, postgres, duckdb = start_engines(
                stack, directory, len(server_cores), options.memory_cache
            )
        os.sched_setaffinity(0, cores[options.cores :] or cores)
        generate_data(duckdb, directory, max(options.rows // 12 // LINES_PER_INVOICE, 1))
        measure_copy([fenceline, postgres], duckdb, directory, options.repeats)
        for server in (fenceline, postgres):
            server.load_accounts(duckdb.fetch_rows("FROM accounts"))
        postgres.connection.execute("VACUUM (FREEZE, ANALYZE) lines, accounts")
        postgres.connection.execute("CHECKPOINT")
        measure_reports([fenceline, postgres, duckdb], options.repeats)


if __name__ == "__main__":
    main()
