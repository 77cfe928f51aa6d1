"""LIMIT, min, max, count(*) and OR read only the row groups that can affect their result."""

from random import Random

import pytest

COLUMNS = """account bigint, day integer, code text, score integer, label text, ratio float8,
    amount numeric(30, 2), PRIMARY KEY (account, day, code)"""
#: Partition 0 has an inline manifest, and partition 5 is empty. `label` is long in partition 3.
ROWS = """INSERT INTO lines SELECT account, day, 'c' || n,
      CASE WHEN day / 10 <> 2 THEN nullif((account * 7 + n) % 500, 3) - 250 END,
      repeat('l', CASE day / 10 WHEN 3 THEN 300 ELSE 1 END) || nullif(account % 90, 80),
      CASE account WHEN 17 THEN 'NaN' WHEN 18 THEN '-0'
        ELSE (account - 150 + day) / 4.0::float8 END,
      account * 100.25 - day
    FROM generate_series(-3, 296) account, generate_series(0, 49, 3) day, generate_series(1, 12) n
    WHERE day >= 10 OR account % 50 = 0"""
CHANGES = """
    CREATE INDEX ON lines (score); CREATE INDEX ON lines (label); CREATE INDEX ON lines (ratio);
    ALTER TABLE lines ADD COLUMN added integer DEFAULT 5; CREATE INDEX ON lines (added);
    CREATE INDEX ON lines (amount);
    DELETE FROM lines WHERE account IN (-3, 296) AND day > 20;
    UPDATE lines SET added = nullif(account, 41) - 40, score = -900 WHERE account IN (39, 41, 70);
    CREATE TABLE accounts (account bigint PRIMARY KEY, name text);
    INSERT INTO accounts SELECT n, 'a' || n FROM generate_series(20, 280, 13) n;
    CREATE TABLE unkeyed (account bigint, day integer, code text, score integer, label text,
      ratio float8, amount numeric(30, 2), added integer);
    CREATE INDEX ON unkeyed (account); CREATE INDEX ON unkeyed (score);
    INSERT INTO unkeyed SELECT * FROM lines WHERE day < 20"""
KEY = ["account", "day", "code"]
ALL_COLUMNS = [*KEY, "score", "label", "ratio", "amount", "added"]
SOURCES = [
    *["lines"] * 4,
    "unkeyed",
    "lines JOIN accounts USING (account)",
    "lines LEFT JOIN accounts USING (account)",
    "lines FULL JOIN accounts USING (account)",
    "(SELECT * FROM lines WHERE account NOT IN (SELECT account FROM accounts)) l",
    "(SELECT * FROM lines ORDER BY account, day, code LIMIT 9000 OFFSET 50) l",
]


def create_tables(connection, partition_statement):
    connection.execute(f"CREATE TABLE lines ({COLUMNS}) PARTITION BY RANGE (day)")
    for index in range(6):
        bounds = f"FOR VALUES FROM ({index * 10}) TO ({index * 10 + 10})"
        connection.execute(partition_statement.format(index=index, bounds=bounds))
    connection.execute(ROWS)
    connection.execute(CHANGES)


def create_fenceline_tables(connection):
    create_tables(connection, "ALTER TABLE lines ADD PARTITION p{index} {bounds}")


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect() as actual, postgres.connect() as expected:
        create_fenceline_tables(actual)
        create_tables(expected, "CREATE TABLE p{index} PARTITION OF lines {bounds}")
        expected.execute("ANALYZE; SET jit = off")
        yield actual, expected


def draw_condition(random, depth=0):
    if depth < 2 and random.random() < 0.4:
        operands = [draw_condition(random, depth + 1) for _ in range(random.choice([2, 2, 3, 6]))]
        return "(" + random.choice([" OR ", " AND "]).join(operands) + ")"
    account, day = random.randrange(-5, 300), random.randrange(0, 51, 3)
    operator = random.choice(["<", "<=", "=", ">=", ">"])
    return random.choice(
        [
            f"account {operator} {account}",
            f"account = {account}",
            f"account IN ({account}, 100, 255)",
            f"day {operator} {day}",
            f"code {operator} 'c{day // 4}'",
            f"score {operator} {account - 150}",
            f"label {operator} 'l{day}'",
            f"(account, day, code) {operator} ({account}, {day}, 'c5')",
            f"(day, account) {operator} ({day}, {account})",
            f"(account, day) IN (({account}, {day}), (7, 12))",
            f"CASE WHEN account > {account} THEN day < {day} ELSE score > 0 END",
            "score IS NULL",
            "account % 41 = 40",
            "true",
        ]
    )


def draw_query(random):
    """The result depends on no order of ties. The expression keeps it from being a lookup."""
    condition = draw_condition(random) if random.random() < 0.8 else "true"
    rows = f"FROM {random.choice(SOURCES)} WHERE {condition}"
    columns = random.choice([KEY, KEY[1:], random.sample(ALL_COLUMNS, 3)])[: random.randint(1, 3)]
    kind = random.random()
    if kind < 0.1:
        return f"SELECT count(*) + 0 {rows}"
    if kind < 0.3:
        calls = [f"{random.choice(['min', 'max'])}({column})" for column in columns * 2]
        return f"SELECT 1 + 0, {', '.join(calls[: random.randint(1, 4)])} {rows}"
    if random.random() < 0.2:
        columns = [*columns, "-score"]
    directions = random.choice([[""], ["DESC"], ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]])
    order = ", ".join(f"{column} {random.choice(directions)}" for column in columns)
    limit = f"LIMIT {random.choice([1, 5, 30, 700])} OFFSET {random.choice([0, 0, 200])}"
    return f"SELECT 1 + 0, {', '.join(columns)} {rows} ORDER BY {order} {limit}"


def compare_query(connections, sql):
    actual, expected = (repr(c.execute(sql).fetchall()).replace("-0.0", "0.0") for c in connections)
    assert actual == expected, sql


@pytest.mark.parametrize("seed", range(4))
def test_random_queries_equal_postgres(connections, seed):
    random = Random(seed)
    for _ in range(100):
        compare_query(connections, draw_query(random))


def test_each_step_of_a_recursion_has_its_own_limit(connections):
    compare_query(
        connections,
        """WITH RECURSIVE r(n) AS (SELECT 0::bigint UNION ALL
          (SELECT l.account FROM lines l JOIN r ON l.account = r.n + 60 ORDER BY l.account LIMIT 1))
          SELECT * FROM r ORDER BY 1""",
    )


def test_counts_the_changes_of_its_transaction(connections):
    for connection in connections:
        connection.execute("BEGIN; DELETE FROM lines WHERE account = 8")
        connection.execute("INSERT INTO lines (account, day, code) VALUES (999, 55, '')")
    compare_query(connections, "SELECT count(*), count(*) + 1 FROM lines")
    compare_query(connections, "SELECT min(day), max(day), max(account) FROM lines")
    for connection in connections:
        connection.execute("ROLLBACK")


@pytest.mark.emulator
def test_reads_few_row_groups(start_cluster):
    cluster = start_cluster("--warm-cache=false", replicas=0)
    with cluster.connect() as connection:
        create_fenceline_tables(connection)
        connection.execute(
            """INSERT INTO lines (account, day, code)
            SELECT account, day, md5(account || '/' || day)
            FROM generate_series(300, 9000) account, generate_series(12, 42, 2) day"""
        )
    cluster.stop()
    cluster.start()

    def get_downloaded_size():
        return cluster.store.get_statistics()["bytes"]["candidate"]["downloaded"]

    with cluster.connect() as connection:
        sizes = {}
        for sql in [
            "SELECT count(*) FROM lines",
            "SELECT min(account), max(account) FROM lines",
            "SELECT * FROM lines ORDER BY account DESC, day DESC LIMIT 5",
            """SELECT * FROM lines WHERE (account, day, code) > (4000, 30, 'c5')
               ORDER BY account, day, code LIMIT 5""",
            "SELECT sum(score) FROM lines WHERE account = 2000 OR account = 7000",
            "SELECT EXISTS (SELECT 1 FROM lines WHERE account > 5000)",
            "SELECT sum(score) FROM lines",
        ]:
            initial_size = get_downloaded_size()
            connection.execute(sql)
            sizes[sql] = get_downloaded_size() - initial_size
    *selective_sizes, scan_size = sizes.values()
    print(sizes)
    assert max(selective_sizes) * 5 < scan_size
