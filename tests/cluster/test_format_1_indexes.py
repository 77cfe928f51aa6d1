"""Lookups use the block indexes and index summaries of format 1 until the migration ends."""

from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psycopg
import pytest
from support.continuous_writes import write_during_each_read
from support.format_fixture import restore_fixture, start_candidate
from support.format_migration import MIGRATION_OPTIONS, reincarnate_release_1, wait_for_migration
from support.programs import BIN_DIRECTORY
from support.store_emulator import StoreEmulator
from support.transaction_waits import count_transaction_waits
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
#: The outputs that select the lookup path and the general path.
OUTPUTS = ("id", "abs(id)")
#: The first IDs of runs with one `code`: in p0, in p5 and in `staging`.
LARGE_PARTITION_ID, SMALL_PARTITION_ID, STAGING_ID = 6400, 35200, 48000
EXCHANGE = "ALTER TABLE events EXCHANGE PARTITION p2 WITH TABLE staging"


@pytest.fixture
def store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as emulator:
        restore_fixture("format_1_indexes", emulator)
        reincarnate_release_1(emulator)
        yield emulator


@contextmanager
def connect_without_migration(store, directory):
    """Starts a primary with empty caches, which hedges no read."""
    options = ("--migration-interval=1h", "--hedge-share=0", "--store-request-limit=1000000")
    with start_candidate(store, directory, *options) as server:
        server.wait_until_ready()
        with psycopg.connect(server.dsn, autocommit=True) as connection:
            yield connection
        server.process.terminate()
        server.process.wait()


def count_reads(store):
    counts = store.admin.get_statistics()["requests_by_class"]["candidate"]
    return Counter({name: counts.get(name, {}).get("GET", 0) for name in ("index", "parquet")})


def check_cold_lookup(store, connection, table, first_id, output="id"):
    """Expects one page of the summary, one page of a block index, and one row group."""
    previous_counts = count_reads(store)
    sql = f"SELECT {output} FROM {table} WHERE code = {first_id // 64 * 7919 % 1009}"
    assert sorted(connection.execute(sql)) == [(first_id + n,) for n in range(64)]
    counts = count_reads(store) - previous_counts
    # Each limit allows for the retry of one slow request.
    assert 1 <= counts["parquet"] <= 2
    assert counts["index"] <= 3


def check_lookups_against_scan(connection, table, columns):
    for column in columns:
        ids_by_value = defaultdict(list)
        for value, row_id in connection.execute(f"SELECT {column}, id FROM {table}").fetchall():
            ids_by_value[value].append((row_id,))
        for index, value in enumerate([7, 500, 5000, *range(0, 1009, 101)]):
            sql = f"SELECT {OUTPUTS[index % 2]} FROM {table} WHERE {column} IN ({value}, 333)"
            expected = sorted(ids_by_value[value] + ids_by_value[333])
            assert sorted(connection.execute(sql).fetchall()) == expected, sql


@pytest.mark.parametrize("output", OUTPUTS)
def test_cold_lookup_reads_one_row_group(store, tmp_path, output):
    with connect_without_migration(store, tmp_path / "server") as connection:
        for table in ("events", "keyless"):
            for first_id in (LARGE_PARTITION_ID, SMALL_PARTITION_ID):
                check_cold_lookup(store, connection, table, first_id, output)
        check_cold_lookup(store, connection, "staging", STAGING_ID, output)


@pytest.mark.parametrize(
    ("statement", "first_id"),
    [
        ("ALTER TABLE events DROP PARTITION p7", LARGE_PARTITION_ID),
        ("DELETE FROM events WHERE day = 3 AND id > 27650", LARGE_PARTITION_ID),
        ("DROP INDEX events_batch", LARGE_PARTITION_ID),
        (EXCHANGE, STAGING_ID),
    ],
)
def test_commit_keeps_the_indexes_of_unchanged_blocks(store, tmp_path, statement, first_id):
    with connect_without_migration(store, tmp_path / "first") as connection:
        connection.execute(statement)
    with connect_without_migration(store, tmp_path / "second") as connection:
        check_cold_lookup(store, connection, "events", first_id)


@pytest.mark.uninstrumented("Scans the table after each statement")
@pytest.mark.parametrize(
    "statements",
    [
        [
            "UPDATE events SET code = 500, batch = 500, added = 500 WHERE id IN (9000, 30000)",
            "INSERT INTO events VALUES (0, 99999, 5000, 500, 5000), (4, 99999, 500, 5000, 500)",
            "DELETE FROM events WHERE id BETWEEN 1000 AND 4000",
        ],
        [
            "UPDATE keyless SET code = 500 WHERE id IN (9000, 30000)",
            "DELETE FROM keyless WHERE id < 2048; INSERT INTO keyless VALUES (0, 99999, 5000)",
        ],
        [EXCHANGE, "UPDATE staging SET code = 500 WHERE id = 25000", EXCHANGE],
        [
            "DROP INDEX events_code; UPDATE events SET code = 500 WHERE id IN (9000, 30000)",
            "CREATE INDEX events_code ON events (code)",
        ],
        [
            "ALTER TABLE events DROP COLUMN code; ALTER TABLE events ADD code integer DEFAULT 500",
            "CREATE INDEX events_code ON events (code)",
        ],
        ["TRUNCATE events; INSERT INTO events VALUES (0, 1, 500, 500, 500)"],
    ],
    ids=["rows", "keyless_rows", "exchange", "recreated_index", "recreated_column", "truncation"],
)
def test_outdated_index_hides_no_row_and_is_collected(store, tmp_path, statements):
    old_keys = store.admin.list_keys()
    with connect_without_migration(store, tmp_path / "first") as connection:
        for statement in statements:
            connection.execute(statement)
            check_lookups_against_scan(connection, "events", ("code", "batch", "added"))
            check_lookups_against_scan(connection, "staging", ("code", "batch", "added"))
            check_lookups_against_scan(connection, "keyless", ("code",))
    with start_candidate(store, tmp_path / "second", *MIGRATION_OPTIONS) as server:
        server.wait_until_ready()
        wait_for_migration(store, old_keys)
        with psycopg.connect(server.dsn, autocommit=True) as connection:
            check_lookups_against_scan(connection, "events", ("code", "batch", "added"))


@pytest.mark.parametrize(
    ("table", "statement"),
    [
        ("events", "UPDATE events SET code = 500 WHERE day IN (0, 3) AND id % 1000 = 0"),
        ("keyless", "UPDATE keyless SET code = 500 WHERE day IN (0, 3) AND id % 1000 = 0"),
        ("events", "ALTER TABLE events ADD extra integer"),
        ("events", "ALTER TABLE events DROP PARTITION p0"),
        ("events", "DROP INDEX events_batch"),
        ("events", EXCHANGE),
    ],
)
def test_migration_follows_a_change_and_blocks_no_writer(store, tmp_path, table, statement):
    old_keys = store.admin.list_keys()
    # The block of a partition that no statement reads.
    key = f"*{17 if table == 'events' else 18}/0000000c.parquet"
    first_hold = store.admin.add_fault("hold_after", method="GET", key=key)
    options = (*MIGRATION_OPTIONS, "--lease-period=5s", "--memory-cache=1KiB", "--disk-cache=0")
    with start_candidate(store, tmp_path / "server", *options) as server:
        server.wait_until_ready()
        wait_until(lambda: store.admin.get_fault(first_hold)["held"])
        with psycopg.connect(server.dsn, autocommit=True) as writer:
            # A held read times out after 4 s, which would release the lock.
            writer.execute("SET lock_timeout = '2s'")
            writer.execute(statement)
            position = writer.execute("SELECT fenceline_replay_lsn()").fetchone()
            second_hold = store.admin.add_fault("hold_after", method="GET", key=key)
            store.admin.remove_fault(first_hold)
            wait_until(
                lambda: (
                    store.admin.get_fault(second_hold)["held"]
                    or writer.execute("SELECT fenceline_replay_lsn()").fetchone() != position
                )
            )
            writer.execute(f"INSERT INTO {table} (day, id, code) VALUES (3, 99999, 5000)")
            store.admin.remove_fault(second_hold)
            wait_for_migration(store, old_keys)
            check_lookups_against_scan(writer, table, ("code",))
            check_lookups_against_scan(writer, "staging", ("code",))


@pytest.mark.uninstrumented("the commit of the migration must end within lock_timeout")
@pytest.mark.parametrize(
    ("key", "statement"),
    [
        ("*17/*.parquet", "ALTER TABLE events ADD extra integer; ALTER TABLE events DROP extra"),
        ("*17/0000000c.parquet", "UPDATE events SET code = code + 1 WHERE day = 3"),
    ],
    ids=["definitions", "rows"],
)
def test_migration_ends_under_continuous_writes_and_blocks_none(store, tmp_path, key, statement):
    old_keys = store.admin.list_keys()
    hold = store.admin.add_fault("hold_after", method="GET", key=key)
    options = (*MIGRATION_OPTIONS, "--lease-period=5s", "--memory-cache=1KiB", "--disk-cache=0")
    with start_candidate(store, tmp_path / "server", *options) as server:
        server.wait_until_ready()
        wait_until(lambda: store.admin.get_fault(hold)["held"])
        with psycopg.connect(server.dsn, autocommit=True) as writer:
            write_during_each_read(
                store.admin,
                key,
                hold,
                writer,
                statement,
                lambda: writer.execute("SELECT bool_and(indisvalid) FROM pg_index").fetchone()[0],
            )
            wait_for_migration(store, old_keys)
            check_lookups_against_scan(writer, "events", ("code",))


@contextmanager
def change_during_migration(store, directory, statements):
    """Yields the server and a connection, in whose open transaction `statements` have run.

    The migration of `events` is waiting for its lock.
    """
    hold = store.admin.add_fault("hold_after", method="GET", key="*17/0000000c.parquet")
    options = (*MIGRATION_OPTIONS, "--lease-period=5s", "--memory-cache=1KiB", "--disk-cache=0")
    with start_candidate(store, directory, *options) as server:
        server.wait_until_ready()
        wait_until(lambda: store.admin.get_fault(hold)["held"])
        with psycopg.connect(server.dsn) as writer:
            writer.execute("LOCK events; DELETE FROM events WHERE day = 3")
            store.admin.remove_fault(hold)
            wait_until(lambda: count_transaction_waits(server.http_url, "lock"))
            writer.execute(statements)
            yield server, writer


def test_migration_continues_after_a_partition_shrinks(store, tmp_path):
    old_keys = store.admin.list_keys()
    deletion = "DELETE FROM events WHERE day = 0 AND id >= 2000"
    with change_during_migration(store, tmp_path / "server", deletion) as (server, writer):
        with (
            psycopg.connect(server.dsn, autocommit=True) as other,
            ThreadPoolExecutor() as executor,
        ):
            wait_count = count_transaction_waits(server.http_url, "lock")
            creation = executor.submit(other.execute, "CREATE INDEX ON events (day)")
            wait_until(lambda: count_transaction_waits(server.http_url, "lock") > wait_count)
            writer.commit()
            creation.result()
        wait_for_migration(store, old_keys)
        check_lookups_against_scan(writer, "events", ("code",))


@pytest.mark.uninstrumented("the commit of the migration must end within lock_timeout")
def test_migration_reads_no_block_under_the_lock(store, tmp_path):
    # The DDL writes the pending row, so that the commit reads no block.
    update = """UPDATE events SET code = 500 WHERE day = 0 AND id = 1;
        ALTER TABLE events ALTER code DROP DEFAULT"""
    with change_during_migration(store, tmp_path / "server", update) as (_, writer):
        hold = store.admin.add_fault("hold_after", method="GET", key="*.parquet")
        writer.commit()
        wait_until(lambda: store.admin.get_fault(hold)["held"])
        writer.execute("SET lock_timeout = '2s'")
        with suppress(psycopg.errors.LockNotAvailable):
            writer.execute("ALTER TABLE events ADD extra integer")
        assert writer.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS
