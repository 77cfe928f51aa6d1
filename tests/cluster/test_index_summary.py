"""Lookups by an indexed column whose values say nothing about the partition."""

import re
import uuid
from random import Random

import pytest
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
COLUMNS = "day integer, id integer, code text, token uuid, PRIMARY KEY (day, id)"
#: A lookup probes this many partitions individually before the summary is renewed.
MAX_UNCOVERED_COUNT = 4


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

    def count_scanned_partitions(self, column, value):
        plan = self.execute(f"EXPLAIN SELECT id FROM events WHERE {column} = '{value}'")
        return int(re.search(r"Partitions: (\d+)", str(plan.fetchall()))[1])

    def wait_for_summaries(self):
        """Waits until lookups of absent values in the middle of the range read few partitions."""
        absent_values = {"code": "8", "token": uuid.UUID(int=1 << 127)}
        wait_until(
            lambda: all(
                self.count_scanned_partitions(column, value) <= MAX_UNCOVERED_COUNT
                for column, value in absent_values.items()
            )
        )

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
def summary_cluster(start_cluster):
    cluster = start_cluster(
        "--index-summary-interval=50ms", "--retention=0s", "--store-request-limit=1000000"
    )
    cluster.store.set_listing_delay(0)
    return cluster


def list_object_keys(cluster, suffix=""):
    return [key for key in cluster.store.list_keys() if "objects/" in key and key.endswith(suffix)]


def wait_for_exact_collection(cluster):
    """Waits until the bucket holds exactly the objects that tables reference."""

    def is_collected():
        result = cluster.run_offline_command("verify")
        return result.returncode == 0 and re.search(
            rf"\bobjects={len(list_object_keys(cluster))}\b", result.stdout
        )

    wait_until(is_collected)


def get_replay_lsn(connection):
    return connection.execute("SELECT fenceline_replay_lsn()").fetchone()[0]


def count_replica_reads(cluster):
    counts = cluster.store.get_statistics()["requests_by_class"]
    return sum(
        methods.get("GET", 0)
        for account, classes in counts.items()
        if account.startswith("replica")
        for name, methods in classes.items()
        if name in ("summary", "index", "manifest", "parquet")
    )


@pytest.mark.parametrize(("partition_count", "rows_per_partition"), [(120, 1100), (2000, 20)])
def test_cold_lookup_takes_few_requests(summary_cluster, partition_count, rows_per_partition):
    table = EventTable(summary_cluster, partition_count, rows_per_partition)
    (load_lsn,) = table.execute("SELECT fenceline_commit_lsn()").fetchone()
    replica = summary_cluster.connect("replica-1")
    # Each of the two summaries is one commit.
    wait_until(lambda: get_replay_lsn(replica) == load_lsn + 2)
    for column, position in (("code", 2), ("token", 3)):
        row = table.random.choice(table.rows)
        absent_value = table.generate_values()[position - 2]
        # The summary, its page, a manifest, the block's index page and a row group; then one page.
        for value, expected, max_count in ((row[position], [row], 5), (absent_value, [], 1)):
            previous_count = count_replica_reads(summary_cluster)
            sql = f"SELECT * FROM events WHERE {column} = %s"
            assert replica.execute(sql, [value]).fetchall() == expected
            assert count_replica_reads(summary_cluster) - previous_count <= max_count
    assert count_replica_reads(summary_cluster) > 0


def test_answers_stay_right_and_garbage_exact_under_changes(summary_cluster):
    table = EventTable(summary_cluster, partition_count=40, rows_per_partition=30)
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
        rows = table.load_rows("staging", [day], 30)
        table.execute("ALTER TABLE staging DROP COLUMN unused")
        table.execute(f"ALTER TABLE events EXCHANGE PARTITION p{day} WITH TABLE staging")
        table.execute("DROP TABLE staging")
        table.remove_day(day)
        table.rows += rows

    for step in range(40):
        if step % 3 == 0:
            table.wait_for_summaries()
        day = random.randrange(40)
        samples = [row for row in table.rows if row[0] == day][:2]
        with table.connection.transaction():
            random.choice([insert_rows, copy_value, delete_rows, exchange_partition])(day)
            samples += [row for row in table.rows if row[0] == day][-2:]
            samples += random.sample(table.rows, 2)
            table.check_lookups(table.connection, samples)
        with summary_cluster.connect_after(table.connection) as replica:
            table.check_lookups(replica, samples)
    table.wait_for_summaries()
    table.check_lookups(table.connection, random.sample(table.rows, 100))

    wait_for_exact_collection(summary_cluster)
    assert len(list_object_keys(summary_cluster, ".summary")) == 2
    for statement, summary_count in (("DROP INDEX events_code", 1), ("DROP TABLE events", 0)):
        table.execute(statement)
        wait_for_exact_collection(summary_cluster)
        assert len(list_object_keys(summary_cluster, ".summary")) == summary_count


def test_block_that_returns_with_other_columns_is_not_covered(summary_cluster):
    table = EventTable(summary_cluster, partition_count=20, rows_per_partition=30)
    table.execute("ALTER TABLE events ADD COLUMN label text DEFAULT 'initial'")
    table.execute("CREATE INDEX ON events (label)")
    wait_until(lambda: len(list_object_keys(summary_cluster, ".summary")) == 3)
    table.wait_for_summaries()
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


def test_summary_commit_does_not_fail_a_repeatable_read_writer(summary_cluster):
    table = EventTable(summary_cluster, partition_count=20, rows_per_partition=30)
    table.wait_for_summaries()
    with summary_cluster.connect() as writer, summary_cluster.connect() as observer:
        # Retries until the writer's snapshot precedes the summaries of the new rows.
        def write_after_summary_commit():
            table.load_rows("events", range(20), 1)
            (load_lsn,) = table.execute("SELECT fenceline_commit_lsn()").fetchone()
            writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            writer.execute("SELECT count(*) FROM events")
            precedes_summary = get_replay_lsn(observer) < load_lsn + 2
            wait_until(lambda: get_replay_lsn(observer) == load_lsn + 2)
            writer.execute("DELETE FROM events WHERE day = 0")
            writer.execute("ROLLBACK")
            return precedes_summary

        wait_until(write_after_summary_commit)
