"""Compares values, types, type modifiers, column names and SQLSTATEs with those of PostgreSQL."""

import random
import re
import struct
from pathlib import Path

import pytest
from psycopg.pq import DiagnosticField, ExecStatus, TransactionStatus
from support.equal_value_queries import ZEROS_SCHEMA, generate_using_query, generate_zero_query
from support.extreme_values import generate_extreme_query, generate_extremes_schema
from support.grouping_queries import generate_grouping_query
from support.query_structure import (
    generate_schema,
    generate_structured_query,
    generate_structured_write,
)
from support.random_sql import generate_query

SQL_DIRECTORY = Path(__file__).parent / "sql"
TOPICS = sorted(
    {path.stem for path in SQL_DIRECTORY.glob("*.sql")}
    - {"schema", "datetimes", "refused_grouping_sets"}
)
RANDOM_QUERY_COUNT = 300
GROUPING_QUERY_COUNT = 1000
RANDOM_REGEX_COUNT = 1000
# The patterns among those whose match cannot be extracted; see docs/sql-functions.md.
REFUSED_REGEX_COUNT = 176
EXTREME_QUERY_COUNT = 1000
LARGE_ROW_COUNT = 10_000
INTERVAL_OID = 1186
TIME_ZONES = ["UTC", "America/New_York"]

# Seeds of the small statements with a construct that docs/sql-functions.md lists as unsupported.
# Each must fail with 0A000, and no other may.
REFUSED_QUERY_SEEDS = {
    *(8, 71, 72, 92, 145, 280),  # A subquery in the condition of an outer or LATERAL join
    *(66, 130, 158, 181),  # EXCLUDE TIES between two offsets
}
REFUSED_WRITE_SEEDS = {34, 66}
# Seeds of the extreme queries whose result is a documented difference, with Fenceline's SQLSTATE.
EXTREME_QUERY_DIFFERENCES = {
    **dict.fromkeys([48, 102, 112, 148, 359, 615], b"22003"),  # A product exceeds 38 digits
    750: b"22003",  # Only Fenceline evaluates an operand that overflows
    **dict.fromkeys([503, 512]),  # Only PostgreSQL does
    **dict.fromkeys([72, 100, 107, 280, 651], b"0A000"),  # An infinite numeric
}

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
    ("SELECT make_interval(secs => $1::float8, days => $1::int)", ["1.5"]),
    ("SELECT make_interval(1, secs => 2 * $1::int, days => $1::float8::int)", ["1"]),
    ("SELECT $1::int, sum($1 + 1) FROM lines WHERE id > $1 GROUP BY ROLLUP (1)", ["5"]),
    ("SELECT date($1), oid($2)", ["2026-01-31T23:30:00.000-05:00", "7"]),
    ("SELECT id, count(*) OVER (ORDER BY account_id RANGE $1 PRECEDING) FROM lines", ["2"]),
    ("SELECT id, count(*) OVER (ORDER BY discount RANGE $1 PRECEDING) FROM lines", ["0.751"]),
    ("SELECT id, count(*) OVER (ORDER BY discount RANGE $1 PRECEDING) FROM lines", [None]),
    *(
        (sql, ["2025-12-09 14:30Z"])
        for sql in (
            "SELECT $1::date = ANY (SELECT billed_on FROM lines WHERE paid_at <= $1)",
            "SELECT (1, $1::date) IN (SELECT id, billed_on FROM lines WHERE paid_at <= $1)",
            "SELECT (1, $1::date) = (SELECT 1, max(billed_on) FROM lines WHERE paid_at <= $1)",
            "SELECT $1 IN (SELECT billed_on FROM lines WHERE paid_at > $1)",
            "SELECT count(*) OVER (PARTITION BY billed_on >= $1 ORDER BY paid_at > $1) FROM lines",
            "SELECT id FROM lines WHERE billed_on IN ($1, paid_at)",
            "SELECT id, $1 FROM lines WHERE billed_on IN ('2025-12-09 14:30Z', paid_at)",
            "SELECT id, $1 FROM lines WHERE '2025-12-09 14:30Z' IN (billed_on, paid_at)",
            "UPDATE lines SET paid_at = $1::timestamp, (billed_on) = (SELECT $1::date) WHERE false",
        )
    ),
]
REFUSED_QUERIES = [
    "SELECT 1 FROM accounts GROUP BY id, ROLLUP (id::text) HAVING id || 'x' IS NULL",
    "SELECT region x, region y FROM accounts GROUP BY ROLLUP (x, y)",
    "SELECT region x, region y FROM accounts GROUP BY ROLLUP (region, y)",
    "SELECT region x, region y FROM accounts GROUP BY x, ROLLUP ((x, y))",
    "SELECT id + 1, id + 1 FROM accounts GROUP BY ROLLUP (2, id + 1)",
    "SELECT (SELECT count(a)) FROM accounts a",
    "SELECT (SELECT GROUPING(a.region)) FROM accounts a GROUP BY ROLLUP (region)",
    "SELECT INTERVAL '2147483647 months 2147483647 days 9223372036854775807 microseconds'",
    "SELECT sum(id) OVER (ORDER BY id ROWS BETWEEN 4 FOLLOWING AND 1 FOLLOWING EXCLUDE TIES) "
    "FROM accounts",
    "SELECT (WITH w AS (SELECT a.id + random() AS x) SELECT (SELECT x FROM w)) FROM accounts a",
    "SELECT string_agg(DISTINCT region, name::text ORDER BY region, name::text) "
    "FROM accounts WHERE id < 9",
    "SELECT id FROM accounts WHERE (floor(random() * 2), id) IN (SELECT 0, 5)",
    "SELECT id FROM accounts WHERE (floor(random() * 2), 5) = (SELECT 0, 5)",
    "SELECT (SELECT r + a.id FROM (SELECT random() AS r) t) FROM accounts a",
    "SELECT t.* FROM accounts a, LATERAL (SELECT a.id UNION ALL SELECT random()) t",
    "SELECT (SELECT count(DISTINCT id + (SELECT random() + a.id)) FROM lines) FROM accounts a",
    "SELECT (SELECT a) FROM accounts a",
    "WITH RECURSIVE w (n) AS (SELECT 1 UNION SELECT n FROM w) "
    "SELECT (SELECT count(*) FROM w FULL JOIN lines ON n = id WHERE n > a.id) FROM accounts a",
    *(
        f"SELECT t.* FROM accounts a, LATERAL (SELECT {query}) t"
        for query in (
            "count(*) FROM lines GROUP BY ROLLUP (a.id) HAVING a.id IS NULL",
            "count(*) OVER (PARTITION BY a.id) FROM lines GROUP BY ROLLUP (a.id)",
            "DISTINCT a.id FROM lines GROUP BY ROLLUP (a.id)",
            "a.id FROM lines GROUP BY ROLLUP (1) ORDER BY 1 DESC LIMIT 1",
            "(a.id + 1) * 2 FROM lines GROUP BY ROLLUP (a.id + 1)",
            "a.id x, a.id y FROM lines GROUP BY ROLLUP (a.id, quantity % 2)",
        )
    ),
    "SELECT sum(random()) FROM accounts GROUP BY region ORDER BY -sum(random())",
    "WITH RECURSIVE t (n, r) AS (SELECT 0, 0::float8 "
    "UNION ALL SELECT n + 1, (SELECT random()) FROM t WHERE n < 5) TABLE t",
    "WITH RECURSIVE t (n, r) AS (SELECT 0, 0::float8 "
    "UNION ALL (WITH w AS (SELECT random() AS x) SELECT n + 1, x FROM t, w WHERE n < 5)) TABLE t",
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


def execute_on_each_path(connection, sql):
    """Repeats a SELECT outside a transaction on the general path, which a lookup would bypass."""
    results = [execute_simple(connection, sql)]
    if sql.startswith("SELECT") and connection.info.transaction_status == TransactionStatus.IDLE:
        connection.execute("SET fenceline.enable_lookups = off")
        results.append(execute_simple(connection, sql))
        connection.execute("RESET fenceline.enable_lookups")
    return results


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
    # With Memoize, the plan decides whether outer rows share a volatile subquery's result.
    # A startup option survives RESET ALL.
    options = "-c enable_memoize=off"
    with cluster.connect() as fenceline, postgres.connect(options=options) as reference:
        for statement in read_statements("schema"):
            fenceline.execute(statement)
            reference.execute(statement)
        yield fenceline, reference


def assert_same_results(connections, statements, time_zone="UTC"):
    fenceline, reference = connections
    for sql in [f"SET TimeZone = '{time_zone}'", *statements]:
        expected = execute_simple(reference, sql)
        for result in execute_on_each_path(fenceline, sql):
            assert result == expected, sql


@pytest.mark.parametrize("topic", TOPICS)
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
        for result in execute_on_each_path(fenceline, sql):
            assert result in expected_results, sql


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
    for seed in range(query_count):
        sql = generate_structured_query(seed, is_large)
        is_refused = not is_large and seed in REFUSED_QUERY_SEEDS
        expected = {"sqlstate": b"0A000"} if is_refused else execute_simple(reference, sql)
        assert execute_simple(fenceline, sql) == expected, sql


def execute_and_roll_back(connection, statements):
    execute_simple(connection, "BEGIN")
    results = [execute_simple(connection, sql) for sql in statements]
    execute_simple(connection, "ROLLBACK")
    return results


@pytest.mark.parametrize(("is_large", "write_count"), [(False, 150), (True, 15)])
def test_random_writes_match_postgres_or_are_refused(structure_connections, is_large, write_count):
    fenceline, reference = structure_connections
    for seed in range(write_count):
        statements = generate_structured_write(seed, is_large)
        results = execute_and_roll_back(fenceline, statements)
        if not is_large and seed in REFUSED_WRITE_SEEDS:
            assert {"sqlstate": b"0A000"} in results, statements
        else:
            assert results == execute_and_roll_back(reference, statements), statements


def test_comparisons_of_extreme_values_match_postgres(connections):
    assert_same_results(connections, generate_extremes_schema())
    differences = {}
    for seed in range(EXTREME_QUERY_COUNT):
        sql = generate_extreme_query(seed)
        result, expected = (execute_simple(connection, sql) for connection in connections)
        if result != expected:
            assert "sqlstate" in result | expected, sql
            differences[seed] = result.get("sqlstate")
    assert differences == EXTREME_QUERY_DIFFERENCES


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


def test_random_grouping_sets_match_postgres_or_are_refused(connections):
    assert_same_results(connections, [])
    answer_count = 0
    for seed in range(GROUPING_QUERY_COUNT):
        sql = generate_grouping_query(seed)
        result, expected = (execute_simple(connection, sql) for connection in connections)
        if "rows" in expected:
            # 42803 is Q124: another notation does not match a key, so its column is ungrouped.
            assert result in (expected, {"sqlstate": b"0A000"}, {"sqlstate": b"42803"}), sql
            answer_count += result == expected
    assert answer_count > GROUPING_QUERY_COUNT / 2


def test_equal_values_keep_their_sign_and_scale(connections):
    generators = (generate_zero_query, generate_using_query)
    queries = [generate(seed) for generate in generators for seed in range(RANDOM_QUERY_COUNT)]
    assert_same_results(connections, [*ZEROS_SCHEMA, *queries, "DROP TABLE zeros"])


def test_accepts_ungrouped_column_whose_implicit_cast_is_a_key(connections):
    assert_same_results(connections, ["SELECT id + 1.5 FROM accounts GROUP BY id::numeric"])


@pytest.mark.parametrize(
    ("condition", "key"),
    [
        ("id NOT IN (1, 2)", "id IN (1, 2)"),
        ("NOT id IN (1, 2)", "id NOT IN (1, 2)"),
        ("NOT id NOT IN (1, 2)", "id IN (1, 2)"),
        ("(id NOT IN (1, 2)) = false", "id IN (1, 2)"),
        ("NOT id IN (1, 2)", "id IN (1, 2), (id IN (1, 2)) = false"),
        ("id = 1", "id IN (1)"),
        ("id IN (1)", "id = 1, id IN (1)"),
        ("id NOT BETWEEN 2 AND 4", "id BETWEEN 2 AND 4"),
        ("id < 2 OR id > 4", "id NOT BETWEEN 2 AND 4"),
        ("id BETWEEN 2 AND 4", "id >= 2"),
        ("id NOT BETWEEN 2 AND 4", "id < 2"),
        ("id IN (parent_id, 2)", "id = 2"),
        ("id IN (parent_id, 1, 2)", "id IN (1, 2)"),
        ("id IN (parent_id, 1.5)", "id::numeric"),
        ("(id, parent_id) = (3, 1)", "id = 3"),
    ],
)
def test_refuses_condition_that_resembles_a_grouping_set_key(connections, condition, key):
    for sql in generate_condition_uses(condition, key):
        assert execute_simple(connections[0], sql) == {"sqlstate": b"0A000"}, sql


@pytest.mark.parametrize(
    ("condition", "key"),
    [
        ("NOT id IN (1, 2)", "id IN (1, 2)"),
        ("(id < 2 OR id > 4) OR id = 3", "id NOT BETWEEN 2 AND 4"),
        ("id BETWEEN 2 AND 4 AND id BETWEEN 2 AND 4", "id BETWEEN 2 AND 4"),
    ],
)
def test_condition_matches_the_grouping_set_keys_of_postgres(connections, condition, key):
    assert_same_results(connections, generate_condition_uses(condition, key))


def generate_condition_uses(condition, key):
    grouping = f"FROM accounts GROUP BY id, ROLLUP ({key})"
    return [
        f"SELECT {condition} {grouping}",
        f"SELECT {condition}, count(*) OVER () {grouping}",
        f"SELECT id {grouping} HAVING {condition}",
        f"SELECT id {grouping} HAVING count(*) > 1 OR ({condition})",
    ]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM accounts a JOIN lines l USING (id) GROUP BY l.id",
        "SELECT id FROM accounts a JOIN lines l USING (id) GROUP BY a.id",
        "SELECT id FROM accounts a LEFT JOIN lines l USING (id) GROUP BY a.id",
    ],
)
def test_using_column_reads_the_input_of_postgres(connections, sql):
    assert_same_results(connections, [sql])


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(id) + id * 1.5 FROM accounts GROUP BY id::numeric HAVING id > 2.5",
        "SELECT id + 1.5, id FROM accounts GROUP BY id::numeric",
        "SELECT id + 1.5 + (SELECT parent_id) FROM accounts GROUP BY id::numeric",
        "SELECT 1 FROM accounts GROUP BY id::numeric WINDOW w AS (ORDER BY id)",
    ],
)
def test_implicit_cast_key_groups_only_that_cast(connections, sql):
    assert_same_results(connections, [sql])


@pytest.mark.parametrize("condition", ["id NOT IN (1, 5)", "id BETWEEN 1 AND 4"])
@pytest.mark.parametrize("template", ["{} AND id > 2", "(id > 2 AND {}) IS TRUE"])
def test_group_key_contains_a_conjunction_that_is_a_key(connections, condition, template):
    key = template.format(condition)
    statements = [
        f"SELECT {key}, count(*) FROM accounts GROUP BY {grouping.format(condition, key)}"
        for grouping in ("id, ROLLUP ({}, {})", "ROLLUP ({}, {})", "{}, {}")
    ]
    assert_same_results(connections, statements)


def test_key_with_varchar_column_matches_beside_its_text_cast(connections):
    sql = "SELECT concat(name, id) FROM accounts GROUP BY concat(name, id), name::text"
    assert_same_results(connections, [sql])


@pytest.mark.parametrize("items", ["d, t", "d, now()", "t, date '5000000-01-01'"])
def test_in_list_compares_date_beyond_timestamp_range(connections, items):
    rows = "(VALUES (date '5000000-01-01', timestamptz '2020-01-01')) v (d, t)"
    assert_same_results(connections, [f"SELECT t IN ({items}) FROM {rows}"])


@pytest.mark.parametrize("key", ["id BETWEEN 2 AND 4", "id = 1 OR id > 5", "(id, id) < (3, 4)"])
@pytest.mark.parametrize("operator", ["AND", "OR"])
@pytest.mark.parametrize("grouping", ["1", "GROUPING SETS ((1))"])
def test_having_repeats_a_compound_group_key(connections, key, operator, grouping):
    sql = f"SELECT {key} FROM accounts GROUP BY {grouping} HAVING count(*) > 1 {operator} ({key})"
    assert_same_results(connections, [sql])


@pytest.mark.parametrize("sql", REFUSED_QUERIES + read_statements("refused_grouping_sets"))
def test_refuses_queries_that_duckdb_answers_wrongly_or_cannot_plan(connections, cluster, sql):
    fenceline, reference = connections
    assert "sqlstate" not in execute_simple(reference, sql)
    assert execute_simple(fenceline, sql) == {"sqlstate": b"0A000"}
    with cluster.connect() as other:
        assert_same_results(
            (other, reference), ["SELECT region, count(*) FROM accounts GROUP BY 1"]
        )


@pytest.mark.parametrize("literal", ["N'a'", "X'41'", "B'1'", "U&'a'", 'U&"a"'])
@pytest.mark.parametrize("template", ["SELECT 1; SELECT {}", "SELECT {}; SELECT 1", "SELECT {}"])
def test_refuses_prefixed_literal_and_keeps_connection(cluster, template, literal):
    with cluster.connect() as connection:
        assert execute_simple(connection, template.format(literal)) == {"sqlstate": b"0A000"}
        assert execute_simple(connection, "SELECT 1")["rows"] == [[b"1"]]


@pytest.mark.parametrize(
    ("fields", "text"),
    [
        ((2**63 - 1, 2**31 - 1, 2**31 - 1), b"infinity"),
        ((-(2**63), -(2**31), -(2**31)), b"-infinity"),
    ],
)
def test_refuses_binary_infinite_interval(connections, fields, text):
    def select_interval(connection, microseconds, days, months):
        value = struct.pack("!qii", microseconds, days, months)
        result = connection.pgconn.exec_params(b"SELECT $1", [value], [INTERVAL_OID], [1])
        return describe_result(result, "")

    fenceline, reference = connections
    assert select_interval(reference, *fields)["rows"] == [[text]]
    assert select_interval(fenceline, *fields) == {"sqlstate": b"0A000"}
    assert select_interval(fenceline, *fields[:2], 0) == select_interval(reference, *fields[:2], 0)


def test_parameter_types_and_results_match_postgres(connections):
    fenceline, reference = connections
    assert_same_results(connections, [], "UTC")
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
            result, general_result = execute_on_each_path(fenceline, sql)
            assert result == general_result, sql
            if result == {"sqlstate": b"0A000"} and "regexp_like" not in sql:
                refusal_count += 1
            else:
                assert result == execute_simple(reference, sql), sql
    assert refusal_count == REFUSED_REGEX_COUNT
