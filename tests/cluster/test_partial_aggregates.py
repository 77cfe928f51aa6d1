"""Reports are aggregated by block, at the owners, and each block's result is cached."""

import contextlib
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.server import fetch_metrics
from support.waiting import wait_until

ROW_COUNT = 260_000
COLUMNS = """account integer, month integer, line integer, product text, amount numeric(12, 2),
             quantity bigint, issued timestamptz, note text, PRIMARY KEY (account, month, line)"""
# Of the 13 MB of the table, each replica holds about two thirds.
MIN_HELD_SIZE = 4 << 20
REPLICAS = ("replica-1", "replica-2", "replica-3")
REPORT = "SELECT product, count(*), sum(amount) FROM lines WHERE quantity > {} GROUP BY 1"
ROW_GROUPS = 'fenceline_partial_row_groups_total{{source="{}"}}'
RESULT_BYTES = "fenceline_partial_result_bytes_total"
CHUNK_BYTES = 'fenceline_scan_bytes_total{source="peer"}'
STORE_BYTES = 'fenceline_scan_bytes_total{source="store"}'
EVALUATIONS = "fenceline_partial_evaluations_total"

SPLIT_STATEMENTS = [
    "SELECT count(*) FROM lines WHERE quantity % 2 = 0",
    "SELECT count(*), count(product), sum(amount), max(note) FROM lines WHERE quantity < 0",
    "SELECT product, count(*) FROM lines WHERE quantity < 0 GROUP BY 1",
    "SELECT product, avg(amount), avg(line), sum(quantity), min(note) FROM lines GROUP BY 1",
    "SELECT month, sum(amount * amount), sum(amount / 7), max(amount / 3) FROM lines GROUP BY 1",
    "SELECT product, line, count(*), grouping(line) FROM lines GROUP BY ROLLUP (1, 2)",
    """SELECT line, sum(100 / quantity) FILTER (WHERE quantity <> 0),
       count(*) FILTER (WHERE product IS NULL), bool_and(amount > 1) FROM lines GROUP BY 1""",
    "SELECT sum(7 / quantity) FROM lines WHERE quantity > 0 AND 1000 / quantity > 2",
    f"SELECT count(*) FROM lines WHERE quantity NOT IN ({', '.join(map(str, range(0, 99, 3)))})",
    """SELECT date_trunc('day', issued), min(issued), sum(line * INTERVAL '1 day')
       FROM lines GROUP BY 1""",
    "SELECT count(*), sum(line::float8) FROM lines WHERE account BETWEEN 77 AND 20000",
    "SELECT count(*), sum(amount) FROM lines WHERE account BETWEEN 77 AND 2000",
    "SELECT count(*) FROM lines WHERE to_char(issued, 'MM-DD') LIKE ANY (ARRAY['%-01'])",
    # Each row is a group, so the owners decline.
    "SELECT count(*), sum(s) FROM (SELECT sum(amount) s FROM lines GROUP BY account, line) t",
    "SELECT sum(1 / (quantity - 500)) FROM lines",
]
# Their results depend on more than the blocks, or cannot be merged.
UNSPLIT_STATEMENTS = [
    "SELECT count(*) FROM lines WHERE random() < 2 + line",
    "SELECT count(*) FROM lines WHERE age(issued) > INTERVAL '1 day'",
    "SELECT count(current_setting('app.' || product, true)) FROM lines",
    "SELECT count(*) FROM lines WHERE now() > ANY (ARRAY[issued])",
    "SELECT count(*) FROM lines WHERE current_user LIKE ANY (ARRAY[product])",
    "SELECT count(DISTINCT quantity) FROM lines",
]


def insert_month(connection, table, month, seed=0):
    """Each month takes two blocks."""
    connection.execute(f"""
        INSERT INTO {table} (account, month, line, product, amount, quantity, issued, note)
        SELECT g / 5, {month}, g % 5, nullif('p' || (g + {seed}) % 7, 'p0'),
               (g::bigint * 7919 % 100000) / 100.0, (g + {seed} + {month}) % 1000,
               timestamptz '2026-01-01 00:00+00' + g * INTERVAL '3 s',
               md5(g::text) || md5(g || 'x') || md5(g || 'y')
        FROM generate_series(1, {ROW_COUNT // 2}) g""")


def fetch_sorted(connection, sql, parameters=None):
    try:
        return sorted(map(repr, connection.execute(sql, parameters)))
    except psycopg.DataError as error:
        return error.sqlstate


def get_metric(cluster, name, server):
    return fetch_metrics(cluster.http_urls[server]).get(name, 0)


class Pool:
    """Three replicas that hold two copies of `lines`, and the same table in PostgreSQL."""

    def __init__(self, cluster, writer, reference):
        self.cluster, self.writer, self.reference = cluster, writer, reference
        writer.execute(f"CREATE TABLE lines ({COLUMNS}) PARTITION BY RANGE (month)")
        reference.execute(f"CREATE TEMPORARY TABLE lines ({COLUMNS})")
        for month in range(2):
            bounds = f"FOR VALUES FROM ({month}) TO ({month + 1})"
            writer.execute(f"ALTER TABLE lines ADD PARTITION m{month} {bounds}")
            for connection in (writer, reference):
                insert_month(connection, "lines", month)
        self.bound = 0
        # A replica that knows no peers yet would keep the decoded columns, and never ask an owner.
        wait_until(self.has_loaded_plan)
        self.name = wait_until(self.find_asking_replica)

    def has_loaded_plan(self):
        samples = [fetch_metrics(self.cluster.http_urls[name]) for name in REPLICAS]
        held_sizes = [sample.get("fenceline_fill_held_bytes", 0) for sample in samples]
        expected_sizes = [sample.get("fenceline_fill_expected_bytes") for sample in samples]
        return held_sizes == expected_sizes and min(held_sizes) > MIN_HELD_SIZE

    def connect_reader(self, name):
        """A range of keys would otherwise run as a key-driven plan."""
        reader = self.cluster.connect_after(self.writer, name)
        reader.execute("SET fenceline.enable_lookups = off")
        return reader

    def make_report(self):
        """Returns a report that no server has seen."""
        self.bound += 1
        return REPORT.format(self.bound)

    def find_asking_replica(self):
        """Returns a replica whose report other replicas aggregate, without reading the store."""
        for name in REPLICAS:
            costs = self.check_statement(self.make_report(), name)
            if costs["owners"] > 0 and costs[STORE_BYTES] == 0:
                return name
        return None

    def check_statement(self, sql, name=None, time_zone="UTC", parameters=None):
        """Compares the result with PostgreSQL's, and returns the increase of some metrics."""
        name = name or self.name
        metrics = {source: ROW_GROUPS.format(source) for source in ("memory", "owners", "local")}
        metrics |= {metric: metric for metric in (RESULT_BYTES, CHUNK_BYTES, STORE_BYTES)}
        with self.connect_reader(name) as reader:
            before = fetch_metrics(self.cluster.http_urls[name])
            results = []
            for connection in (reader, self.reference):
                connection.execute(f"SET TimeZone = '{time_zone}'")
                results.append(fetch_sorted(connection, sql, parameters))
            assert results[0] == results[1], sql
        after = fetch_metrics(self.cluster.http_urls[name])
        return {key: after.get(m, 0) - before.get(m, 0) for key, m in metrics.items()}

    def execute_in_both(self, sql):
        self.writer.execute(sql)
        self.reference.execute(sql)

    def is_split(self, sql):
        with self.connect_reader(self.name) as reader:
            return "PARTIAL_SCAN" in str(reader.execute(f"EXPLAIN {sql}").fetchall())


@contextlib.contextmanager
def start_pool(directory, postgres, *extra_options):
    # Nothing is evicted from this much memory. The last option makes the owners aggregate anyway.
    options = ["--memory-cache=256MiB", "--disk-cache=32MiB", "--slice-reads=always"]
    with (
        Cluster(directory, *options, *extra_options, replicas=3, zones=3) as cluster,
        cluster.connect() as writer,
        postgres.connect() as reference,
    ):
        yield Pool(cluster, writer, reference)


@pytest.fixture(scope="module")
def pool(tmp_path_factory, postgres):
    with start_pool(tmp_path_factory.mktemp("cluster"), postgres) as running:
        yield running


def test_reports_equal_postgres_on_each_replica_and_when_repeated(pool):
    for sql in SPLIT_STATEMENTS:
        assert pool.is_split(sql), sql
        for name in (pool.name, *REPLICAS):
            pool.check_statement(sql, name)
    for sql in UNSPLIT_STATEMENTS:
        assert not pool.is_split(sql), sql
        pool.check_statement(sql)


def test_only_results_cross_the_network_and_a_repetition_reads_nothing(pool):
    def run_at_owners():
        costs = pool.check_statement(sql := pool.make_report())
        return costs["owners"] > 0 and costs[CHUNK_BYTES] + costs[STORE_BYTES] == 0 and (sql, costs)

    sql, costs = wait_until(run_at_owners)
    row_group_count = costs["owners"] + costs["local"]
    assert row_group_count > 100
    assert 0 < costs[RESULT_BYTES] < 20_000
    assert pool.check_statement(sql) == dict.fromkeys(costs, 0) | {"memory": row_group_count}


def test_repeated_report_takes_one_result_for_each_partition(pool):
    metric = "fenceline_partial_cached_results_total"
    pool.check_statement(sql := pool.make_report())
    earlier_count = get_metric(pool.cluster, metric, pool.name)
    pool.check_statement(sql)
    assert get_metric(pool.cluster, metric, pool.name) - earlier_count == 2


def test_cached_results_depend_on_time_zone_and_parameters(pool):
    sql = "SELECT issued::date, count(*) FROM lines WHERE quantity > %s GROUP BY 1"
    variants = [(zone, [bound]) for zone in ("UTC", "Asia/Kolkata", "-7") for bound in (5, 900)]
    for is_repeated in (False, True):
        for time_zone, parameters in variants:
            costs = pool.check_statement(sql, time_zone=time_zone, parameters=parameters)
            assert (costs["memory"] > 0) == is_repeated


def test_cached_results_need_the_privilege(pool):
    sql = pool.make_report()
    pool.writer.execute("CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON lines TO analyst")
    pool.check_statement(sql)
    with pool.cluster.connect(pool.name, user="analyst", password="secret") as analyst:
        hit_count = get_metric(pool.cluster, ROW_GROUPS.format("memory"), pool.name)
        analyst.execute(sql, prepare=True)
        assert get_metric(pool.cluster, ROW_GROUPS.format("memory"), pool.name) > hit_count
        pool.writer.execute("REVOKE SELECT ON lines FROM analyst")
        pool.cluster.connect_after(pool.writer, pool.name).close()
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            analyst.execute(sql, prepare=True)


def test_timeout_ends_a_slow_report_and_frees_the_owners(pool):
    sql = "SELECT count(*) FROM lines WHERE repeat(note, 20000) LIKE '%a%z'"
    assert pool.is_split(sql)
    with pool.cluster.connect(pool.name) as reader:
        reader.execute("SET statement_timeout = '300ms'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            reader.execute(sql)
    wait_until(lambda: pool.check_statement(pool.make_report())["owners"] > 0)


def test_changes_rescan_only_new_blocks_and_never_reuse_another_column(pool):
    sql = pool.make_report()
    costs = pool.check_statement(sql)
    row_group_count = costs["owners"] + costs["local"]
    pool.execute_in_both("UPDATE lines SET amount = 1e6 WHERE (account, month, line) = (9, 0, 4)")
    # Its month has two blocks.
    assert row_group_count / 2 < pool.check_statement(sql)["memory"] < row_group_count

    pool.writer.execute("CREATE TABLE incoming (LIKE lines INCLUDING ALL)")
    insert_month(pool.writer, "incoming", 1, seed=1)
    pool.writer.execute("ALTER TABLE lines EXCHANGE PARTITION m1 WITH TABLE incoming")
    pool.reference.execute("DELETE FROM lines WHERE month = 1")
    insert_month(pool.reference, "lines", 1, seed=1)
    assert 0 < pool.check_statement(sql)["memory"] < row_group_count

    # These plans are equal, and so are their blocks.
    for column in ("account", "line"):
        pool.check_statement(f"SELECT max({column}::text) FROM lines")
    for default in ("7", "8", "NULL"):
        pool.execute_in_both(f"ALTER TABLE lines ADD COLUMN rate integer DEFAULT {default}")
        pool.check_statement("SELECT sum(rate * quantity) FROM lines")
        pool.execute_in_both("ALTER TABLE lines DROP COLUMN rate")
    with pool.writer.transaction(force_rollback=True):
        total = pool.writer.execute("SELECT sum(quantity) FROM lines").fetchone()[0]
        pool.writer.execute("UPDATE lines SET quantity = quantity + 1 WHERE account = 9")
        assert pool.writer.execute("SELECT sum(quantity) FROM lines").fetchone()[0] == total + 10


@pytest.fixture
def own_pool(tmp_path, postgres):
    with start_pool(tmp_path / "cluster", postgres) as running:
        yield running


def test_cached_results_and_lookups_follow_corrections_of_sliced_blocks(own_pool):
    """Its deletions would leave the shared table too small for later reports to be split."""
    pool = own_pool
    generator = random.Random(1)
    report = pool.make_report()
    for _ in range(24):
        account = generator.randrange(ROW_COUNT // 20)
        rows = f"month = 0 AND account BETWEEN {account} AND {account + generator.choice([0, 450])}"
        command = generator.choice(["UPDATE lines SET amount = amount + 1", "DELETE FROM lines"])
        pool.execute_in_both(f"{command} WHERE {rows}")
        name = generator.choice(REPLICAS)
        pool.check_statement(report, name)
        lookup = f"SELECT month, line, amount FROM lines WHERE account IN ({account}, 9000)"
        with pool.cluster.connect_after(pool.writer, name) as reader:
            assert fetch_sorted(reader, lookup) == fetch_sorted(pool.reference, lookup)
    # The pool holds every slice again.
    wait_until(lambda: pool.check_statement(pool.make_report())[STORE_BYTES] == 0)


def test_counts_each_block_once_while_owners_freeze_and_die(tmp_path, postgres):
    with start_pool(tmp_path / "cluster", postgres) as pool:
        cluster = pool.cluster
        others = sorted(set(REPLICAS) - {pool.name})

        def find_owner():
            before = {name: get_metric(cluster, EVALUATIONS, name) for name in others}
            pool.check_statement(pool.make_report())
            return [
                name for name in others if get_metric(cluster, EVALUATIONS, name) > before[name]
            ]

        owner = wait_until(find_owner)[0]
        cluster.send_signal(owner, signal.SIGSTOP)
        pool.check_statement(pool.make_report())
        cluster.send_signal(owner, signal.SIGCONT)
        with ThreadPoolExecutor() as executor:
            reports = executor.submit(
                lambda: [pool.check_statement(pool.make_report()) for _ in range(5)]
            )
            for name in others:
                cluster.send_signal(name)
            reports.result()
        costs = pool.check_statement(pool.make_report())
        assert costs["owners"] == 0
        assert costs["local"] > 100


@pytest.mark.emulator
@pytest.mark.uninstrumented("it fills the budget several times")
def test_owner_releases_its_reservation_after_a_refused_growth_of_the_result(tmp_path, postgres):
    with start_pool(tmp_path / "cluster", postgres, "--query-memory=64MiB") as pool:
        # For some of these sizes the aggregate states fit in the budget, but not their encoding.
        for value_size in (10_000, 14_000, 20_000, 28_000, 40_000):
            with (
                pool.connect_reader(pool.name) as reader,
                contextlib.suppress(psycopg.errors.OutOfMemory),
            ):
                reader.execute(
                    f"""SELECT count(m) FROM (
                        SELECT max(CASE WHEN line = 0 THEN rpad(product, {value_size}) END) AS m
                        FROM lines WHERE account % 13000 < 1000 GROUP BY account) t"""
                )
        metric = "fenceline_query_memory_bytes"
        wait_until(lambda: all(get_metric(pool.cluster, metric, n) < 1 << 20 for n in REPLICAS))
        for name in REPLICAS:
            pool.check_statement(pool.make_report(), name)
