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


@pytest.mark.emulator
@pytest.mark.parametrize("column", ["id", "account"])
def test_selective_join_reads_few_row_groups(start_cluster, column):
    cluster = start_cluster()

    def get_downloaded_size():
        return cluster.store.get_statistics()["bytes"]["replica"]["downloaded"]

    with cluster.connect() as writer:
        writer.execute(SCHEMA)
        with cluster.connect_after(writer) as replica:
            initial_size = get_downloaded_size()
            replica.execute(f"SELECT max(l.code) FROM lines l JOIN picks USING ({column})")
            join_size = get_downloaded_size() - initial_size
            replica.execute("SELECT max(code) FROM lines")
            assert join_size * 5 < get_downloaded_size() - initial_size


@pytest.mark.emulator
@pytest.mark.parametrize("condition", ["l.id = 5000", "l.invoice = 40"])
def test_join_starts_from_the_rows_that_a_key_selects(start_cluster, condition):
    """`lines` is much larger than `accounts`, but the condition leaves few of its rows."""
    cluster = start_cluster("--warm-cache=false")

    def get_downloaded_size():
        return cluster.store.get_statistics()["bytes"]["replica"]["downloaded"]

    with cluster.connect() as writer:
        writer.execute("""
            CREATE TABLE lines (id int PRIMARY KEY, invoice int, account int);
            CREATE INDEX ON lines (invoice);
            INSERT INTO lines SELECT g, g / 20, g / 20 + 7 FROM generate_series(0, 299999) g;
            CREATE TABLE accounts (account int PRIMARY KEY, name text);
            INSERT INTO accounts SELECT g, md5(g::text) FROM generate_series(0, 29999) g""")
        with cluster.connect_after(writer) as replica:
            initial_size = get_downloaded_size()
            rows = replica.execute(
                f"""SELECT DISTINCT name = md5((invoice + 7)::text)
                FROM lines l JOIN accounts USING (account) WHERE {condition}"""
            ).fetchall()
            assert rows == [(True,)]
            join_size = get_downloaded_size() - initial_size
            replica.execute("SELECT max(name) FROM accounts")
            assert join_size * 5 < get_downloaded_size() - initial_size
