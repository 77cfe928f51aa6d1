"""The lookup path returns what the general engine and PostgreSQL return."""

import contextlib
import itertools
import os
from random import Random

import pytest
from psycopg import pq
from support.cluster import Cluster
from support.lookup_comparison import count_peer_slices, is_on_lookup_path, run_lookup
from support.lookup_generator import DAYS, Lookup, LookupGenerator
from support.waiting import wait_until

SEED = int(os.environ.get("FENCELINE_TEST_SEED", "1"))
LOOKUPS_PER_STEP = 30
MONTHS = range(1, 7)
REPLICAS = ("replica-1", "replica-2")


@pytest.fixture(scope="module")
def small_cache_cluster(tmp_path_factory):
    """Its memory caches hold slices, but hardly any decoded row group."""
    options = ("--memory-cache=256KiB", "--disk-cache=0")
    with Cluster(tmp_path_factory.mktemp("small"), *options, replicas=2) as running:
        with running.connect() as writer:
            writer.execute("CREATE TABLE numbers (id integer PRIMARY KEY)")
            numbers = itertools.count()

            def has_joined_pool():
                """Reads a new row group, which no replica can have cached."""
                writer.execute("INSERT INTO numbers VALUES (%s)", [next(numbers)])
                for name in REPLICAS:
                    with running.connect_after(writer, name) as replica:
                        replica.execute("SELECT id FROM numbers WHERE id = 0")
                return count_peer_slices(running) > 0

            wait_until(has_joined_pool)
        yield running


@pytest.fixture(params=["row_groups", "slices"])
def connections(request, postgres):
    """Yields connections for writing, for lookups, and to PostgreSQL.

    The lookups read whole row groups on the primary, or slices on each of two replicas. One of
    those owns the table, and the other sends it fragments.
    """
    reads_slices = request.param == "slices"
    cluster = request.getfixturevalue("small_cache_cluster" if reads_slices else "cluster")
    slice_count = count_peer_slices(cluster)
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.connect())
        reference = stack.enter_context(postgres.connect())
        names = REPLICAS if reads_slices else [None]
        readers = [stack.enter_context(cluster.connect(name)) for name in names]
        reference.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        yield writer, readers, reference
    assert (count_peer_slices(cluster) > slice_count) == reads_slices


def get_days(month):
    return [day for day in DAYS if day.startswith(f"2025-{month:02}")]


class TablePair:
    """One table in Fenceline, and an unpartitioned table with the same rows in PostgreSQL."""

    def __init__(self, actual, readers, reference, generator, name, method):
        self.actual = actual
        self.readers = readers
        self.reference = reference
        self.generator = generator
        self.name = name
        self.method = method
        self.lookup_path_count = 0
        self.lookups = []
        create = f"CREATE TABLE {name} ({generator.format_columns()})"
        reference.execute(create)
        actual.execute(create + (f" PARTITION BY {method} (day)" if method else ""))
        for month in MONTHS if method else ():
            self.add_partition(month)
        self.execute_on_both(f"CREATE INDEX ON {name} (invoice)")

    def execute_on_both(self, sql):
        self.actual.execute(sql)
        self.reference.execute(sql)

    def add_partition(self, month):
        bounds = f"FROM ('2025-{month:02}-01') TO ('2025-{month + 1:02}-01')"
        if self.method == "LIST":
            bounds = f"IN {tuple(get_days(month))}"
        self.actual.execute(f"ALTER TABLE {self.name} ADD PARTITION p{month} FOR VALUES {bounds}")

    def copy_rows(self, rows, actual_table=None):
        for connection, table in ((self.actual, actual_table), (self.reference, None)):
            sql = f"COPY {table or self.name} ({', '.join(rows[0])}) FROM STDIN"
            with connection.cursor().copy(sql) as copy:
                for row in rows:
                    copy.write_row(list(row.values()))

    def delete_reference_month(self, month):
        self.reference.execute(f"DELETE FROM {self.name} WHERE day IN {tuple(get_days(month))}")

    def exchange_partition(self, month):
        self.delete_reference_month(month)
        self.actual.execute(f"CREATE TABLE staging (LIKE {self.name} INCLUDING ALL)")
        self.copy_rows(self.generator.generate_rows(1500, get_days(month)), "staging")
        self.actual.execute(
            f"ALTER TABLE {self.name} EXCHANGE PARTITION p{month} WITH TABLE staging"
        )
        self.actual.execute("DROP TABLE staging")

    def drop_partition(self, month):
        self.delete_reference_month(month)
        self.actual.execute(f"ALTER TABLE {self.name} DROP PARTITION p{month}")

    def check_lookups(self):
        """Repeats a few earlier lookups too, whose plans the session has cached."""
        (lsn,) = self.actual.execute("SELECT fenceline_commit_lsn()").fetchone()
        wait_until(
            lambda: all(
                reader.execute("SELECT fenceline_replay_lsn()").fetchone()[0] >= lsn
                for reader in self.readers
            )
        )
        random = self.generator.random
        repeated = random.sample(self.lookups, min(len(self.lookups), 8))
        new = [self.generator.generate_lookup() for _ in range(LOOKUPS_PER_STEP)]
        self.lookups += new
        for lookup in repeated + new:
            sql = lookup.format_sql(self.name)
            result_format = random.choice(list(pq.Format))
            expected = run_lookup(self.reference, sql, lookup, result_format)
            for reader, setting in itertools.product(self.readers, ("off", "on")):
                reader.execute(f"SET fenceline.enable_lookups = {setting}")
                actual = run_lookup(reader, sql, lookup, result_format)
                context = (
                    f"seed={SEED} {setting}: {sql}, {lookup.parameters} {lookup.parameter_oids}"
                )
                assert actual[0] == expected[0], f"{context}: {actual[1][:200]}"
                assert isinstance(expected[0], bytes) or actual[1] == expected[1], context
        self.lookup_path_count += sum(
            is_on_lookup_path(self.readers[0], lookup.format_sql(self.name), lookup)
            for lookup in new
        )


@pytest.mark.parametrize(
    ("account_type", "method"),
    [
        ("bigint", "RANGE"),
        ("text", "LIST"),
        ("uuid", None),
        ("numeric(38,6)", "RANGE"),
        ("bytea", None),
        ("float8", "RANGE"),
    ],
)
def test_random_lookups_match_while_the_table_changes(connections, account_type, method):
    generator = LookupGenerator(Random(f"{SEED} {account_type}"), account_type)
    name = f"lines_{account_type[:4]}"
    actual, readers, reference = connections
    tables = TablePair(actual, readers, reference, generator, name, method)
    tables.copy_rows(generator.generate_rows(9000))
    tables.execute_on_both(f"CREATE INDEX ON {name} ({generator.indexed_columns[1]})")
    tables.check_lookups()

    dropped = next(name for name in ("c3", "c4") if name not in generator.indexed_columns)
    tables.execute_on_both(f"ALTER TABLE {name} DROP COLUMN {dropped}")
    tables.execute_on_both(f"ALTER TABLE {name} ADD COLUMN added integer DEFAULT 7")
    del generator.columns[dropped]
    generator.columns["added"] = "integer"
    tables.copy_rows(generator.generate_rows(300, get_days(2)))
    tables.check_lookups()

    if method:
        tables.exchange_partition(3)
        tables.drop_partition(5)
    tables.execute_on_both(f"CREATE INDEX ON {name} (added)")
    generator.indexed_columns.append("added")
    tables.check_lookups()

    with actual.transaction(), reference.transaction():
        tables.execute_on_both(f"DELETE FROM {name} WHERE line % 5 = 0")
        tables.execute_on_both(f"UPDATE {name} SET invoice = 4 WHERE line % 97 = 0")
        own_changes = Lookup("line", ["invoice = 4"])
        sql = own_changes.format_sql(name)
        assert run_lookup(actual, sql, own_changes) == run_lookup(reference, sql, own_changes)
    tables.check_lookups()
    assert tables.lookup_path_count > len(tables.lookups) / 2


def test_random_lookups_match_in_a_partition_of_several_blocks(connections):
    generator = LookupGenerator(Random(SEED), "integer")
    actual, readers, reference = connections
    tables = TablePair(actual, readers, reference, generator, "wide_lines", None)
    tables.execute_on_both("ALTER TABLE wide_lines ADD COLUMN padding text")
    rows = generator.generate_rows(12_000)
    tables.copy_rows([row | {"padding": generator.random.randbytes(900).hex()} for row in rows])
    tables.execute_on_both("ALTER TABLE wide_lines DROP COLUMN padding")
    tables.check_lookups()
    tables.copy_rows(generator.generate_rows(10))
    tables.check_lookups()


def test_lookup_returns_a_row_that_is_too_large_for_a_slice(small_cache_cluster):
    with small_cache_cluster.connect() as writer:
        writer.execute("CREATE TABLE documents (id integer PRIMARY KEY, body text)")
        writer.execute("INSERT INTO documents VALUES (1, 'a'), (2, repeat('b', 2000000))")
        for name in ("replica-1", "replica-2"):
            with small_cache_cluster.connect_after(writer, name) as replica:
                rows = replica.execute("SELECT body FROM documents WHERE id = 2").fetchall()
                assert rows == [("b" * 2_000_000,)]


def test_index_lookup_finds_rows_in_every_page_of_a_large_partition_map(cluster):
    clauses = [f"ADD PARTITION p{n} FOR VALUES FROM ({n}) TO ({n + 1})" for n in range(400)]
    with cluster.connect() as writer:
        writer.execute(
            "CREATE TABLE days (day integer PRIMARY KEY, invoice bigint) PARTITION BY RANGE (day);"
            f"ALTER TABLE days {', '.join(clauses)}; CREATE INDEX ON days (invoice);"
            "INSERT INTO days SELECT n, n * 10 FROM generate_series(0, 399, 3) AS series(n)"
        )
        sql = "SELECT day FROM days WHERE invoice IN (30, 2100, 3990, 5000) ORDER BY day"
        expected = [(1,), (3,), (210,), (399,)]
        with writer.transaction():
            writer.execute("INSERT INTO days VALUES (1, 5000)")
            assert writer.execute(sql).fetchall() == expected
        with cluster.connect_after(writer) as replica:
            for connection in (writer, replica):
                assert connection.execute(sql).fetchall() == expected
                assert ("  Partitions: 4 of 400",) in connection.execute(f"EXPLAIN {sql}")


@pytest.fixture(scope="module")
def events(cluster):
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE events (id bigint PRIMARY KEY, kind integer) PARTITION BY RANGE (id);"
            "ALTER TABLE events ADD PARTITION low FOR VALUES FROM (0) TO (50000),"
            " ADD PARTITION high FOR VALUES FROM (50000) TO (100000);"
            "INSERT INTO events SELECT n, n % 10 FROM generate_series(0, 99999) AS series(n)"
        )
        yield connection


def test_explain_shows_what_was_pruned(events):
    lines = events.execute("EXPLAIN SELECT * FROM events ORDER BY id DESC LIMIT 3").fetchall()
    assert [line for (line,) in lines] == [
        "Lookup on events",
        "  Partitions: 1 of 2",
        "  Row groups: 1",
        "  Order: primary key",
    ]


def test_large_execution_of_a_lookup_runs_on_the_general_engine(events):
    sql = "SELECT count(*), sum(id), max(kind) FROM events WHERE id < $1"
    for bound, is_small in ((100, True), (90_000, False), (200, True)):
        lookup = Lookup(parameters=[str(bound)], parameter_oids=[0])
        assert is_on_lookup_path(events, sql, lookup) == is_small
        expected = [b"%d" % value for value in (bound, sum(range(bound)), 9)]
        assert run_lookup(events, sql, lookup)[1] == [expected]


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        ("SELECT * FROM events WHERE id = 1 LIMIT -1", b"2201W"),
        ("SELECT * FROM events WHERE id = 'x'", b"22P02"),
        ("SELECT missing FROM events WHERE id = 1", b"42703"),
        ("SELECT kind, count(*) FROM events WHERE id < 5", b"42803"),
        ("SELECT id AS a, kind AS a FROM events WHERE id < 5 ORDER BY a", b"42702"),
        ("SELECT events.id FROM events e WHERE id = 1", b"42P01"),
    ],
)
def test_invalid_lookup_fails_as_in_postgres(events, sql, sqlstate):
    assert run_lookup(events, sql, Lookup())[0] == sqlstate
