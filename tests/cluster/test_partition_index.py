"""Lookups by an indexed column whose values say nothing about the partition."""

import uuid
from collections import Counter
from random import Random

import pytest

pytestmark = pytest.mark.emulator
COLUMNS = "day integer, id integer, code text, token uuid, PRIMARY KEY (day, id)"


class EventTable:
    """The table `events`, with one partition for each day, and a model of its rows."""

    def __init__(self, cluster, partition_count, rows_per_partition):
        self.cluster = cluster
        self.connection = cluster.connect()
        self.random = Random(1)
        self.next_id = 0
        self.rows = []
        with self.connection.transaction():
            self.execute(f"CREATE TABLE events ({COLUMNS}) PARTITION BY RANGE (day)")
            for day in range(partition_count):
                self.execute(
                    f"ALTER TABLE events ADD PARTITION p{day} "
                    f"FOR VALUES FROM ({day}) TO ({day + 1})"
                )
            self.execute("CREATE INDEX events_code ON events (code)")
            self.execute("CREATE INDEX events_token ON events (token)")
            self.rows = self.load_rows("events", range(partition_count), rows_per_partition)

    def execute(self, sql, parameters=None):
        return self.connection.execute(sql, parameters)

    def generate_values(self):
        return f"{self.random.getrandbits(64):x}", uuid.UUID(int=self.random.getrandbits(128))

    def load_rows(self, table, days, row_count):
        ids = range(self.next_id, self.next_id + row_count)
        self.next_id += row_count
        rows = [(day, row_id, *self.generate_values()) for day in days for row_id in ids]
        with self.connection.cursor().copy(
            f"COPY {table} (day, id, code, token) FROM STDIN"
        ) as copy:
            for row in rows:
                copy.write_row(row)
        return rows

    def remove_day(self, day):
        self.rows = [row for row in self.rows if row[0] != day]

    def check_lookups(self, connection, samples):
        """Looks up the values of `samples`, which need not be in the table, on both paths."""
        for column, position in (("code", 2), ("token", 3)):
            values = [row[position] for row in samples]
            for chosen in [*([value] for value in values), values[:5]]:
                expected = sorted(row[:2] for row in self.rows if row[position] in chosen)
                placeholders = ", ".join(["%s"] * len(chosen))
                for outputs in ("day, id", "day, abs(id)"):
                    sql = f"SELECT {outputs} FROM events WHERE {column} IN ({placeholders})"
                    assert sorted(connection.execute(sql, chosen).fetchall()) == expected


@pytest.fixture
def index_cluster(start_cluster):
    # Hedging would duplicate the counted GETs whenever the machine is slow.
    cluster = start_cluster(
        "--retention=0s", "--store-request-limit=1000000", "--warm-cache=false", "--hedge-share=0"
    )
    cluster.store.set_listing_delay(0)
    return cluster


def list_index_keys(cluster):
    return [key for key in cluster.store.list_keys() if key.endswith(".index")]


def count_replica_reads(cluster):
    """Returns the GETs of index extents and of row groups."""
    counts = cluster.store.get_statistics()["requests_by_class"]
    return Counter(
        {
            name: sum(
                classes.get(name, {}).get("GET", 0)
                for account, classes in counts.items()
                if account.startswith("replica")
            )
            for name in ("index", "parquet")
        }
    )


def measure_lookups(table, rows):
    """Returns the GETs of a lookup of each row by its code."""
    counts = []
    with table.cluster.connect_after(table.connection) as replica:
        for row in rows:
            previous_counts = count_replica_reads(table.cluster)
            sql = "SELECT * FROM events WHERE code = %s"
            assert replica.execute(sql, [row[2]]).fetchall() == [row]
            counts.append(count_replica_reads(table.cluster) - previous_counts)
    print([dict(count) for count in counts])
    return counts


@pytest.mark.parametrize(
    ("partition_count", "rows_per_partition"), [(2000, 20), (120, 20), (120, 3100), (1, 400_000)]
)
def test_cold_lookup_takes_one_page_and_one_row_group(
    index_cluster, partition_count, rows_per_partition
):
    table = EventTable(index_cluster, partition_count, rows_per_partition)
    # The first lookup reads the directories, which hold the filters of small segments.
    _, *counts = measure_lookups(table, table.random.sample(table.rows, 12))
    assert max(count.total() for count in counts) <= 3
    assert sum(count["parquet"] for count in counts) > 0
    assert bool(list_index_keys(index_cluster)) == (rows_per_partition > 20)


def test_lookup_cost_does_not_grow_after_an_exchange_or_row_changes(index_cluster):
    table = EventTable(index_cluster, partition_count=8, rows_per_partition=3100)
    table.execute("CREATE TABLE staging (LIKE events INCLUDING ALL)")
    rows = table.load_rows("staging", [3], 200_000)
    index_keys = list_index_keys(index_cluster)
    table.execute("ALTER TABLE events EXCHANGE PARTITION p3 WITH TABLE staging")
    assert list_index_keys(index_cluster) == index_keys
    _, *counts = measure_lookups(table, table.random.sample(rows, 8))
    for _ in range(30):
        rows += table.load_rows("events", [3], 1)
    counts += measure_lookups(table, [*table.random.sample(rows, 8), rows[-1]])[1:]
    assert max(count.total() for count in counts) <= 3


def test_load_in_many_writes_leaves_one_segment(start_cluster):
    cluster = start_cluster(
        "--hedge-share=0", "--retention=0s", "--warm-cache=false", "--query-memory=64MiB"
    )
    cluster.store.set_listing_delay(0)
    table = EventTable(cluster, partition_count=1, rows_per_partition=400_000)
    cluster.wait_for_collection()
    upload_counts = cluster.store.get_statistics()["requests_by_class"]["candidate"]["index"]
    assert upload_counts["PUT"] >= 6
    assert len(list_index_keys(cluster)) == 2
    _, *counts = measure_lookups(table, table.random.sample(table.rows, 8))
    assert max(count.total() for count in counts) <= 3


def test_small_partitions_with_ascending_values_have_no_index_object(index_cluster):
    table = EventTable(index_cluster, partition_count=6, rows_per_partition=0)
    table.execute(
        "INSERT INTO events SELECT n / 3000, n, lpad(n::text, 5, '0') "
        "FROM generate_series(0, 17999) n"
    )
    assert list_index_keys(index_cluster) == []
    assert measure_lookups(table, [(2, 7500, "07500", None)]) == [Counter(parquet=1)]


@pytest.mark.parametrize(("day_count", "rows_per_day"), [(40, 30), (4, 3100)])
def test_answers_stay_right_and_garbage_exact_under_changes(index_cluster, day_count, rows_per_day):
    table = EventTable(index_cluster, day_count, rows_per_day)
    random = table.random

    def insert_rows(day):
        table.rows += table.load_rows("events", [day], 3)

    def copy_value(day):
        code = random.choice(table.rows)[2]
        table.execute("UPDATE events SET code = %s WHERE day = %s AND id %% 7 = 0", [code, day])
        table.rows = [
            (*row[:2], code, row[3]) if row[0] == day and row[1] % 7 == 0 else row
            for row in table.rows
        ]

    def delete_rows(day):
        table.execute("DELETE FROM events WHERE day = %s", [day])
        table.remove_day(day)

    def exchange_partition(day):
        # The dropped column gives the staging table other column IDs and file positions.
        table.execute(f"CREATE TABLE staging (unused text, {COLUMNS})")
        for column in random.sample(["unused", "code", "token", "id"], 3):
            table.execute(f"CREATE INDEX ON staging ({column})")
        rows = table.load_rows("staging", [day], rows_per_day)
        table.execute("ALTER TABLE staging DROP COLUMN unused")
        table.execute(f"ALTER TABLE events EXCHANGE PARTITION p{day} WITH TABLE staging")
        table.execute("DROP TABLE staging")
        table.remove_day(day)
        table.rows += rows

    for _ in range(40):
        day = random.randrange(day_count)
        samples = [row for row in table.rows if row[0] == day][:2]
        with table.connection.transaction():
            random.choice([insert_rows, copy_value, delete_rows, exchange_partition])(day)
            samples += [row for row in table.rows if row[0] == day][-2:]
            samples += random.sample(table.rows, 2)
            table.check_lookups(table.connection, samples)
        with index_cluster.connect_after(table.connection) as replica:
            table.check_lookups(replica, samples)
    table.check_lookups(table.connection, random.sample(table.rows, 100))

    for statement in ("SELECT 1", "DROP INDEX events_code", "DROP TABLE events"):
        table.execute(statement)
        index_cluster.wait_for_collection()
    assert list_index_keys(index_cluster) == []


def test_block_that_returns_with_another_constant_is_indexed_again(index_cluster):
    table = EventTable(index_cluster, partition_count=20, rows_per_partition=30)
    table.execute("ALTER TABLE events ADD COLUMN label text DEFAULT 'initial'")
    table.execute("CREATE INDEX ON events (label)")
    count_sql = "SELECT count(*) FROM events WHERE label = %s"
    assert table.execute(count_sql, ["initial"]).fetchone() == (600,)

    for statement in (
        f"CREATE TABLE staging ({COLUMNS}, label text)",
        "ALTER TABLE events EXCHANGE PARTITION p3 WITH TABLE staging",
        "ALTER TABLE staging DROP COLUMN label",
        "ALTER TABLE staging ADD COLUMN label text DEFAULT 'other'",
        "ALTER TABLE events EXCHANGE PARTITION p3 WITH TABLE staging",
    ):
        table.execute(statement)
    assert table.execute(count_sql, ["initial"]).fetchone() == (570,)
    assert table.execute(count_sql, ["other"]).fetchone() == (30,)
    table.check_lookups(table.connection, [row for row in table.rows if row[0] == 3])
