#!/usr/bin/env python3
"""Measures a server's CPU time for each way of sending a cached lookup, beside PostgreSQL.

The engines run alternately, and must return the same rows.
"""

import argparse
import contextlib
import random
import sys
import tempfile
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import psycopg

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from benchmark_peers import measure_alternately, print_row
from benchmark_pool_cpu import get_cpu_seconds
from support.certificates import create_certificate
from support.cluster import Cluster
from support.postgres import Postgres

ACCOUNT_COUNT = 20_000
CONNECTION_COUNT = 8
ROUND_COUNT = 500
SETUP = (
    "CREATE TABLE lines (account integer, line integer, day date, quantity integer,"
    " price numeric(12, 4), note text, PRIMARY KEY (account, line));"
    "INSERT INTO lines SELECT a, l, date '2024-01-01' + l, l % 7, a * l / 77.0, md5(l::text)"
    f" FROM generate_series(1, {ACCOUNT_COUNT}) a, generate_series(1, 20) l ORDER BY a, l"
)
SOURCE = "FROM lines WHERE account = $1 ORDER BY line"
LOOKUP = f"SELECT * {SOURCE}"
#: The protocol, and the statements.
FORMS = {
    "prepared": ("prepared", LOOKUP),
    "binary": ("binary", LOOKUP),
    "unnamed": ("unnamed", LOOKUP),
    "literals": ("simple", LOOKUP),
    "transaction": ("prepared", f"BEGIN;{LOOKUP};COMMIT"),
    "unnamed-transaction": ("unnamed", f"BEGIN;{LOOKUP};COMMIT"),
    "min-lsn": ("unnamed", f"SET fenceline.min_lsn = 1;{LOOKUP}"),
    "case": ("prepared", f"SELECT *, CASE WHEN quantity > 3 THEN 'bulk' ELSE 'unit' END {SOURCE}"),
    "round": ("prepared", f"SELECT *, round(quantity * price, 2) {SOURCE}"),
    "division": ("prepared", f"SELECT *, price / line {SOURCE}"),
    "format-number": ("prepared", f"SELECT *, to_char(price, 'FM999,990.00') {SOURCE}"),
    "format-date": ("prepared", f"SELECT *, to_char(day, 'YYYY-MM-DD') {SOURCE}"),
    "lateral": (
        "prepared",
        "SELECT n.* FROM lines a, LATERAL (SELECT * FROM lines WHERE account = a.account"
        " ORDER BY line DESC LIMIT 3) n WHERE a.account = $1 AND a.line = 1",
    ),
}


@dataclass
class Engine:
    connections: list[Any]
    pids: list[int]


def send_statement(connection: Any, protocol: str, name: bytes, sql: bytes, account: int) -> None:
    parameters = [b"%d" % account] if b"$1" in sql else []
    if protocol == "simple":
        connection.send_query(sql.replace(b"$1", b"%d" % account))
    elif protocol == "unnamed":
        connection.send_query_params(sql, parameters)
    else:
        connection.send_query_prepared(name, parameters, result_format=int(protocol == "binary"))


def receive_last_row(connection: Any) -> list[bytes]:
    (result,) = iter(connection.get_result, None)
    if result.error_message:
        raise RuntimeError(result.error_message.decode())
    return [result.get_value(result.ntuples - 1, column) for column in range(result.nfields)]


def measure_form(engine: Engine, form: str, expected_rows: list[list[bytes]]) -> float:
    """Returns microseconds for each lookup. The first call fills `expected_rows`."""
    protocol, script = FORMS[form]
    statements = {b"s%d" % index: sql for index, sql in enumerate(script.encode().split(b";"))}
    connections = [connection.pgconn for connection in engine.connections]
    for connection in connections:
        connection.exec_(b"DEALLOCATE ALL; RESET ALL")
        for name, sql in statements.items():
            connection.prepare(name, sql)
    generator = random.Random(1)
    rows = []
    start = get_cpu_seconds(engine.pids)
    for _ in range(ROUND_COUNT):
        for name, sql in statements.items():
            for connection in connections:
                send_statement(connection, protocol, name, sql, generator.randint(1, ACCOUNT_COUNT))
            rows += [receive_last_row(connection) for connection in connections]
    seconds = get_cpu_seconds(engine.pids) - start
    # Otherwise a session would receive the same literals again, and find them in its cache.
    engine.connections.append(engine.connections.pop(0))
    if expected_rows and rows != expected_rows:
        raise RuntimeError(f"the engines return different rows for form={form}")
    expected_rows[:] = rows
    return seconds / (ROUND_COUNT * CONNECTION_COUNT) * 1e6


def start_engines(stack: contextlib.ExitStack, uses_tls: bool) -> list[Engine]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    options, settings = ["--memory-cache=1GiB"], ["shared_buffers=256MB", "autovacuum=off"]
    if uses_tls:
        certificate, key = directory / "certificate.pem", directory / "key.pem"
        create_certificate("127.0.0.1", certificate, key)
        options += [f"--tls-certificate={certificate}", f"--tls-key={key}"]
        settings += ["ssl=on", f"ssl_cert_file={certificate}", f"ssl_key_file={key}"]
    cluster = stack.enter_context(
        Cluster(directory / "cluster", *options, replicas=0, io_thread_count=1)
    )
    postgres = stack.enter_context(Postgres(*settings))
    own, reference = (
        [
            stack.enter_context(psycopg.connect(dsn, autocommit=True))
            for _ in range(CONNECTION_COUNT)
        ]
        for dsn in (cluster.primary_dsn, postgres.dsn)
    )
    own[0].execute(SETUP)
    reference[0].execute(SETUP)
    reference[0].execute("VACUUM ANALYZE")
    return [
        Engine(own, [cluster.get_process_id("candidate-1")]),
        Engine(reference, [connection.info.backend_pid for connection in reference]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--forms", nargs="+", choices=FORMS, default=list(FORMS))
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        engines = start_engines(stack, options.tls)
        for engine in engines:
            measure_form(engine, "prepared", [])
        print("| Form, in µs | Fenceline | PostgreSQL | × PostgreSQL |\n|---|---|---|---|")
        for form in options.forms:
            expected_rows: list[list[bytes]] = []
            measurements = [
                partial(measure_form, engine, form, expected_rows) for engine in engines
            ]
            print_row(form, measure_alternately(list(measurements), options.repeats), float)


if __name__ == "__main__":
    main()
