"""INSERT without DuckDB, and the buffer for a transaction's small inserts, against PostgreSQL."""

import itertools
import random
import re

import pytest
from psycopg.pq import DiagnosticField
from support.server import fetch_url
from support.statements import copy_in, copy_out

COLUMN_TYPES = [
    *("smallint", "bigint", "numeric(5,2)", "numeric(30,1)", "real", "float8", "boolean"),
    *("text", "varchar(3)", "bytea", "date", "timestamp", "timestamptz", "uuid"),
]
TEXTS = [
    *("0", "-0", "-0.0", "7", "-7", "1.5", "2.5", ".5", "5.", "999.995", "32768", "1e2", "1_0"),
    *("16777217", "9223372036854775808", "0.1234567890123456789", "true", "FALSE"),
]
STRINGS = ["", "abc  ", "abcd", "\\x41", "2026-03-08", "2026-03-08 02:30+01", "a" * 32]
# Untyped, boolean, bigint, smallint, text, real, double precision, varchar, date, numeric.
PARAMETER_TYPE_OIDS = [0, 16, 20, 21, 25, 700, 701, 1043, 1082, 1700]


@pytest.fixture
def connections(cluster, postgres):
    with cluster.connect() as actual, postgres.connect() as expected:
        for connection in (actual, expected):
            connection.execute("DROP TABLE IF EXISTS t, u; SET TIME ZONE 'America/New_York'")
        yield actual, expected


def run_statement(connection, sql, values=(), types=()):
    result = connection.pgconn.exec_params(sql.encode(), [v.encode() for v in values], types)
    rows = [
        [result.get_value(row, column) for column in range(result.nfields)]
        for row in range(result.ntuples)
    ]
    return result.error_field(DiagnosticField.SQLSTATE), result.command_status, rows


def compare_statement(connections, *statement):
    actual, expected = (run_statement(connection, *statement) for connection in connections)
    assert actual == expected, statement


def count_values_inserts(cluster):
    metrics = fetch_url(cluster.http_urls["candidate-1"] + "/metrics")
    return sum(map(float, re.findall(r"^fenceline_values_inserts_total (\S+)", metrics, re.M)))


def list_values(column_type):
    """Yields an expression, its parameter values and their types."""
    yield from ((text, (), ()) for text in [*TEXTS, "NULL", "DEFAULT", "NULL::date"])
    for text in STRINGS:
        yield from ((f"'{text}'{cast}", (), ()) for cast in ("", f"::{column_type}", "::varchar"))
    for text, oid in itertools.product(["1", "1.5", "32768", "2026-03-08"], PARAMETER_TYPE_OIDS):
        yield "$1", [text], [oid]
        # The cast of an integer to bytea is not supported.
        if column_type != "bytea":
            yield f"$1::{column_type}", [text], [oid]


@pytest.mark.parametrize("column_type", COLUMN_TYPES)
def test_values_are_assigned_as_in_postgresql(cluster, connections, column_type):
    compare_statement(connections, f"CREATE TABLE t (id int, value {column_type})")
    initial_count = count_values_inserts(cluster)
    for index, (expression, values, types) in enumerate(list_values(column_type)):
        sql = f"INSERT INTO t (value, id) VALUES ({expression}, {index})"
        compare_statement(connections, sql, values, types)
    compare_statement(connections, "SELECT * FROM t ORDER BY id")
    assert count_values_inserts(cluster) > initial_count


def test_column_lists_and_defaults(connections):
    for sql in [
        "CREATE TABLE t (a int DEFAULT -1, b text DEFAULT 'x', c int NOT NULL DEFAULT 2 + 3)",
        "INSERT INTO t (c) VALUES (1), (2)",
        "INSERT INTO public.t VALUES (DEFAULT, DEFAULT, 3), (4, NULL, 4)",
        "INSERT INTO t VALUES (5)",
        "INSERT INTO t VALUES (6, 'a', DEFAULT)",
        "INSERT INTO t VALUES (7, 'a', NULL)",
        "INSERT INTO t VALUES (8, 'a', 8), (9, 'a')",
        "INSERT INTO t VALUES (8, 'a', 8, 8)",
        "INSERT INTO t (c, c) VALUES (1, 1)",
        "INSERT INTO t (d) VALUES (1)",
        "INSERT INTO t (c) VALUES (10), (11) LIMIT 1",
        "INSERT INTO t (c) VALUES (12),",
        "INSERT INTO t (c) VALUES (- 13), (-14::text)",
        "SELECT * FROM t ORDER BY a, c",
    ]:
        compare_statement(connections, sql)


def draw_statement(generator):
    table = generator.choice("tu")
    keys = [
        (generator.randrange(3), generator.randrange(200)) for _ in range(generator.randint(1, 3))
    ]
    values = ", ".join(f"({a}, 'k{b}', {generator.choice(['1', '1 + 1'])})" for a, b in keys)
    return generator.choice(
        [f"INSERT INTO {table} VALUES {values}"] * 20
        + [
            f"INSERT INTO {table} VALUES {values} RETURNING *",
            f"INSERT INTO t VALUES {values} ON CONFLICT DO NOTHING",
            "INSERT INTO u SELECT 0, '', count(*) FROM t",
            f"SELECT * FROM {table} ORDER BY a, b, c",
            "SELECT count(*) FROM t WHERE a = 1",
            f"UPDATE {table} SET c = c + 1 WHERE a = 0",
            f"DELETE FROM {table} WHERE a = 2",
            f"TRUNCATE {table}",
            "SAVEPOINT s",
            "ROLLBACK TO s",
        ]
    )


def test_transactions_see_and_check_their_buffered_rows(connections):
    compare_statement(connections, "CREATE TABLE t (a int, b text, c int, PRIMARY KEY (b, a))")
    compare_statement(connections, "CREATE TABLE u (a int, b text, c int)")
    generator = random.Random(1)
    for _ in range(10):
        compare_statement(connections, "BEGIN")
        compare_statement(connections, "SAVEPOINT s")
        for _ in range(60):
            compare_statement(connections, draw_statement(generator))
            if connections[1].info.transaction_status.name == "INERROR":
                compare_statement(connections, "ROLLBACK TO s")
        compare_statement(connections, "COMMIT")
        compare_statement(connections, "SELECT * FROM t UNION ALL SELECT * FROM u ORDER BY 1, 2, 3")


def test_copy_and_large_inserts_follow_buffered_rows(connections):
    connection = connections[0]
    connection.execute("CREATE TABLE t (id int)")
    with connection.transaction():
        connection.execute("INSERT INTO t VALUES (0); INSERT INTO t VALUES (1)")
        copy_in(connection, "COPY t FROM STDIN", "2\n")
        connection.execute(
            "INSERT INTO t VALUES (3); INSERT INTO t SELECT generate_series(4, 4998)"
        )
        connection.execute("INSERT INTO t VALUES (4999)")
        assert list(map(int, copy_out(connection, "COPY t TO STDOUT").split())) == [*range(5000)]


@pytest.mark.emulator
def test_inserts_of_one_transaction_share_their_uploads(cluster, connections):
    connection = connections[0]
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    initial_keys = set(cluster.store.list_keys())
    with connection.transaction():
        connection.cursor().executemany("INSERT INTO t VALUES (%s)", [[n] for n in range(200)])
    assert (
        sum(key.endswith(".parquet") for key in set(cluster.store.list_keys()) - initial_keys) == 1
    )
