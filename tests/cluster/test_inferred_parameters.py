"""The type that the server infers for a parameter gives it PostgreSQL's meaning on every path."""

import struct

import psycopg
import pytest
from support.statements import copy_in, copy_out

BPCHAR_OID = 1042
SCHEMA = """
CREATE TABLE transfers (payer char(8), id int, payee char(8), PRIMARY KEY (payer, id));
INSERT INTO transfers VALUES ('a', 1, 'b'), ('b', 2, 'a'), ('b', 3, 'c');
CREATE DOMAIN short_number AS varchar(3); CREATE DOMAIN short_code AS char(3);
CREATE TYPE status AS ENUM ('draft', 'paid'); CREATE TABLE statuses (value status[])"""


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect() as connection, postgres.connect() as reference:
        connection.execute(SCHEMA)
        reference.execute(SCHEMA)
        yield connection, reference


def execute_prepared(connection, sql, value, types=None):
    """Returns the rows, or the SQLSTATE."""
    connection.pgconn.prepare(b"", sql.encode(), types)
    result = connection.pgconn.exec_prepared(b"", [value.encode()])
    return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or sorted(
        result.get_value(row, 0) for row in range(result.ntuples)
    )


def assert_same_on_each_path(connections, sql, value, types=None):
    connection, reference = connections
    expected = execute_prepared(reference, sql, value, types)
    assert execute_prepared(connection, sql, value, types) == expected
    connection.execute("SET fenceline.enable_lookups = off")
    actual = execute_prepared(connection, sql, value, types)
    connection.execute("RESET fenceline.enable_lookups")
    assert actual == expected


@pytest.mark.parametrize(
    "condition",
    [
        "payer = $1",
        "$1 = payer",
        "payer = $1 OR payee = $1",
        "payer <> $1 AND payee <> $1",
        "payer >= $1 AND payee >= $1",
        "payer BETWEEN $1 AND $1",
        "payer IN ($1, 'z') OR payee IN ($1)",
        "(payer, payee) <> ($1, 'b') AND payee IS DISTINCT FROM $1",
        "CASE payer WHEN $1 THEN true END OR nullif(payee, $1) IS NULL",
        "$1 IN (SELECT payer FROM transfers) AND payee = $1",
    ],
)
def test_parameter_of_char_comparison_ignores_trailing_spaces(connections, condition):
    sql = f"SELECT id FROM transfers WHERE {condition}"
    assert_same_on_each_path(connections, sql, "a       ")
    for connection in connections:
        connection.pgconn.prepare(b"", sql.encode())
        assert connection.pgconn.describe_prepared(b"").param_type(0) == BPCHAR_OID


@pytest.mark.parametrize("types", [None, [25], [1043]], ids=["inferred", "text", "varchar"])
@pytest.mark.parametrize("value", ["abc", "abc  ", "abcd"])
@pytest.mark.parametrize(
    "item",
    [
        "$1::short_number",
        "$1::short_code",
        "$1::short_number || $1::short_number",
        "$1::varchar(3)",
        "$1::varchar::short_number",
        "$1::varchar || $1::short_number",
    ],
)
def test_parameter_of_domain_type_is_not_truncated(connections, item, value, types):
    sql = f"SELECT {item} FROM transfers WHERE payer = 'a' AND id = 1"
    assert_same_on_each_path(connections, sql, value, types)


def test_create_table_as_does_not_truncate_a_domain_parameter(connections):
    for connection in connections:
        sql = "CREATE TABLE copied AS SELECT $1::short_number AS number"
        assert execute_prepared(connection, sql, "abcd") == b"22001"
        assert execute_prepared(connection, sql, "abc") == []
        assert connection.execute("TABLE copied").fetchall() == [("abc",)]


def test_binary_array_may_have_the_element_oid_of_another_database(connections):
    connection, reference = connections
    reference.execute("INSERT INTO statuses VALUES ('{paid,draft}')")
    data = copy_out(reference, "COPY statuses TO STDOUT (FORMAT binary)")
    copy_in(connection, "COPY statuses FROM STDIN (FORMAT binary)", data)
    assert connection.execute("SELECT value::text FROM statuses").fetchall() == [("{paid,draft}",)]


@pytest.mark.parametrize("words", [(0, 0, 25), (-1, 0, 23), (1, 0, 23, -1, 1)])
def test_binary_array_with_another_builtin_type_or_a_negative_count_fails(connections, words):
    value = struct.pack(f"!{len(words)}i", *words)
    result = connections[0].pgconn.exec_params(b"SELECT $1::int[]", [value], None, [1])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"22P03"
