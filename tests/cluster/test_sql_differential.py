"""Compares values, types, type modifiers, column names and SQLSTATEs with those of PostgreSQL."""

import random
import re
from pathlib import Path

import pytest
from psycopg.pq import DiagnosticField, ExecStatus
from support.query_structure import generate_schema, generate_structured_query
from support.random_sql import generate_query

SQL_DIRECTORY = Path(__file__).parent / "sql"
RANDOM_QUERY_COUNT = 300
RANDOM_REGEX_COUNT = 1000
LARGE_ROW_COUNT = 10_000
INTERVAL_OID = 1186
TIME_ZONES = ["UTC", "America/New_York"]

PARAMETERIZED_QUERIES = [
    ("SELECT $1, $2 + 1, $3::date + $4::int, $5 || 'x'", ["a", "2", "2026-01-31", "1", None]),
    ("SELECT id FROM lines WHERE amount > $1 AND rate <= $2", ["100.00005", "0.1"]),
    ("SELECT id FROM lines WHERE discount = $1 OR discount = $2", ["0.750", "1.501"]),
    ("SELECT id FROM lines WHERE billed_on BETWEEN $1 AND $2", ["2026-01-01", "2026-01-31"]),
    ("SELECT id FROM lines WHERE paid_at < $1 OR note LIKE $2", ["2026-03-10 01:00", "50\\%%"]),
    ("SELECT id FROM lines WHERE id = ANY ($1) OR note = ANY ($2)", ["{1,NULL,7}", "{fee}"]),
    ("SELECT id FROM lines WHERE discount = ANY ($1) OR id IN ($2, $3)", ["{0.750}", "1", "2"]),
    ("SELECT id FROM accounts WHERE name = $1 OR token = $2", ["bolt1", "0" * 32]),
    ("SELECT id, amount * $1, coalesce(discount, $2) FROM lines", ["1.190", "0"]),
    ("SELECT id FROM lines ORDER BY id LIMIT $1 OFFSET $2", ["3", "4"]),
    ("SELECT string_agg(name, $1 ORDER BY id) FROM accounts", ["; "]),
    ("SELECT date_trunc($1, created_at), sum(amount) FROM lines GROUP BY 1", ["month"]),
    ("SELECT $1 UNION ALL SELECT credit FROM accounts", ["1.5"]),
    ("SELECT * FROM generate_series(1, $1)", ["3"]),
    ("UPDATE accounts SET credit = $1, name = $2 WHERE id = $3", ["1.005", "x", "0"]),
    ("INSERT INTO accounts SELECT $1, $2 WHERE $3", ["99", "x", "false"]),
    ("SELECT $2", ["a", "b"]),
]
REFUSED_QUERIES = [
    "SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN 4 FOLLOWING AND 1 FOLLOWING EXCLUDE TIES) "
    "FROM accounts",
    "SELECT (SELECT min(id) FROM lines GROUP BY GROUPING SETS (a.id, id) HAVING a.id = id) "
    "FROM accounts a",
    "SELECT (WITH w AS (SELECT a.id + random() AS x) SELECT (SELECT x FROM w)) FROM accounts a",
    "SELECT (SELECT gen_random_uuid() WHERE a.parent_id IS NULL) FROM accounts a",
    "SELECT r FROM accounts a, LATERAL (SELECT random() AS r WHERE a.parent_id IS NULL) t",
    "WITH w AS (SELECT * FROM accounts) SELECT count(*) FROM w x LEFT JOIN accounts y "
    "ON x.id <= y.id AND x.parent_id IN (SELECT id FROM w)",
]


def read_statements(topic):
    """Each statement is one line."""
    lines = (SQL_DIRECTORY / f"{topic}.sql").read_text().splitlines()
    return [line for line in lines if line and not line.startswith("--")]


def describe_column(result, column):
    """The fields of an interval, as in INTERVAL '3' DAY, are documented as not described."""
    type_oid = result.ftype(column)
    return result.fname(column), type_oid, -1 if type_oid == INTERVAL_OID else result.fmod(column)


def describe_result(result, sql):
    if result.status == ExecStatus.FATAL_ERROR:
        return {"sqlstate": result.error_field(DiagnosticField.SQLSTATE)}
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    outer_query = sql
    while (stripped := re.sub(r"\([^()]*\)", "", outer_query)) != outer_query:
        outer_query = stripped
    return {
        "tag": result.command_status,
        "columns": [describe_column(result, column) for column in columns],
        "rows": rows if "ORDER BY" in outer_query else sorted(rows, key=repr),
    }


def execute_simple(connection, sql):
    return describe_result(connection.pgconn.exec_(sql.encode()), sql)


def execute_prepared(connection, sql, parameters):
    """Leaves the types of `parameters` to the server."""
    prepared = connection.pgconn.prepare(b"", sql.encode())
    if prepared.status == ExecStatus.FATAL_ERROR:
        return describe_result(prepared, sql)
    description = connection.pgconn.describe_prepared(b"")
    values = [None if value is None else value.encode() for value in parameters]
    return {
        "parameter_types": [description.param_type(index) for index in range(description.nparams)],
        **describe_result(connection.pgconn.exec_prepared(b"", values), sql),
    }


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect() as fenceline, postgres.connect() as reference:
        for statement in read_statements("schema"):
            fenceline.execute(statement)
            reference.execute(statement)
        yield fenceline, reference


def assert_same_results(connections, statements, time_zone="UTC"):
    fenceline, reference = connections
    for sql in [f"SET TimeZone = '{time_zone}'", *statements]:
        assert execute_simple(fenceline, sql) == execute_simple(reference, sql), sql


@pytest.mark.parametrize(
    "topic", ["numerics", "aggregates", "queries", "strings", "row_changes", "merges", "json"]
)
def test_statements_match_postgres(connections, topic):
    assert_same_results(connections, read_statements(topic))


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_datetime_queries_match_postgres(connections, time_zone):
    assert_same_results(connections, read_statements("datetimes"), time_zone)


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_random_queries_match_postgres(connections, time_zone):
    first_seed = TIME_ZONES.index(time_zone) * RANDOM_QUERY_COUNT
    fenceline, reference = connections
    assert_same_results(connections, [], time_zone)
    for seed in range(first_seed, first_seed + RANDOM_QUERY_COUNT):
        sql = generate_query(seed)
        expected_results = [execute_simple(reference, sql)]
        # PostgreSQL's planner also evaluates constants in branches that no row reaches. Such an
        # error is optional. Without it, the result is that of a query that cannot be folded.
        if execute_simple(reference, f"EXPLAIN {sql}").get("sqlstate", b"").startswith(b"22"):
            expected_results.append(execute_simple(reference, generate_query(seed, "SELECT {}")))
        assert execute_simple(fenceline, sql) in expected_results, sql


@pytest.fixture(scope="module")
def structure_connections(connections):
    for connection, is_partitioned in zip(connections, (True, False), strict=True):
        for statement in generate_schema(LARGE_ROW_COUNT, is_partitioned):
            connection.execute(statement)
    connections[1].execute("ANALYZE")
    return connections


@pytest.mark.parametrize(("is_large", "query_count"), [(False, 300), (True, 40)])
def test_random_query_structures_match_postgres_or_are_refused(
    structure_connections, is_large, query_count
):
    fenceline, reference = structure_connections
    refusal_count = 0
    for seed in range(query_count):
        sql = generate_structured_query(seed, is_large)
        result = execute_simple(fenceline, sql)
        if result == {"sqlstate": b"0A000"}:
            refusal_count += 1
        else:
            assert result == execute_simple(reference, sql), sql
    assert refusal_count < query_count / 5


@pytest.mark.parametrize("last_code", ["'ab  '", "'abc'", "1 + 1"])
def test_long_values_lists_match_postgres(connections, last_code):
    texts = ["NULL", "'NULL'", "''", "' {\"a\\,'' '", "'é'", "1.50", "true"]
    rows = [
        f"({index}.5, {texts[index % len(texts)]}, 1.00{index}, '2026-03-08 {index % 24}:30', "
        f"'\\x0{index % 10}', {'DEFAULT' if index < 39 else last_code})"
        for index in range(40)
    ]
    statements = [
        "CREATE TABLE batch (id integer, note text, amount numeric(6,3), at timestamptz, "
        "data bytea, code varchar(2) DEFAULT 'x')",
        f"INSERT INTO batch VALUES {', '.join(rows)}",
        "SELECT * FROM batch",
        "DROP TABLE batch",
        "VALUES "
        + ", ".join(f"({index}.{index}, '{index}', ARRAY[{index}])" for index in range(40)),
    ]
    assert_same_results(connections, statements, "America/New_York")


@pytest.mark.parametrize("sql", REFUSED_QUERIES)
def test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan(connections, cluster, sql):
    fenceline, reference = connections
    assert "sqlstate" not in execute_simple(reference, sql)
    assert execute_simple(fenceline, sql) == {"sqlstate": b"0A000"}
    with cluster.connect() as other:
        assert_same_results(
            (other, reference), ["SELECT region, count(*) FROM accounts GROUP BY 1"]
        )


def test_parameter_types_and_results_match_postgres(connections):
    fenceline, reference = connections
    for sql, parameters in PARAMETERIZED_QUERIES:
        expected = execute_prepared(reference, sql, parameters)
        assert execute_prepared(fenceline, sql, parameters) == expected, sql


def generate_regex(generator, depth=0):
    def generate_atom():
        if depth < 2 and generator.random() < 0.3:
            return generator.choice(["({})", "({})", "(?:{})"]).format(
                generate_regex(generator, depth + 1)
            )
        return generator.choice(["a", "b", "a", "b", ".", "[^a]", "[A-a*]", "é", "k", r"\w", r"\s"])

    quantifiers = ["", "", "", "*", "+", "?", "{2}", "{1,2}", "*?", "+?", "??"]
    atoms = [
        generate_atom() + generator.choice(quantifiers) for _ in range(generator.randint(1, 3))
    ]
    if generator.random() < 0.15:
        atoms += ["|", generate_regex(generator, depth + 1)]
    return generator.choice(["{}"] * 6 + ["^{}", "{}$"]).format("".join(atoms))


def test_random_regular_expressions_match_postgres_or_are_refused(connections):
    fenceline, reference = connections
    generator = random.Random(1)
    refusal_count = 0
    for _ in range(RANDOM_REGEX_COUNT):
        text = "".join(generator.choices("aaaabbbA*éÉ\N{KELVIN SIGN}\v", k=generator.randint(0, 8)))
        arguments = f"'{text}', '{generate_regex(generator)}'"
        flags = generator.choice("cci")
        call = generator.choice(
            [f"match({arguments}, '{flags}')", f"replace({arguments}, '_', 'g{flags}')"]
        )
        for sql in (f"SELECT regexp_like({arguments}, '{flags}')", f"SELECT regexp_{call}"):
            result = execute_simple(fenceline, sql)
            if result == {"sqlstate": b"0A000"} and "regexp_like" not in sql:
                refusal_count += 1
            else:
                assert result == execute_simple(reference, sql), sql
    assert refusal_count < RANDOM_REGEX_COUNT / 4
