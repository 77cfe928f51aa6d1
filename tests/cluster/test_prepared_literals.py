"""A prepared statement keeps its literals, and evaluates the rest in the current time zone."""

import pytest
from support.statements import copy_in

SCHEMA = """
    DROP TABLE IF EXISTS events;
    CREATE TABLE events (id integer PRIMARY KEY, at timestamptz);
    INSERT INTO events
    SELECT n, timestamptz '2025-01-31 00:00+00' + n * interval '1 hour'
    FROM generate_series(1, 48) n
"""
STATEMENTS = [
    "SELECT extract(epoch FROM timestamptz '2025-02-01')",
    "SELECT extract(hour FROM timestamptz '2025-02-01'), date '2025-02-01'::timestamptz",
    "SELECT '2025-02-01'::text::timestamptz, timestamptz '2025-02-01'::date",
    "SELECT count(*) FROM events WHERE at < '2025-02-01'",
    "SELECT count(*) FROM events WHERE at < date '2025-02-01'",
    "SELECT id FROM events WHERE id > 20 AND at < '2025-02-01' ORDER BY id",
    "SELECT id FROM events WHERE id > 20.5 AND at < '2025-02-01' ORDER BY id",
    "SELECT date_trunc('month', at) AS m, count(*) FROM events WHERE id > 0 GROUP BY m ORDER BY m",
    "INSERT INTO events VALUES (100, '2025-02-01')",
    "UPDATE events SET at = '2025-03-01' WHERE at < '2025-02-01'",
]


def run_in_two_zones(connection, statement, uses_protocol, alters_table):
    """Returns the rows of the statement prepared in UTC, and of the same text prepared in Tokyo."""
    connection.execute(SCHEMA)
    connection.execute("SET TimeZone = 'UTC'")
    results = []
    for name in ("early", "late"):
        if uses_protocol:
            connection.pgconn.prepare(name.encode(), statement.encode())
        else:
            connection.execute(f"PREPARE {name} AS {statement}")
        connection.execute("SET TimeZone = 'Asia/Tokyo'")
    if alters_table:
        connection.execute("ALTER TABLE events ADD COLUMN note text")
    for name in ("early", "late"):
        connection.execute("BEGIN")
        cursor = connection.execute(f"EXECUTE {name}")
        results.append(cursor.fetchall() if cursor.description else cursor.rowcount)
        results.append(connection.execute("SELECT * FROM events ORDER BY id").fetchall())
        connection.execute("ROLLBACK")
    return results


@pytest.mark.parametrize("alters_table", [False, True])
@pytest.mark.parametrize("uses_protocol", [False, True])
@pytest.mark.parametrize("statement", STATEMENTS)
def test_time_zone_change_affects_a_prepared_statement_as_in_postgresql(
    cluster, postgres, statement, uses_protocol, alters_table
):
    with cluster.connect() as actual, postgres.connect() as reference:
        actual.prepare_threshold = reference.prepare_threshold = None
        expected = run_in_two_zones(reference, statement, uses_protocol, alters_table)
        assert run_in_two_zones(actual, statement, uses_protocol, alters_table) == expected


def test_default_keeps_a_literal_that_continues_on_the_next_line(cluster):
    literal = "'2026-01-01 10:00:00.1'\n'2'"
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE stamps (id integer, at timestamp DEFAULT {literal})")
        row = connection.execute("INSERT INTO stamps VALUES (1) RETURNING at::text").fetchone()
    assert row == ("2026-01-01 10:00:00.12",)


def test_default_keeps_a_literal_that_is_read_as_two_types(cluster):
    default = "('2020-01-01' BETWEEN date '2000-01-01' AND timestamptz '2020-01-01 02:00+00')"
    with cluster.connect() as client:
        client.execute("SET TimeZone = 'UTC'")
        client.execute(f"CREATE TABLE zoned (id int NOT NULL, due bool DEFAULT {default})")
        client.execute("SET TimeZone = 'America/Chicago'")
        client.execute("INSERT INTO zoned VALUES (1)")
        copy_in(client, "COPY zoned (id) FROM STDIN", "2\n")
        assert client.execute("TABLE zoned ORDER BY id").fetchall() == [(1, True), (2, True)]
