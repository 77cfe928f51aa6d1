#!/usr/bin/env python3
"""Measures cached lookups with stock pgbench, against PostgreSQL and MariaDB's S3 engine.

It prints the tables of docs/performance.md. The servers are pinned to the same core and run
alternately. A rate is queries per second of server CPU time, kernel time included.
"""

import argparse
import contextlib
import dataclasses
import itertools
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import lookup_workloads as workloads
import small_queries
from lookup_workloads import ACCOUNT_MONTH, DAILY, MONTHLY, WORKLOADS
from support.cluster import Cluster
from support.mariadb import MariaDb
from support.postgres import Postgres
from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY
from support.store_emulator import StoreEmulator

CLIENTS_PER_CORE = 8
CLIENT_THREADS_PER_CORE = 2
MARIADB_QUERIES_PER_CLIENT = 300
PIPELINE_LENGTH = 10
POOL_SIZE = 4
CORES = sorted(os.sched_getaffinity(0))
LARGE_CACHES = ("--memory-cache=2GiB", "--disk-cache=2GiB")


def list_threads(pid: int) -> list[Path]:
    """Includes those of child processes, which are PostgreSQL's backends."""
    threads = list(Path(f"/proc/{pid}/task").iterdir())
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return threads + [Path(f"/proc/{child}") for child in children]


@dataclasses.dataclass
class Server:
    dsn: str
    #: The processes whose CPU time counts.
    pids: list[int]
    core_count: int = 1
    #: The part of each run that is not measured, in which connections fill their own caches.
    warmup_seconds: int = 1

    def pin_threads(self) -> None:
        """Gives the server the last cores, and later clients the others."""
        for thread in itertools.chain.from_iterable(map(list_threads, self.pids)):
            os.sched_setaffinity(int(thread.name), CORES[-self.core_count :])
        os.sched_setaffinity(0, CORES[: -self.core_count] or CORES)

    def get_cpu_seconds(self) -> float:
        nanoseconds = 0
        for thread in itertools.chain.from_iterable(map(list_threads, self.pids)):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                nanoseconds += int((thread / "schedstat").read_text().split()[0])
        return nanoseconds / 1e9

    def format_pgbench_command(self, mode: str, *options: str) -> list[str]:
        return [
            *(str(REFERENCE_BIN_DIRECTORY / "pgbench"), "--no-vacuum", "--file=-"),
            *(f"--protocol={mode}", f"--client={CLIENTS_PER_CORE * self.core_count}"),
            *(f"--jobs={CLIENT_THREADS_PER_CORE * self.core_count}", *options, self.dsn),
        ]

    def measure_p99(self, seconds: int) -> float:
        """Returns microseconds, at a tenth of the server's capacity."""
        with tempfile.TemporaryDirectory() as directory:
            options = (f"--time={seconds}", f"--rate={4000 * self.core_count}", "--log")
            subprocess.check_output(
                self.format_pgbench_command("prepared", *options),
                input=unquote_variables(ACCOUNT_MONTH),
                text=True,
                cwd=directory,
            )
            logs = "".join(path.read_text() for path in Path(directory).iterdir())
        # The third field is the latency from the scheduled start, and the last is the client's lag.
        rows = [line.split() for line in logs.splitlines()]
        return statistics.quantiles((int(row[2]) - int(row[-1]) for row in rows), n=100)[-1]

    @contextlib.contextmanager
    def run_reports(self) -> Iterator[None]:
        command = self.format_pgbench_command("simple", "--time=600")
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as pgbench:
            assert pgbench.stdin
            pgbench.stdin.write(workloads.REPORT.encode())
            pgbench.stdin.close()
            try:
                time.sleep(0.5)
                yield
                if pgbench.poll() is not None:
                    raise RuntimeError("the reports failed")
            finally:
                pgbench.kill()

    def run_pgbench(self, script: str, mode: str, seconds: int) -> tuple[float, float]:
        """Returns the script's executions per second of CPU time, and per second."""
        with subprocess.Popen(
            self.format_pgbench_command(mode, "--time=600", "--progress=1"),
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        ) as pgbench:
            assert pgbench.stdin and pgbench.stderr
            pgbench.stdin.write(script if mode == "simple" else unquote_variables(script))
            pgbench.stdin.close()
            try:
                samples = [
                    (*parse_progress(pgbench.stderr.readline()), self.get_cpu_seconds())
                    for _ in range(self.warmup_seconds + seconds)
                ][self.warmup_seconds - 1 :]
                # A slow server can complete no execution within `seconds`.
                while not any(rate for _, rate, _ in samples[1:]):
                    progress = parse_progress(pgbench.stderr.readline())
                    samples.append((*progress, self.get_cpu_seconds()))
            finally:
                pgbench.kill()
        count = sum(new[1] * (new[0] - old[0]) for old, new in itertools.pairwise(samples))
        return count / (samples[-1][2] - samples[0][2]), count / (samples[-1][0] - samples[0][0])

    def run_psql(self, script: str) -> str:
        command = [str(REFERENCE_BIN_DIRECTORY / "psql"), "-XAtF\t", "-vON_ERROR_STOP=1", self.dsn]
        return subprocess.check_output(command, input=script, text=True)

    def fetch_sample_rows(self, script: str) -> str:
        """Returns the rows of `script` with fixed values for its variables."""
        values = "account=7 invoice=12345 first=20200301 last=20200601".split()
        sql = re.sub(r"\\set .*", "", script)
        for name, value in (assignment.split("=") for assignment in values):
            sql = sql.replace(f":{name}", value)
        return self.run_psql(sql)


def unquote_variables(script: str) -> str:
    """A variable of a prepared statement is a parameter, not part of a literal."""
    return re.sub(r"'(:\w+)'", r"\1", script)


def parse_progress(line: str) -> tuple[float, float]:
    """Returns the seconds since the start, and the executions per second since the last line."""
    match = re.match(r"progress: ([\d.]+) s, ([\d.]+) tps.* 0 failed", line)
    if not match:
        raise RuntimeError(f"pgbench reports: {line}")
    return float(match[1]), float(match[2])


def check_rows(name: str, actual: str, expected: str) -> None:
    if not expected or actual != expected:
        raise RuntimeError(f"{name} gives {actual[:200]!r}, expected {expected[:200]!r}")


def format_figures(figures: Sequence[float], digit_count: int = -2) -> str:
    """Returns the median and the range."""
    median, lowest, highest = (
        f"{round(figure, digit_count):,.{max(digit_count, 0)}f}"
        for figure in (statistics.median(figures), min(figures), max(figures))
    )
    return f"{median} ({lowest}–{highest})"


def print_row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def print_header(*cells: str) -> None:
    print(f"\n| {' | '.join(cells)} |\n{'|---' * len(cells)}|", flush=True)


@contextlib.contextmanager
def start_cluster(
    *serve_options: str, replica_count: int = 1, core_count: int = 1
) -> Iterator[Cluster]:
    os.sched_setaffinity(0, CORES)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(
            Path(directory), *serve_options, replicas=replica_count, io_thread_count=core_count
        ) as cluster,
    ):
        yield cluster


def prepare_replica(
    cluster: Cluster, tables: list[workloads.Table], postgres: object = None
) -> Server:
    """Loads `tables`, and warms the caches through the first replica, which it returns."""
    with cluster.connect() as writer:
        for table in tables:
            workloads.load_table(table, writer, postgres)
        with cluster.connect_after(writer) as replica:
            for table in tables:
                workloads.warm_cache(table, replica)
    nodes = cluster.get_status()["nodes"]
    pids = [node["pid"] for node in nodes if node["name"].startswith("replica")]
    return Server(cluster.get_dsn("replica-1"), pids)


@dataclasses.dataclass
class Benchmark:
    fenceline: Server
    postgres: Server
    seconds: int
    repeat_count: int

    def measure_rate(self, server: Server, script: str, mode: str, query_count: int = 1) -> float:
        return server.run_pgbench(script, mode, self.seconds)[0] * query_count

    def compare_rates(
        self, measure_own: Callable[[], float], peer_measurements: list[Callable[[], float]]
    ) -> list[str]:
        """Returns both rates and their ratio. The peer keeps its best setting of the first run."""
        own_rates = [measure_own()]
        peer_rate, measure_peer = max(((m(), m) for m in peer_measurements), key=lambda p: p[0])
        peer_rates = [peer_rate]
        for _ in range(self.repeat_count - 1):
            own_rates.append(measure_own())
            peer_rates.append(measure_peer())
        ratios = [own / peer for own, peer in zip(own_rates, peer_rates, strict=True)]
        return [
            format_figures(own_rates),
            format_figures(peer_rates, -1),
            format_figures(ratios, 1),
        ]

    def compare_with_postgres(
        self, script: str, mode: str, query_count: int = 1, warmup_seconds: int = 1
    ) -> list[str]:
        peers = [
            Server(
                f"{self.postgres.dsn} options=--plan_cache_mode=force_{plan}_plan",
                self.postgres.pids,
                warmup_seconds=warmup_seconds,
            )
            for plan in (["generic", "custom"] if mode == "prepared" else ["custom"])
        ]
        own, *others = (
            partial(self.measure_rate, server, script, mode, query_count)
            for server in (self.fenceline, *peers)
        )
        return self.compare_rates(own, list(others))

    def measure_queries(self) -> None:
        print_header("Query", "Partitions", "Protocol", "Fenceline", "PostgreSQL", "Ratio")
        for workload, mode in itertools.product(WORKLOADS, ("prepared", "simple")):
            rows = (s.fetch_sample_rows(workload.script) for s in (self.fenceline, self.postgres))
            check_rows(workload.name, *rows)
            if workload.runs_on_postgres:
                warmup_seconds = 3 if workload.table is DAILY else 1
                cells = self.compare_with_postgres(workload.script, mode, 1, warmup_seconds)
            else:
                measure = partial(self.measure_rate, self.fenceline, workload.script, mode)
                cells = [format_figures([measure() for _ in range(self.repeat_count)]), "", ""]
            print_row(workload.name, f"{workload.table.partition_count:,}", mode, *cells)

    def measure_portal(self) -> None:
        print_header("Query", "Partitions", "Protocol", "Fenceline", "PostgreSQL", "Ratio")
        for table, (name, query) in itertools.product(
            (MONTHLY, DAILY), small_queries.QUERIES.items()
        ):
            examples = ";".join(small_queries.format_example(query, table, n) for n in range(3))
            check_rows(name, *(s.run_psql(examples) for s in (self.fenceline, self.postgres)))
            script = small_queries.format_script(query, table, "simple")
            for mode in ("prepared", "simple"):
                cells = self.compare_with_postgres(script, mode, 1, 3 if table is DAILY else 1)
                print_row(name, f"{table.partition_count:,}", mode, *cells)

    def measure_clients(self) -> None:
        print_header("An account's month, sent as", "Fenceline", "PostgreSQL", "Ratio")
        print_row("An unnamed statement", *self.compare_with_postgres(ACCOUNT_MONTH, "extended"))
        script = f"\\startpipeline\n{ACCOUNT_MONTH * PIPELINE_LENGTH}\\endpipeline"
        cells = self.compare_with_postgres(script, "prepared", PIPELINE_LENGTH)
        print_row(f"A pipeline of {PIPELINE_LENGTH}", *cells)
        for name, script in (
            ("BEGIN, the lookup and COMMIT", f"BEGIN;\n{ACCOUNT_MONTH}COMMIT;"),
            (
                "SET fenceline.min_lsn, then the lookup",
                f"SET fenceline.min_lsn = 1;\n{ACCOUNT_MONTH}",
            ),
        ):
            print_row(name, *self.compare_with_postgres(script, "prepared"))

    def measure_mariadb(self) -> None:
        """The CPU time of the store, which MariaDB calls for each query, is not counted."""
        print_header("Partitions", "Fenceline", "MariaDB S3", "Ratio")
        with (
            tempfile.TemporaryDirectory() as directory,
            StoreEmulator(BIN_DIRECTORY, Path(directory, "store")) as emulator,
            MariaDb(Path(directory, "mariadb"), emulator) as mariadb,
        ):
            for workload in WORKLOADS[:2]:
                workloads.load_mariadb_table(workload.table, mariadb, Path(directory))
            Server("", [mariadb.process.pid]).pin_threads()
            for workload in WORKLOADS[:2]:
                table = workload.table
                script = "".join(
                    workloads.draw_lookup(table) for _ in range(MARIADB_QUERIES_PER_CLIENT)
                )
                check_rows("MariaDB", mariadb.execute(script), self.fenceline.run_psql(script))
                path = Path(directory, "queries.sql")
                path.write_text(script.rstrip(";\n"))
                mariadb.replay_queries(path, CLIENTS_PER_CORE)
                cells = self.compare_rates(
                    partial(self.measure_rate, self.fenceline, workload.script, "simple"),
                    [partial(measure_mariadb_rate, mariadb, path)],
                )
                print_row(f"{table.partition_count:,}", *cells)

    def run_account_month(self, server: Server) -> list[tuple[float, float]]:
        check_rows(
            "Fenceline",
            server.fetch_sample_rows(ACCOUNT_MONTH),
            self.postgres.fetch_sample_rows(ACCOUNT_MONTH),
        )
        server.pin_threads()
        return [
            server.run_pgbench(ACCOUNT_MONTH, "prepared", self.seconds)
            for _ in range(self.repeat_count)
        ]

    def measure_tiers(self) -> None:
        print_header("An account's month, read from", "CPU time of all replicas (µs)")
        remote_share = f"{POOL_SIZE - 1} in {POOL_SIZE}"
        for name, memory_size, replica_count in (
            ("Memory", "2GiB", 1),
            ("The disk cache", "8MiB", 1),
            (f"Another replica's cache, {remote_share} times", "8MiB", POOL_SIZE),
        ):
            caches = (f"--memory-cache={memory_size}", "--disk-cache=2GiB")
            with start_cluster(*caches, replica_count=replica_count) as cluster:
                runs = self.run_account_month(prepare_replica(cluster, [MONTHLY]))
            print_row(name, format_figures([1e6 / rate for rate, _ in runs], 0))

    def measure_interference(self) -> None:
        print_header("Lookup p99 alone (µs)", "Beside reports that fill the cores", "Ratio")
        with start_cluster(*LARGE_CACHES, core_count=2) as cluster:
            server = prepare_replica(cluster, [MONTHLY])
            server.core_count = 2
            server.pin_threads()
            alone, beside = [], []
            for _ in range(self.repeat_count):
                alone.append(server.measure_p99(2 * self.seconds))
                with server.run_reports():
                    beside.append(server.measure_p99(2 * self.seconds))
        ratios = [slow / fast for slow, fast in zip(beside, alone, strict=True)]
        print_row(format_figures(alone, 0), format_figures(beside, 0), format_figures(ratios, 1))

    def measure_scaling(self) -> None:
        print_header("Cores", "Lookups/s", "Speedup", "Lookups per second of CPU time")
        medians = []
        # The clients need twice the server's cores.
        for core_count in (
            count for count in (1, 2, 4, 8) if count == 1 or 3 * count <= len(CORES)
        ):
            with start_cluster(*LARGE_CACHES, core_count=core_count) as cluster:
                server = prepare_replica(cluster, [MONTHLY])
                server.core_count = core_count
                cpu_rates, rates = zip(*self.run_account_month(server), strict=True)
            medians.append(statistics.median(rates))
            speedup = f"{medians[-1] / medians[0]:.1f}"
            print_row(core_count, format_figures(rates), speedup, format_figures(cpu_rates))


def measure_mariadb_rate(mariadb: MariaDb, path: Path) -> float:
    """MariaDB's threads end with their connections, so this reads the process's total time."""

    def get_cpu_seconds() -> float:
        fields = Path(f"/proc/{mariadb.process.pid}/stat").read_text().rpartition(")")[2].split()
        return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")

    start = get_cpu_seconds()
    mariadb.replay_queries(path, CLIENTS_PER_CORE)
    return MARIADB_QUERIES_PER_CLIENT * CLIENTS_PER_CORE / (get_cpu_seconds() - start)


TABLES = {
    "queries": Benchmark.measure_queries,
    "portal": Benchmark.measure_portal,
    "clients": Benchmark.measure_clients,
    "mariadb": Benchmark.measure_mariadb,
    "tiers": Benchmark.measure_tiers,
    "reports": Benchmark.measure_interference,
    "scaling": Benchmark.measure_scaling,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=list(TABLES))
    parser.add_argument("--seconds", type=int, default=1, help="of each run, after its warm-up")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    settings = ["shared_buffers=4GB", "jit=off", "max_locks_per_transaction=8192", "fsync=off"]
    with (
        start_cluster(*LARGE_CACHES) as cluster,
        Postgres(*settings, "autovacuum=off", "max_parallel_workers_per_gather=0") as postgres,
    ):
        needs_daily = {"queries", "portal", "mariadb"} & set(options.tables)
        with postgres.connect() as reference:
            fenceline = prepare_replica(
                cluster, [MONTHLY, DAILY] if needs_daily else [MONTHLY], reference
            )
            with cluster.connect() as writer:
                small_queries.load_accounts(writer, reference)
                cluster.connect_after(writer).close()
        peer = Server(postgres.dsn, [postgres.process.pid])
        for name in options.tables:
            for server in (fenceline, peer):
                server.pin_threads()
            TABLES[name](Benchmark(fenceline, peer, options.seconds, options.repeats))


if __name__ == "__main__":
    main()
