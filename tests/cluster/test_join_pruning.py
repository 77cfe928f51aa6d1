"""The keys of a join's smaller input prune the scan of the larger one."""

import pytest

SCHEMA = """
    CREATE TABLE lines (id bigint PRIMARY KEY, account int, code text, ratio float8);
    INSERT INTO lines SELECT g, nullif(g / 100, 7), 'c' || g / 10, g / 100.0
    FROM generate_series(0, 99999) g;
    CREATE INDEX ON lines (account);
    CREATE TABLE picks (id bigint, account int, code text, ratio float8, small smallint);
    INSERT INTO picks VALUES (5, 3, 'c1', '-0', 5), (50000, 900, 'c9000', 'NaN', 30000),
      (99990, NULL, NULL, 2.5, NULL), (NULL, 3, '', NULL, 6), (-1, 5000, 'z', 0.07, -1)"""
SOURCES = [
    "lines",
    "(SELECT * FROM lines WHERE id % 2 = 0)",
    "(SELECT * FROM lines ORDER BY id DESC LIMIT 60000)",
    "(SELECT * FROM lines ORDER BY code, id OFFSET 20000)",
    "(SELECT DISTINCT ON (id % 40000) * FROM lines ORDER BY id % 40000, id DESC)",
    "(SELECT account AS id, id AS account, code, ratio FROM lines)",
    "(SELECT lag(id) OVER (ORDER BY id) AS id, account, code, ratio FROM lines)",
    "(SELECT a.* FROM lines a RIGHT JOIN picks b ON a.account = b.account)",
    "(SELECT a.* FROM lines a LEFT JOIN picks b ON a.account = b.account)",
    "(SELECT b.* FROM lines a LEFT JOIN picks b ON a.account = b.account)",
    "(SELECT * FROM lines a WHERE NOT EXISTS (SELECT FROM picks b WHERE a.account = b.account))",
    "(SELECT * FROM lines UNION ALL SELECT * FROM lines)",
]
CONDITIONS = [
    *(f"l.{column} = p.{column}" for column in ("id", "account", "code", "ratio")),
    "l.id = p.small",
    "l.account = p.id",
    "l.account IS NOT DISTINCT FROM p.account",
    "l.account = p.account AND l.id > p.id",
    "l.id < p.small",
]
QUERIES = [
    "SELECT count(*), sum(l.id) FROM {source} l JOIN picks p ON {condition}",
    "SELECT count(*), sum(l.id) FROM picks p LEFT JOIN {source} l ON {condition}",
    "SELECT count(*), sum(l.id) FROM {source} l LEFT JOIN picks p ON {condition}",
    "SELECT count(*) FROM {source} l WHERE EXISTS (SELECT 1 FROM picks p WHERE {condition})",
    "SELECT count(*) FROM {source} l WHERE NOT EXISTS (SELECT 1 FROM picks p WHERE {condition})",
]


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect() as actual, postgres.connect() as expected:
        for connection in (actual, expected):
            connection.execute(SCHEMA)
        expected.execute("ANALYZE; SET jit = off")
        yield actual, expected


def compare_query(connections, sql):
    actual, expected = (connection.execute(sql).fetchall() for connection in connections)
    assert actual == expected, sql


@pytest.mark.parametrize(
    ("source", "condition"),
    [(SOURCES[0], condition) for condition in CONDITIONS]
    + [(source, CONDITIONS[0]) for source in SOURCES[1:]],
)
def test_joins_give_the_rows_of_postgresql(connections, source, condition):
    for query in QUERIES:
        compare_query(connections, query.format(source=source, condition=condition))


def test_each_step_of_a_recursion_has_its_own_keys(connections):
    compare_query(
        connections,
        """WITH RECURSIVE r(id) AS (SELECT 1::bigint UNION ALL
          SELECT l.id * 7 FROM lines l JOIN r ON l.id = r.id) SELECT * FROM r ORDER BY 1""",
    )


@pytest.mark.parametrize("condition", ["p.id = 5", "p.small > 5 AND l.id > 300", "p.id < l.id"])
def test_lateral_join_applies_each_condition(connections, condition):
    compare_query(
        connections,
        f"""SELECT p.id, l.id FROM picks p, LATERAL (SELECT id FROM lines
        WHERE account = p.account ORDER BY id LIMIT 3) l WHERE {condition} ORDER BY 1, 2""",
    )


def check_reads_few_rows(start_cluster, schema, join_sql, scan_sql):
    """On a cold replica, `join_sql` must download less than a fifth of what `scan_sql` needs."""
    cluster = start_cluster("--warm-cache=false")

    def get_downloaded_size():
        return cluster.store.get_statistics()["bytes"]["replica"]["downloaded"]

    with cluster.connect() as writer:
        writer.execute(schema)
        with cluster.connect_after(writer) as replica:
            initial_size = get_downloaded_size()
            assert replica.execute(join_sql).fetchall()
            join_size = get_downloaded_size() - initial_size
            replica.execute(scan_sql)
            assert join_size * 5 < get_downloaded_size() - initial_size


@pytest.mark.emulator
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(l.code) FROM lines l JOIN picks USING (id)",
        "SELECT max(l.code) FROM lines l JOIN picks USING (account)",
        """SELECT max(l.code), max(o.id) FROM lines l LEFT JOIN picks o ON o.code = l.code
           JOIN picks p ON p.id = l.id""",
        """SELECT l.code FROM lines a, LATERAL (SELECT code FROM lines
           WHERE account = a.account ORDER BY code LIMIT 1) l WHERE a.id = 5000""",
    ],
)
def test_selective_join_reads_few_row_groups(start_cluster, sql):
    check_reads_few_rows(start_cluster, SCHEMA, sql, "SELECT max(code) FROM lines")


@pytest.mark.emulator
@pytest.mark.parametrize("condition", ["l.id = 5000", "l.invoice = 40"])
def test_join_starts_from_the_rows_that_a_key_selects(start_cluster, condition):
    """`lines` is much larger than `accounts`, but the condition leaves few of its rows."""
    check_reads_few_rows(
        start_cluster,
        """CREATE TABLE lines (id int PRIMARY KEY, invoice int, account int);
        CREATE INDEX ON lines (invoice);
        INSERT INTO lines SELECT g, g / 20, g / 20 + 7 FROM generate_series(0, 299999) g;
        CREATE TABLE accounts (account int PRIMARY KEY, name text);
        INSERT INTO accounts SELECT g, md5(g::text) FROM generate_series(0, 29999) g""",
        f"SELECT name FROM lines l JOIN accounts USING (account) WHERE {condition}",
        "SELECT max(name) FROM accounts",
    )
