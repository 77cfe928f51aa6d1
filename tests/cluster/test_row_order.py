"""The consumers of a sorted query, VALUES or a set-returning function read its rows in order.

DuckDB divides more than 122,880 rows among its threads, and joins reorder even a few.
"""

import pytest
from support.cluster import Cluster

ROW_COUNT = 260_000
SCHEMA = f"""
CREATE TABLE readings (id int PRIMARY KEY, rank bigint, meter int, codes bigint[]);
INSERT INTO readings SELECT n, r, n % 1000, ARRAY[2 * r + 1, 2 * r]
FROM (SELECT n, n * 7919 % 400009 r FROM generate_series(1::bigint, {ROW_COUNT}) n) numbers;
CREATE TABLE invoices (id int PRIMARY KEY, month int, amount int);
INSERT INTO invoices SELECT n, n % 12 + 1, n FROM generate_series(1, 3000) n;
CREATE TABLE plans (months int[]); INSERT INTO plans VALUES ('{{3,1,2,12,6,4,5,9,7,8}}')"""
TARGETS = """
CREATE TABLE numbered (id serial PRIMARY KEY, a bigint, b bigint);
CREATE TABLE one_key (a bigint PRIMARY KEY, b bigint);
CREATE TABLE two_keys (a bigint PRIMARY KEY, b bigint, c int UNIQUE);
CREATE SEQUENCE numbers"""

TOTAL = "(SELECT sum(amount) FROM invoices WHERE month = m)"
MONTHS = [3, 1, 2, 12, 6, 4, 5, 9, 7, 8]
MONTH_SOURCES = [
    "generate_series(1, 12) m",
    "generate_series(12, 1, -1) m",
    f"unnest(ARRAY{MONTHS}) m",
    f"unnest(ARRAY{MONTHS}) WITH ORDINALITY t (m)",
    f"(VALUES {', '.join(f'({month})' for month in MONTHS)}) t (m)",
    f"(VALUES {', '.join(f'({month * 7 % 23})' for month in range(20))}) t (m)",
    f"(SELECT unnest(ARRAY{MONTHS})) t (m)",
    f"(SELECT unnest(ARRAY{MONTHS} || (random() * 0)::int)) t (m)",
    "(SELECT unnest(months) FROM plans) t (m)",
    "(SELECT unnest(array_agg(id ORDER BY -id)) FROM invoices WHERE id < 12) t (m)",
    "(SELECT unnest(ARRAY[n + 6, n]) FROM generate_series(6, 1, -1) n) t (m)",
    "(SELECT id FROM invoices ORDER BY id % 5, id LIMIT 700) t (m)",
    "generate_series(2, 0, -1) q, generate_series(q * 4 + 1, q * 4 + 4) m",
]
MONTH_CONSUMERS = [
    f"SELECT m, {TOTAL} FROM {{}}",
    f"SELECT array_agg({TOTAL}) FROM {{}}",
    f"SELECT ARRAY(SELECT {TOTAL} FROM {{}})",
    f"SELECT m, {TOTAL} FROM {{}} LIMIT 3 OFFSET 1",
    f"SELECT * FROM (SELECT m, {TOTAL} FROM {{}}) s LIMIT 3",
    "SELECT m FROM {} WHERE m IN (SELECT month FROM invoices) OR m < 0 LIMIT 4",
    f"SELECT m, {TOTAL}, row_number() OVER (), lag(m) OVER () FROM {{}}",
    f"SELECT m, nextval('numbers') * 10000000 + {TOTAL} FROM {{}}",
    f"INSERT INTO numbered (a, b) SELECT m, {TOTAL} FROM {{}} RETURNING *",
    "INSERT INTO two_keys SELECT m % 3, m FROM {} ON CONFLICT DO NOTHING "
    "RETURNING b, (SELECT sum(amount) FROM invoices WHERE month = b)",
    f"INSERT INTO one_key SELECT m % 3, {TOTAL} FROM {{}} ON CONFLICT DO NOTHING RETURNING *",
    f"INSERT INTO two_keys SELECT m % 3, {TOTAL} FROM {{}} ON CONFLICT DO NOTHING RETURNING *",
]

SORTED = "SELECT meter, rank FROM readings ORDER BY rank DESC"
SHARED = "WHERE (SELECT count(*) FROM w) > 0"
# Each defines the query `source (a, b)`.
LARGE_SOURCES = {
    "sorted": f"source (a, b) AS ({SORTED})",
    "shared": f"w AS ({SORTED}), source (a, b) AS (SELECT * FROM w {SHARED})",
    "volatile": "source (a, b, r) AS (SELECT meter, rank, random() FROM readings ORDER BY rank)",
    "unnest": "source (a, b) AS (SELECT meter, unnest(codes) FROM readings ORDER BY rank)",
    "series": f"""source (a, b, r) AS (
        SELECT n % 1000, n, random() FROM generate_series({ROW_COUNT}, 1, -1) n)""",
    "running total": """source (a, b) AS (
        SELECT meter, sum(rank) OVER (ORDER BY rank) FROM readings)""",
    "union": f"""source (a, b) AS (
        SELECT 1, count(*) FROM plans GROUP BY months UNION ALL ({SORTED}))""",
}
LARGE_CONSUMERS = [
    "SELECT ARRAY(SELECT b FROM source LIMIT 3), (SELECT count(*) FROM source)",
    "SELECT a, b FROM source LIMIT 3 OFFSET 130000",
    "SELECT md5(string_agg(b::text, ',')) FROM source",
    "SELECT sum(n * b) FROM (SELECT nextval('numbers') n, b::numeric FROM source) s",
    "INSERT INTO numbered (a, b) SELECT a, b FROM source;SELECT sum(id::numeric * b) FROM numbered",
    "INSERT INTO one_key SELECT a, b FROM source ON CONFLICT DO NOTHING;SELECT sum(b) FROM one_key",
    "INSERT INTO two_keys SELECT a, b FROM source ON CONFLICT DO NOTHING;"
    "SELECT sum(b) FROM two_keys",
]
large = pytest.mark.uninstrumented(f"sorts {ROW_COUNT} rows many times")


@pytest.fixture(scope="module")
def connections(tmp_path_factory, postgres):
    with (
        Cluster(
            tmp_path_factory.mktemp("cluster"),
            "--compute-threads=4",
            "--query-memory=1GiB",
            replicas=0,
        ) as cluster,
        cluster.connect() as connection,
        postgres.connect(options="-c max_parallel_workers_per_gather=0") as reference,
    ):
        connection.execute(SCHEMA)
        reference.execute(SCHEMA)
        connection.execute("SET fenceline.enable_lookups = off")
        yield connection, reference


def fetch_last_result(connection, sql):
    with connection.transaction(force_rollback=True):
        connection.execute(TARGETS)
        cursor = connection.execute(sql)
        while cursor.nextset():
            pass
        return cursor.fetchall()


def assert_same_order(connections, sql):
    actual, expected = (fetch_last_result(connection, sql) for connection in connections)
    assert actual == expected, sql


@pytest.mark.parametrize("source", MONTH_SOURCES, ids=range(len(MONTH_SOURCES)))
def test_subquery_keeps_the_order_of_its_outer_rows(connections, source):
    for consumer in MONTH_CONSUMERS:
        assert_same_order(connections, consumer.format(source))


@large
@pytest.mark.parametrize("source", LARGE_SOURCES)
def test_large_source_keeps_its_order(connections, source):
    for consumer in LARGE_CONSUMERS:
        assert_same_order(connections, f"WITH {LARGE_SOURCES[source]} {consumer}")


@large
@pytest.mark.parametrize(
    "query",
    [
        "SELECT nextval('numbers'), rank FROM readings ORDER BY rank",
        "SELECT nextval('numbers'), rank FROM readings ORDER BY rank LIMIT 200000 OFFSET 10",
        # PostgreSQL skips a value after each array.
        """SELECT rank() OVER (ORDER BY n), code FROM (
             SELECT nextval('numbers') n, unnest(codes) code FROM readings ORDER BY rank) u""",
        "SELECT DISTINCT ON (meter) nextval('numbers'), rank FROM readings ORDER BY meter, rank",
        f"SELECT nextval('numbers'), rank FROM ({SORTED}) s WHERE meter < 10 OR rank < 200000",
    ],
)
def test_sequence_values_follow_order_by(connections, query):
    assert_same_order(connections, f"SELECT sum(n * r::numeric), count(*) FROM ({query}) s (n, r)")


@large
def test_references_to_a_with_query_agree_on_ties(connections):
    query = """WITH w AS (SELECT id FROM readings ORDER BY meter % 2)
               SELECT ARRAY(SELECT id FROM w LIMIT 3) || ARRAY(SELECT id FROM w LIMIT 3 OFFSET 3),
                      (SELECT (array_agg(id))[1:6] FROM w)"""
    pages, first_ids = connections[0].execute(query).fetchone()
    assert pages == first_ids


@pytest.mark.parametrize(
    "limits", ["LIMIT 2 OFFSET 4", "OFFSET 7", "LIMIT 0 OFFSET 4", "LIMIT NULL OFFSET 7"]
)
@pytest.mark.parametrize("order", ["", "ORDER BY -n", "ORDER BY n * 0"])
def test_offset_calls_nextval_for_skipped_rows(connections, order, limits):
    query = f"SELECT nextval('numbers') FROM generate_series(1, 9) n {order} {limits}"
    assert_same_order(connections, query)
    assert_same_order(connections, f"{query}; SELECT nextval('numbers')")


@pytest.mark.parametrize(
    "union",
    [
        "{0} UNION ALL ({1} UNION ALL {2})",
        "{0} UNION ALL ({1} UNION ALL ({2} UNION ALL {0}))",
        "({0} UNION ALL {1}) UNION ALL ({2} UNION ALL {0})",
        "WITH w AS ({1} UNION ALL {2}) {0} UNION ALL SELECT * FROM w",
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        "(SELECT {}, id FROM invoices ORDER BY -id LIMIT 5)",
        "(SELECT {}, rank() OVER (ORDER BY amount) FROM invoices)",
        "(SELECT {}, amount FROM invoices ORDER BY month, id)",
    ],
)
def test_nested_union_returns_all_inputs(connections, union, query):
    assert_same_order(connections, union.format(*map(query.format, range(3))))


def test_planning_does_not_evaluate_a_volatile_series_bound(connections):
    query = "SELECT max(n) FROM generate_series(1, nextval('numbers')) n"
    assert_same_order(connections, f"EXPLAIN {query}; {query}")


TIE_CONSUMERS = [
    "SELECT DISTINCT ON (k) k, rank FROM {} ORDER BY k",
    "SELECT DISTINCT ON (k) k, rank FROM {} WHERE (SELECT rank >= 0) ORDER BY k",
    "SELECT rank FROM {} ORDER BY k LIMIT 3 OFFSET 100",
    "SELECT md5(string_agg(rank::text, ',' ORDER BY k)) FROM {}",
    "SELECT sum(n * rank::numeric) FROM (SELECT row_number() OVER (ORDER BY k) n, rank FROM {}) t",
    "SELECT sum(n * rank::numeric) FROM (SELECT nextval('numbers') n, rank FROM {} ORDER BY k) t",
    "SELECT sum(n) FROM (SELECT count(*) OVER (ORDER BY k) n FROM {}) t",
]


@pytest.mark.parametrize("row_count", [500, pytest.param(ROW_COUNT, marks=large)])
def test_order_by_keeps_the_ties_of_its_sorted_input(connections, row_count):
    source = f"""(SELECT meter % 3 k, rank FROM readings WHERE id <= {row_count}
                  ORDER BY k, rank DESC) s"""
    for consumer in TIE_CONSUMERS:
        assert_same_order(connections, consumer.format(source))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n, (SELECT nextval('numbers') WHERE n > 0) FROM generate_series(1, 60) n",
        "SELECT id, (SELECT nextval('numbers') WHERE id > 9) "
        "FROM (SELECT id FROM invoices ORDER BY month, -id) t",
        "SELECT nextval('numbered_id_seq'), (SELECT nextval('numbers') + n) "
        "FROM generate_series(60, 1, -1) n",
        "SELECT n, v FROM generate_series(1, 60) n, "
        "LATERAL (SELECT nextval('numbers') + 0 * n) t (v)",
        "SELECT n, k, v FROM generate_series(1, 9) n, "
        "LATERAL (SELECT k, nextval('numbers') FROM generate_series(n, 1, -1) k) t (k, v)",
    ],
)
def test_correlated_subquery_calls_nextval_in_the_order_of_its_outer_rows(connections, query):
    assert_same_order(connections, query)


@large
def test_union_calls_nextval_for_one_input_after_the_other(connections):
    query = "(SELECT {} part, nextval('numbers') n FROM readings ORDER BY rank)"
    union = f"{query.format(1)} UNION ALL {query.format(2)}"
    sql = f"SELECT part, min(n), max(n) FROM ({union}) u GROUP BY part ORDER BY part"
    assert_same_order(connections, sql)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT row_number() OVER () FROM generate_series(1, 1e12::bigint)",
        "SELECT row_number() OVER () FROM (SELECT n FROM generate_series(1, 1e12::int8) n) t",
        "SELECT n FROM generate_series(1, 1e12::bigint + (random() * 0)::int) n",
    ],
)
def test_long_series_streams(connections, query):
    assert connections[0].execute(f"{query} LIMIT 2").fetchall() == [(1,), (2,)]


@pytest.mark.parametrize(
    ("call", "frame"),
    [
        ("first_value(id)", ""),
        ("last_value(id)", "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"),
        ("nth_value(id, 3)", "GROUPS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"),
    ],
)
def test_window_reads_peers_in_the_order_of_its_sorted_input(connections, call, frame):
    query = f"""SELECT DISTINCT k, {call} OVER (PARTITION BY k ORDER BY id % 2 {frame})
        FROM (SELECT id, meter / 20 k FROM readings ORDER BY k, id % 2, rank) sorted ORDER BY k"""
    connection, reference = connections
    assert connection.execute(query).fetchall() == reference.execute(query).fetchall()
