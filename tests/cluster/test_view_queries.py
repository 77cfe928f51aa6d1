"""Seeded random queries that views store, and that read views."""

import random

import psycopg
from support.query_structure import SMALL_ROW_COUNTS, generate_schema, generate_structured_query

STORED_QUERY_COUNT = 40
JOIN_COUNT = 150
# Each has the columns k, a and b.
VIEWS = [
    "SELECT k, a, b FROM items WHERE a > 1",
    "SELECT k, coalesce(b, 0) AS a, 2 AS b FROM items",
    "SELECT x.k, y.a, y.b FROM items x LEFT JOIN v0 y ON y.k = x.b WHERE x.a IS DISTINCT FROM 3",
    "SELECT x.k, x.a, y.b FROM v0 x, v2 y WHERE y.k = x.a",
    "SELECT k, b AS a, a AS b FROM (TABLE items) x WHERE EXISTS (SELECT FROM v0 WHERE k = x.b)",
    "SELECT k, a, b FROM v2 WHERE a IS NULL",
]


def fetch_outcome(connection, sql):
    try:
        return sorted(connection.execute(sql).fetchall(), key=repr)
    except psycopg.Error as error:
        return error.sqlstate


def test_stored_queries_survive_swapped_names(cluster):
    with cluster.connect() as connection:
        for sql in generate_schema(1, is_partitioned=False):
            connection.execute(sql)
        queries = [generate_structured_query(seed, False) for seed in range(STORED_QUERY_COUNT)]
        expected = [fetch_outcome(connection, query) for query in queries]
        for index, query in enumerate(queries):
            connection.execute(f"CREATE VIEW stored_{index} AS {query}")
        for table in SMALL_ROW_COUNTS:
            for action in ("RENAME a TO former", "RENAME k TO a", "ADD k int DEFAULT 9"):
                connection.execute(f"ALTER TABLE {table} {action}")
            connection.execute(f"ALTER TABLE {table} RENAME TO {table}_renamed")
        for index, query in enumerate(queries):
            assert fetch_outcome(connection, f"TABLE stored_{index}") == expected[index], query


def generate_join(generator):
    def choose_view():
        return f"v{generator.randrange(len(VIEWS))}"

    def choose_column(aliases):
        return f"{generator.choice(aliases)}.{generator.choice('kab')}"

    source = f"{choose_view()} x"
    for alias, earlier in (("y", "x"), ("z", "xy")):
        item, condition = f"{choose_view()} {alias}", f"{alias}.k = {choose_column(earlier)}"
        lateral = f"LATERAL (SELECT * FROM {item} WHERE {condition}) {alias}"
        source = generator.choice(
            [
                f"({source} JOIN {item} ON {condition})",
                f"({source} LEFT JOIN {item} ON {condition})",
                f"({item} RIGHT JOIN {source} ON {condition})",
                f"({source} LEFT JOIN {lateral} ON true)",
            ]
        )
    first, second = choose_column("xyz"), choose_column("xyz")
    outputs, clause = generator.choice(
        [
            ("*", ""),
            ("*", f"AND ({first} IS NULL OR {second} > 1)"),
            (f"{first}, sum({second}), count(*)", "GROUP BY 1"),
            (f"(SELECT a FROM {choose_view()} WHERE k = {first})", ""),
            (f"{first} AS first, {second} AS second", "ORDER BY 1 DESC, 2 LIMIT 3"),
        ]
    )
    return f"SELECT {outputs} FROM {source} WHERE x.k IN (1, 2, 3, 5, 8) {clause}"


def test_joins_of_views_match_postgres(cluster, postgres):
    with cluster.connect() as connection, postgres.connect() as reference:
        for server in (connection, reference):
            server.execute(
                """CREATE TABLE items (k int PRIMARY KEY, a int, b int); INSERT INTO items
                SELECT n, nullif(n % 5, 0), nullif(n * 3 % 7, 2) FROM generate_series(1, 9) n"""
            )
            for index, query in enumerate(VIEWS):
                server.execute(f"CREATE VIEW v{index} AS {query}")
        lookup_count = 0
        for sql in (generate_join(random.Random(seed)) for seed in range(JOIN_COUNT)):
            if ("General path",) not in connection.execute(f"EXPLAIN {sql}").fetchall():
                lookup_count += 1
            assert fetch_outcome(connection, sql) == fetch_outcome(reference, sql), sql
        assert lookup_count > JOIN_COUNT / 2
