"""The cases of benchmark_interfaces.py.

A group is a generator that prepares the engines, and yields the name of each case with a function
that measures it on one engine. Lower figures are better.
"""

import contextlib
import itertools
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import psycopg
import sqlalchemy
from benchmark_peers import check_equal
from lookup_workloads import DAILY, MONTHLY
from small_queries import QUERIES, format_example, format_script, load_tables, run_pgbench
from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY

COLUMNS = "id bigint PRIMARY KEY, account_id bigint, note text, amount numeric(18,4)"
INSERT = "INSERT INTO target VALUES (%s, %s, %s, %s)"
LINES_PER_ACCOUNT = 100
PARTITIONS_PER_TABLE = 112
SLOW_CLIENT_BYTES_PER_MS = 20_000


class Engine:
    def __init__(self, dsn: str, tls_dsn: str, pid: int, directory: Path, is_postgres: bool):
        self.dsn = dsn
        self.tls_dsn = tls_dsn
        self.pid = pid
        self.directory = directory
        self.is_postgres = is_postgres
        self.connection = self.connect()

    def connect(self) -> Any:
        return psycopg.connect(self.dsn, autocommit=True)

    def execute(self, sql: str, parameters: Sequence[Any] | None = None) -> Any:
        return self.connection.execute(sql, parameters)

    def check_value(self, sql: str, expected: int) -> None:
        check_equal(sql, [str(self.execute(sql).fetchone()[0])], [str(expected)])

    def run_psql(self, command: str) -> str:
        psql = REFERENCE_BIN_DIRECTORY / "psql"
        return subprocess.check_output([psql, "-XAtc", command, self.dsn], text=True)

    def reset_target(self) -> None:
        self.execute(f"DROP TABLE IF EXISTS target; CREATE TABLE target ({COLUMNS})")

    def load_lines(self, row_count: int) -> None:
        self.execute(f"""CREATE TABLE lines ({COLUMNS}); INSERT INTO lines
            SELECT g, g / {LINES_PER_ACCOUNT}, 'Usage of ' || g::bigint * 2654435761 % 4294967291,
              g % 1000 FROM generate_series(0, {row_count - 1}) g""")
        self.analyze_tables()

    def analyze_tables(self) -> None:
        if self.is_postgres:
            self.execute("VACUUM ANALYZE")

    def get_cpu_seconds(self) -> float:
        """Of the server, and of its children that have exited."""
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")

    def measure_memory_mib(self) -> float:
        """Sums the proportional set sizes of the server and its children."""
        children = Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split()
        size_kib = 0
        for pid in [self.pid, *children]:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, IndexError):
                text = Path(f"/proc/{pid}/smaps_rollup").read_text()
                size_kib += int(text.partition("Pss:")[2].split()[0])
        return size_kib / 1024


Cases = Iterator[tuple[str, Callable[[Engine], float]]]


def measure_ms(function: Callable[..., Any], *arguments: Any) -> float:
    start_time = time.perf_counter()
    function(*arguments)
    return (time.perf_counter() - start_time) * 1000


def compare_answers(fetch: Callable[[Engine], Iterable[Any]]) -> Callable[[Engine], float]:
    """Returns a measurement of `fetch` that requires equal answers from all runs and engines."""
    expected: list[str] = []

    def measure(engine: Engine) -> float:
        rows: list[Any] = []
        milliseconds = measure_ms(lambda: rows.extend(fetch(engine)))
        actual = [str(row) for row in rows]
        expected[:] = expected or actual
        check_equal(engine.dsn.split()[0], actual, expected)
        return milliseconds

    return measure


def compare_queries(statements: list[str]) -> Callable[[Engine], float]:
    return compare_answers(lambda engine: [engine.execute(sql).fetchall() for sql in statements])


def list_connection_cases(engines: list[Engine], scale: int) -> Cases:
    def connect_repeatedly(dsn: str) -> list[Any]:
        answers = []
        for _ in range(20 * scale):
            with psycopg.connect(dsn, autocommit=True) as connection:
                answers += [connection.pgconn.ssl_in_use, connection.execute("SELECT 1").fetchall()]
        return answers

    name = f"{20 * scale} connections with SCRAM"
    yield name, compare_answers(lambda engine: connect_repeatedly(engine.dsn))
    yield f"{name} and TLS", compare_answers(lambda engine: connect_repeatedly(engine.tls_dsn))

    for engine in engines:
        engine.load_lines(10_000)
    lookup = "SELECT note FROM lines WHERE id = %s"
    look_up = compare_answers(lambda e: [e.execute(lookup, [n]).fetchall() for n in range(5000)])
    yield "5,000 lookups", look_up
    initial_sizes = {engine: engine.measure_memory_mib() for engine in engines}
    idle_count = 500 * scale
    with contextlib.ExitStack() as stack:
        for engine, index in itertools.product(engines, range(idle_count)):
            stack.enter_context(engine.connect()).execute(lookup, [index])
        yield f"5,000 lookups beside {idle_count:,} idle connections", look_up
        yield (
            f"MiB for {idle_count:,} idle connections",
            lambda engine: engine.measure_memory_mib() - initial_sizes[engine],
        )


def insert_each(connection: Any, rows: list[Any]) -> None:
    for row in rows:
        connection.execute(INSERT, row)


def insert_in_transaction(engine: Engine, rows: list[Any]) -> None:
    with engine.connection.transaction():
        insert_each(engine.connection, rows)


def insert_in_pipeline(engine: Engine, rows: list[Any]) -> None:
    """psycopg's `executemany` sends a pipeline."""
    with engine.connection.transaction():
        engine.connection.cursor().executemany(INSERT, rows)


def insert_literals(engine: Engine, rows: list[Any]) -> None:
    engine.execute(f"INSERT INTO target VALUES {', '.join(map(str, rows))}")


def insert_parameters(engine: Engine, rows: list[Any]) -> None:
    with engine.connection.transaction():
        for batch in itertools.batched(rows, 250, strict=True):
            values = ", ".join(["(%s, %s, %s, %s)"] * len(batch))
            engine.execute(f"INSERT INTO target VALUES {values}", [*itertools.chain(*batch)])


def insert_concurrently(engine: Engine, rows: list[Any]) -> None:
    def run_client(index: int) -> None:
        with engine.connect() as connection:
            insert_each(connection, rows[index::16])

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(run_client, range(16)))


def list_insert_cases(engines: list[Engine], scale: int) -> Cases:
    def measure(insert: Callable[[Engine, list[Any]], None], count: int, engine: Engine) -> float:
        engine.reset_target()
        ids = random.Random(count).sample(range(count), count)
        milliseconds = measure_ms(
            insert, engine, [(n, n % 97, f"Note {n}", f"{n / 4}") for n in ids]
        )
        engine.check_value(
            "SELECT count(*) FROM target WHERE note = 'Note ' || id AND amount * 4 = id", count
        )
        return milliseconds

    for name, insert, count in [
        ("each committed", lambda engine, rows: insert_each(engine.connection, rows), 50),
        ("each committed, 16 clients", insert_concurrently, 320),
        ("each awaited, one transaction", insert_in_transaction, 1000),
        ("`executemany` pipeline, one transaction", insert_in_pipeline, 1000),
        ("one `VALUES` list of literals", insert_literals, 1000),
        ("`VALUES` lists of 250 rows of parameters", insert_parameters, 2000),
    ]:
        yield f"INSERT of {count * scale:,} rows, {name}", partial(measure, insert, count * scale)


def list_large_table_cases(engines: list[Engine], scale: int) -> Cases:
    row_count = 300_000 * scale
    for engine in engines:
        engine.load_lines(row_count)
    ids = random.Random(0).sample(range(0, row_count, 5), 10_000)
    unused_ids = {engine: iter(ids) for engine in engines}

    def change_rows(command: str, engine: Engine) -> Iterator[int]:
        for first in itertools.islice(unused_ids[engine], 20):
            yield engine.execute(f"{command} WHERE id BETWEEN {first} AND {first + 4}").rowcount

    def update_in_transaction(engine: Engine) -> list[int]:
        with engine.connection.transaction():
            return [count for _ in range(5) for count in change_rows(update, engine)]

    update = "UPDATE lines SET amount = amount + 1"
    name = f"100 × UPDATE of 5 rows in {row_count:,}, one transaction"
    yield name, compare_answers(update_in_transaction)
    for command in [update, "DELETE FROM lines"]:
        name = f"20 × {command.split()[0]} of 5 rows in {row_count:,}"
        yield name, compare_answers(partial(change_rows, command))
    for engine in engines:
        engine.check_value("SELECT sum(amount)::bigint FROM lines", get_total(engines[-1]))

    def create_index(engine: Engine) -> float:
        engine.execute("DROP INDEX IF EXISTS by_note")
        milliseconds = measure_ms(engine.execute, "CREATE INDEX by_note ON lines (note)")
        engine.check_value("SELECT id FROM lines WHERE note = 'Usage of 2654435761'", 1)
        return milliseconds

    yield f"CREATE INDEX on {row_count:,} rows", create_index


def get_total(engine: Engine) -> int:
    return int(engine.execute("SELECT sum(amount) FROM lines").fetchone()[0])


def list_join_cases(engines: list[Engine], scale: int) -> Cases:
    row_count = 300_000 * scale
    account_count = row_count // LINES_PER_ACCOUNT
    for engine in engines:
        engine.load_lines(row_count)
        engine.execute(f"""CREATE INDEX ON lines (account_id);
            CREATE TABLE accounts (account_id bigint PRIMARY KEY, region int, last_line bigint);
            INSERT INTO accounts SELECT g, g % 12, g::bigint * 7919 % {row_count}
            FROM generate_series(0, {account_count - 1}) g""")
        engine.analyze_tables()
    totals = "SELECT region, count(*), sum(amount) FROM accounts a JOIN lines l ON"
    by_account, by_key = "l.account_id = a.account_id", "l.id = a.last_line"
    accounts = range(0, account_count, account_count // 20)
    for name, statements in {
        "Join of all rows": [f"{totals} {by_account}"],
        "20 × join of one account by index": [
            f"{totals} {by_account} WHERE a.account_id = {n}" for n in accounts
        ],
        "20 × join of 10 scattered rows by key": [
            f"{totals} {by_key} WHERE a.account_id % {account_count // 10} = {n}" for n in range(20)
        ],
    }.items():
        ordered = [f"{sql} GROUP BY 1 ORDER BY 1" for sql in statements]
        yield f"{name}, {row_count:,} rows", compare_queries(ordered)


def list_small_query_cases(engines: list[Engine], scale: int) -> Cases:
    """Each figure is the mean of one client's executions in one second."""
    table = MONTHLY if scale == 1 else DAILY
    load_tables([table], *(engine.connection for engine in engines))
    for engine in engines:
        engine.execute(f"SELECT * FROM {table.name} ORDER BY amount LIMIT 1")

    def measure_latency(query: str, protocol: str, engine: Engine) -> float:
        return run_pgbench(engine.dsn, format_script(query, table, protocol), protocol)[1]

    def measure_cpu(query: str, engine: Engine) -> float:
        start_seconds = engine.get_cpu_seconds()
        count, _ = run_pgbench(engine.dsn, format_script(query, table, "prepared"), "prepared")
        time.sleep(0.1)  # PostgreSQL's backend exits.
        return (engine.get_cpu_seconds() - start_seconds) / count * 1e6

    for index, (name, query) in enumerate(QUERIES.items()):
        compare = compare_queries([format_example(query, table, seed) for seed in (3, 4)])
        for engine in engines:
            compare(engine)
        case = f"{name}, {table.partition_count:,} partitions"
        yield f"{case}, µs", partial(measure_latency, query, "prepared")
        if index < 2:
            yield f"{case}, µs, not prepared", partial(measure_latency, query, "simple")
            yield f"{case}, µs of CPU", partial(measure_cpu, query)


def add_partitions(engine: Engine, table: str, count: int) -> None:
    bounds = [f"FOR VALUES FROM ({n}) TO ({n + 1})" for n in range(count)]
    if engine.is_postgres:
        statements = [
            f"CREATE TABLE {table}_{n} PARTITION OF {table} {bounds[n]}" for n in range(count)
        ]
        engine.execute(";".join(statements))
    else:
        clauses = [f"ADD PARTITION p{n} {bounds[n]}" for n in range(count)]
        engine.execute(f"ALTER TABLE {table} {', '.join(clauses)}")


def list_definition_cases(engines: list[Engine], scale: int) -> Cases:
    table_count, partition_count = 900 * scale, 200 * scale

    def create_tables(is_atomic: bool, engine: Engine) -> float:
        engine.execute("DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s")
        statements = [f"CREATE TABLE s.t{n} ({COLUMNS})" for n in range(table_count)]
        if is_atomic:
            statements = ["BEGIN", *statements, "COMMIT"]
        milliseconds = sum(measure_ms(engine.execute, sql) for sql in statements)
        engine.check_value("SELECT count(*) FROM pg_tables WHERE schemaname = 's'", table_count)
        return milliseconds

    def create_partitions(engine: Engine) -> float:
        engine.execute(
            f"DROP TABLE IF EXISTS t; CREATE TABLE t ({COLUMNS}) PARTITION BY RANGE (id)"
        )
        milliseconds = measure_ms(add_partitions, engine, "t", partition_count)
        engine.execute(f"INSERT INTO t (id) SELECT generate_series(0, {partition_count - 1})")
        engine.check_value("SELECT count(*) FROM t", partition_count)
        return milliseconds

    yield f"Creating {table_count:,} tables, each committed", partial(create_tables, False)
    yield f"Creating {table_count:,} tables, one transaction", partial(create_tables, True)
    yield f"Adding {partition_count:,} partitions, one transaction", create_partitions


def reflect_tables(engine: Engine, pattern: str) -> list[Any]:
    database = sqlalchemy.create_engine("postgresql+psycopg://", creator=engine.connect)
    metadata = sqlalchemy.MetaData()
    metadata.reflect(database, only=lambda name, _: name.endswith(pattern))
    database.dispose()
    return [(t.name, repr(t.columns.values()), t.primary_key.name) for t in metadata.sorted_tables]


def list_catalog_cases(engines: list[Engine], scale: int) -> Cases:
    """Only Fenceline's tables get partitions: in PostgreSQL each would be a table with files."""
    table_count = 900 * scale
    for engine in engines:
        with engine.connection.transaction():
            for n in range(table_count):
                partitioning = "" if engine.is_postgres else "PARTITION BY RANGE (id)"
                engine.execute(f"CREATE TABLE t{n} ({COLUMNS}) {partitioning}")
                if partitioning:
                    add_partitions(engine, f"t{n}", PARTITIONS_PER_TABLE)
        engine.analyze_tables()
    columns = """SELECT table_name, column_name, data_type FROM information_schema.columns
        WHERE table_schema = 'public'"""
    describe_table = compare_queries([f"{columns} AND table_name = 't7' ORDER BY 1, 2"])

    def describe_after_commit(engine: Engine) -> float:
        engine.execute("DELETE FROM t1; INSERT INTO t1 VALUES (1)")
        return describe_table(engine)

    for name, measure in {
        "psql `\\dt`": compare_answers(lambda engine: [engine.run_psql("\\dt")]),
        "psql `\\d table`": compare_answers(lambda engine: [engine.run_psql("\\d t7")]),
        "`information_schema.columns`, all": compare_queries([f"{columns} ORDER BY 1, 2"]),
        "`information_schema.columns`, one table": describe_table,
        "The same after a commit": describe_after_commit,
        "SQLAlchemy reflects one table": compare_answers(lambda e: reflect_tables(e, "t7")),
        "SQLAlchemy reflects every tenth table": compare_answers(lambda e: reflect_tables(e, "0")),
    }.items():
        yield f"{name}, {table_count:,} tables", measure


def list_transfer_cases(engines: list[Engine], scale: int) -> Cases:
    """The counterpart of `fenceline import` and `export` is psql's \\copy with CSV."""
    row_count = 300_000 * scale
    for engine in engines:
        engine.load_lines(row_count)
    total = get_total(engines[-1])

    def transfer_file(engine: Engine, command: str, table: str, suffix: str) -> None:
        path = engine.directory / f"{engine.pid}.{suffix}"
        if engine.is_postgres:
            direction = "FROM" if command == "import" else "TO"
            engine.run_psql(f"\\copy {table} {direction} '{path}' (FORMAT csv, HEADER)")
        else:
            arguments = [command, "--dsn", engine.dsn, "--table", table, str(path)]
            subprocess.run(
                [BIN_DIRECTORY / "fenceline", *arguments], check=True, capture_output=True
            )

    def export_file(suffix: str, engine: Engine) -> float:
        (engine.directory / f"{engine.pid}.{suffix}").unlink(missing_ok=True)
        return measure_ms(transfer_file, engine, "export", "lines", suffix)

    def import_file(suffix: str, engine: Engine) -> float:
        engine.reset_target()
        milliseconds = measure_ms(transfer_file, engine, "import", "target", suffix)
        engine.check_value("SELECT count(*) FROM target", row_count)
        engine.check_value("SELECT sum(amount)::bigint FROM target", total)
        return milliseconds

    def export_slowly(engine: Engine) -> float:
        """Returns the server's peak memory while the client reads at a limited rate."""
        command = [REFERENCE_BIN_DIRECTORY / "psql", "-Xc", "COPY lines TO STDOUT", engine.dsn]
        initial_size = peak_size = engine.measure_memory_mib()
        line_count = 0
        with subprocess.Popen(command, stdout=subprocess.PIPE) as psql:
            assert psql.stdout
            while data := psql.stdout.read(SLOW_CLIENT_BYTES_PER_MS * 100):
                line_count += data.count(b"\n")
                peak_size = max(peak_size, engine.measure_memory_mib())
                time.sleep(0.1)
        check_equal("COPY TO", [str(line_count)], [str(row_count)])
        return max(peak_size - initial_size, 1)

    yield f"MiB added by COPY of {row_count:,} rows to a client that reads 20 MB/s", export_slowly
    for suffix in ("csv", "parquet"):
        yield f"`fenceline export` of {row_count:,} rows, {suffix}", partial(export_file, suffix)
        yield f"`fenceline import` of {row_count:,} rows, {suffix}", partial(import_file, suffix)


GROUPS: dict[str, Callable[[list[Engine], int], Cases]] = {
    "connections": list_connection_cases,
    "inserts": list_insert_cases,
    "large-table": list_large_table_cases,
    "joins": list_join_cases,
    "small-queries": list_small_query_cases,
    "definitions": list_definition_cases,
    "catalogs": list_catalog_cases,
    "transfers": list_transfer_cases,
}
