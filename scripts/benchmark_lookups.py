#!/usr/bin/env python3
"""Measures cached lookups per server core with stock pgbench, against PostgreSQL.

Both servers are pinned to one core and run alternately. The figure is queries per second of server
CPU time, kernel time included. Run it with .deps/toolchain/bin/python after `make build`.
"""

import argparse
import datetime
import itertools
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.cluster import Cluster
from support.mariadb import MariaDb
from support.postgres import Postgres
from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY
from support.store_emulator import StoreEmulator

LINES_PER_INVOICE = 20
MARIADB_QUERIES_PER_CLIENT = 500
COLUMNS = """account_id bigint, billed_on date, invoice_id bigint, line_no integer,
    product_code text NOT NULL, description text NOT NULL, quantity integer NOT NULL,
    unit_price numeric(18,4) NOT NULL, amount numeric(18,4) NOT NULL,
    currency varchar(3) NOT NULL, used_at timestamp NOT NULL,
    PRIMARY KEY (account_id, billed_on, invoice_id, line_no)"""
PERIOD = "account_id = :account AND billed_on >= ':first' AND billed_on < ':last'"
ORDER = "ORDER BY billed_on, invoice_id, line_no"


@dataclass
class Table:
    name: str
    account_count: int
    bounds: list[datetime.date]


def get_date(month: int, day: int = 0) -> datetime.date:
    return datetime.date(2020 + month // 12, month % 12 + 1, day + 1)


def format_date_expression(month: str, day: str = "0") -> str:
    """pgbench has only numeric variables, so a date is the number YYYYMMDD."""
    return f"20200101 + ({month}) / 12 * 10000 + ({month}) % 12 * 100 + {day}"


MONTHLY = Table("monthly", 1000, [get_date(month) for month in range(25)])
DAILY = Table("daily", 50, [get_date(*divmod(index, 25)) for index in range(2001)])
WORKLOADS = {
    "lines": f"""\\set account random(0, 999)
        \\set month random(0, 23)
        \\set first {format_date_expression(":month")}
        \\set last {format_date_expression(":month + 1")}
        SELECT * FROM monthly WHERE {PERIOD} {ORDER}""",
    "lines-2000": f"""\\set account random(0, 49)
        \\set index random(0, 1999)
        \\set first {format_date_expression(":index / 25", ":index % 25")}
        \\set last :first + 1
        SELECT * FROM daily WHERE {PERIOD} {ORDER}""",
    "invoice": """\\set invoice random(0, 23999)
        SELECT * FROM monthly WHERE invoice_id = :invoice ORDER BY line_no""",
    "invoice-2000": """\\set invoice random(0, 99999)
        SELECT * FROM daily WHERE invoice_id = :invoice ORDER BY line_no""",
    "totals": f"""\\set account random(0, 999)
        \\set month random(0, 12)
        \\set first {format_date_expression(":month")}
        \\set last :first + 10000
        SELECT date_trunc('month', billed_on)::date, count(*), sum(amount) FROM monthly
        WHERE {PERIOD} GROUP BY 1 ORDER BY 1""",
}


def format_partition(table: Table, index: int) -> str:
    """Returns the partition's rows in COPY's text format."""
    day = table.bounds[index]
    rows = []
    for account, line in itertools.product(range(table.account_count), range(LINES_PER_INVOICE)):
        invoice = index * table.account_count + account
        noise = hash((invoice, line)) % 2**48
        quantity, price = noise % 50 + 1, noise % 999_983 / 10_000
        rows.append(
            f"{account}\t{day}\t{invoice}\t{line}\tSKU-{noise % 200:04}\tUsage of {noise:012x}\t"
            f"{quantity}\t{price:.4f}\t{quantity * price:.4f}\tUSD\t"
            f"{day} {noise % 24}:{noise % 59}:{noise % 53}\n"
        )
    return "".join(rows)


def load_table(table: Table, fenceline: Any, postgres: Any) -> None:
    name = table.name
    for connection in (fenceline, postgres):
        connection.execute(f"CREATE TABLE {name} ({COLUMNS}) PARTITION BY RANGE (billed_on)")
        connection.execute(f"CREATE INDEX ON {name} (invoice_id)")
    clauses = []
    for index, (lower, upper) in enumerate(itertools.pairwise(table.bounds)):
        bounds = f"FOR VALUES FROM ('{lower}') TO ('{upper}')"
        clauses.append(f"ADD PARTITION p{index} {bounds}")
        postgres.execute(f"CREATE TABLE {name}_{index} PARTITION OF {name} {bounds}")
    fenceline.execute(f"ALTER TABLE {name} {', '.join(clauses)}")
    partitions = [format_partition(table, index) for index in range(len(clauses))]
    for connection in (fenceline, postgres):
        with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
            for rows in partitions:
                copy.write(rows)
    postgres.execute(f"VACUUM ANALYZE {name}")
    sample = f"SELECT * FROM {name} WHERE account_id = 7 {ORDER}"
    if fenceline.execute(sample).fetchall() != postgres.execute(sample).fetchall():
        raise RuntimeError(f"the servers return different rows for: {sample}")


def warm_cache(table: Table, connection: Any) -> None:
    """Reads every row group and every index page."""
    for invoice in range(0, (len(table.bounds) - 1) * table.account_count, 25):
        connection.execute(f"SELECT * FROM {table.name} WHERE invoice_id = %s", [invoice])


@dataclass
class Server:
    name: str
    dsn: str
    pid: int

    def pin_threads(self, core: int) -> None:
        for thread in Path(f"/proc/{self.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {core})

    def get_cpu_seconds(self) -> float:
        """Includes the children that have exited, which are PostgreSQL's backends."""
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")

    def run_pgbench(
        self, script: str, mode: str, seconds: int, client_count: int, thread_count: int
    ) -> float:
        """Returns queries per CPU second."""
        if mode != "simple":
            script = re.sub(r"'(:\w+)'", r"\1", script)
        start = self.get_cpu_seconds()
        output = subprocess.run(
            [REFERENCE_BIN_DIRECTORY / "pgbench", "--no-vacuum", "--file=-", f"--protocol={mode}"]
            + [f"--time={seconds}", f"--client={client_count}", f"--jobs={thread_count}", self.dsn],
            input=script,
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout
        time.sleep(0.3)  # PostgreSQL's backends exit after pgbench does.
        (query_count,) = re.findall(r"actually processed: (\d+)", output)
        return int(query_count) / (self.get_cpu_seconds() - start)


def measure_workload(
    servers: list[Server], workload: str, mode: str, options: argparse.Namespace
) -> None:
    rates: dict[str, list[float]] = {server.name: [] for server in servers}
    for _, server in itertools.product(range(options.repeats), servers):
        rate = server.run_pgbench(
            WORKLOADS[workload], mode, options.seconds, options.clients, options.jobs
        )
        rates[server.name].append(rate)
    print_rates(workload, mode, rates)


def print_rates(workload: str, mode: str, rates: dict[str, list[float]]) -> None:
    cells = [f"{statistics.median(r):,.0f} ({min(r):,.0f}–{max(r):,.0f})" for r in rates.values()]
    fenceline, *others = map(statistics.median, rates.values())
    print(
        f"| {workload} | {mode} | {' | '.join(cells)} | {fenceline / max(others):.1f} |", flush=True
    )


def load_mariadb_table(table: Table, mariadb: MariaDb, directory: Path) -> None:
    """The S3 engine is read-only, so the rows are loaded into an Aria table, which is converted."""
    upper_bounds = list(enumerate(table.bounds[1:]))
    path = directory / "rows.tsv"
    path.write_text("".join(format_partition(table, index) for index, _ in upper_bounds))
    columns = COLUMNS.replace(" text ", " varchar(64) ").replace("timestamp", "datetime")
    partitions = [f"PARTITION p{index} VALUES LESS THAN ('{day}')" for index, day in upper_bounds]
    mariadb.execute(f"""
        CREATE TABLE {table.name} ({columns}, INDEX (invoice_id)) ENGINE = Aria TRANSACTIONAL = 0
        PARTITION BY RANGE COLUMNS (billed_on) ({", ".join(partitions)});
        LOAD DATA INFILE '{path}' INTO TABLE {table.name};
        ALTER TABLE {table.name} ENGINE = S3""")


def draw_lookup(table: Table) -> str:
    index = random.randrange(len(table.bounds) - 1)
    period = PERIOD.replace(":account", str(random.randrange(table.account_count)))
    period = period.replace(":first", str(table.bounds[index]))
    period = period.replace(":last", str(table.bounds[index + 1]))
    return f"SELECT * FROM {table.name} WHERE {period} {ORDER};\n"


def compare_with_mariadb(
    fenceline: Server, directory: Path, server_core: int, options: argparse.Namespace
) -> None:
    """The CPU time of the store, which MariaDB calls for each query, is not counted."""
    with (
        StoreEmulator(BIN_DIRECTORY, directory / "mariadb-store") as emulator,
        MariaDb(directory / "mariadb", emulator) as mariadb,
    ):
        peer = Server("MariaDB S3", "", mariadb.process.pid)
        print(f"\n| Workload | Protocol | Fenceline | {peer.name} | Ratio |\n{'|---' * 5}|")
        for workload, table in (("lines", MONTHLY), ("lines-2000", DAILY)):
            load_mariadb_table(table, mariadb, directory)
            queries = [draw_lookup(table) for _ in range(MARIADB_QUERIES_PER_CLIENT)]
            script = "".join(queries)
            psql = [REFERENCE_BIN_DIRECTORY / "psql", "-XAtF\t", fenceline.dsn]
            if mariadb.execute(script) != subprocess.check_output(psql, input=script, text=True):
                raise RuntimeError(f"MariaDB returns different rows for {workload}")
            (directory / "queries.sql").write_text(script.rstrip(";\n"))
            peer.pin_threads(server_core)
            mariadb.replay_queries(directory / "queries.sql", options.clients)
            rates: dict[str, list[float]] = {fenceline.name: [], peer.name: []}
            for _ in range(options.repeats):
                rates[fenceline.name].append(
                    fenceline.run_pgbench(
                        WORKLOADS[workload],
                        "simple",
                        options.seconds,
                        options.clients,
                        options.jobs,
                    )
                )
                start = peer.get_cpu_seconds()
                mariadb.replay_queries(directory / "queries.sql", options.clients)
                cpu_seconds = peer.get_cpu_seconds() - start
                rates[peer.name].append(len(queries) * options.clients / cpu_seconds)
            print_rates(workload, "simple", rates)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--modes", nargs="+", default=["prepared", "simple"], help="of pgbench")
    parser.add_argument("--seconds", type=int, default=5, help="duration of each run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--clients", type=int, default=8, help="pgbench connections")
    parser.add_argument("--jobs", type=int, default=2, help="pgbench threads")
    parser.add_argument(
        "--memory-cache", default="2GiB", help="with 8MiB, most lookups decode their row group"
    )
    parser.add_argument(
        "--mariadb", action="store_true", help="also compare with MariaDB's S3 engine, from Debian"
    )
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    settings = ["shared_buffers=4GB", "jit=off", "max_locks_per_transaction=8192", "fsync=off"]
    serve_options = [f"--memory-cache={options.memory_cache}", "--disk-cache=2GiB"]
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), *serve_options, io_thread_count=1) as cluster,
        Postgres(*settings, "autovacuum=off", "max_parallel_workers_per_gather=0") as postgres,
    ):
        with cluster.connect() as writer, postgres.connect() as reference:
            for table in (MONTHLY, DAILY):
                load_table(table, writer, reference)
            with cluster.connect_after(writer) as replica:
                for table in (MONTHLY, DAILY):
                    warm_cache(table, replica)
        (pid,) = [n["pid"] for n in cluster.get_status()["nodes"] if n["name"] == "replica-1"]
        servers = [Server("Fenceline", cluster.get_dsn("replica-1"), pid)]
        for plan in ("generic", "custom"):
            dsn = f"{postgres.dsn} options=--plan_cache_mode=force_{plan}_plan"
            servers.append(Server(f"PostgreSQL, {plan} plans", dsn, postgres.process.pid))
        *client_cores, server_core = sorted(os.sched_getaffinity(0))
        for server in servers:
            server.pin_threads(server_core)
        os.sched_setaffinity(0, client_cores)
        print(f"| Workload | Protocol | {' | '.join(server.name for server in servers)} | Ratio |")
        print("|---" * (len(servers) + 3) + "|")
        for workload, mode in itertools.product(options.workloads, options.modes):
            measure_workload(servers, workload, mode, options)
        if options.mariadb:
            compare_with_mariadb(servers[0], Path(directory), server_core, options)


if __name__ == "__main__":
    main()
