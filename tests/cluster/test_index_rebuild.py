"""A small statement leaves the rebuild of a large, degraded index to the background."""

import psycopg
import pytest
from support.continuous_writes import write_during_each_read
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
ROW_COUNT = 200_000
CODE = "id * 7919 % 100003"


def get_rebuild_count(cluster):
    metrics = fetch_metrics(cluster.http_urls["candidate-1"])
    return metrics.get("fenceline_migrated_partitions_total", 0)


def get_index_size(cluster):
    return sum(size for key, size in cluster.store.list_keys().items() if key.endswith(".index"))


@pytest.fixture
def rebuild_cluster(start_cluster):
    options = ["--retention=0s", "--migration-interval=20ms", "--memory-cache=2MiB"]
    cluster = start_cluster(*options, replicas=0)
    cluster.store.set_listing_delay(0)
    return cluster


def create_nearly_degraded_table(connection):
    """Deleting 1,000 more rows takes the stale entries above half of the rows."""
    connection.execute(
        f"""CREATE TABLE codes (id bigint PRIMARY KEY, code bigint, note text);
        CREATE INDEX ON codes (code);
        INSERT INTO codes SELECT id, {CODE}, md5(id::text) || md5((-id)::text)
        FROM generate_series(1::bigint, {ROW_COUNT}) AS numbers(id)"""
    )
    connection.execute("DELETE FROM codes WHERE id <= 66000")


def check_lookups(connection):
    rows = connection.execute("SELECT id, code FROM codes").fetchall()
    for _, code in [*rows[:3], *rows[::9973], *rows[-3:]]:
        expected = sorted(row for row in rows if row[1] == code)
        sql = "SELECT id, code FROM codes WHERE code = %s ORDER BY id"
        assert connection.execute(sql, [code]).fetchall() == expected


def test_rebuild_keeps_concurrent_changes_and_blocks_no_writer(rebuild_cluster):
    cluster, connection = rebuild_cluster, rebuild_cluster.connect()
    create_nearly_degraded_table(connection)
    cluster.wait_for_collection()
    degraded_size = get_index_size(cluster)
    assert get_rebuild_count(cluster) == 0

    # The blocks of the users, of the highest keys, and of the rewritten lowest keys.
    _, highest_block, _ = sorted(key for key in cluster.store.list_keys() if ".parquet" in key)
    hold = cluster.store.add_fault("hold_after", method="GET", key=highest_block)
    connection.execute("DELETE FROM codes WHERE id <= 67000")
    wait_until(lambda: cluster.store.get_fault(hold)["held"])
    with cluster.connect() as writer:
        writer.execute("SET lock_timeout = '10s'")
        writer.execute("INSERT INTO codes VALUES (1, -1, ''), (2, 7919, '')")
        writer.execute("UPDATE codes SET code = -2 WHERE id = 67001")
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        writer.execute("SELECT code FROM codes WHERE id = 1")
        assert get_rebuild_count(cluster) == 0
        cluster.store.remove_fault(hold)
        wait_until(lambda: get_rebuild_count(cluster) == 1)
        writer.execute("INSERT INTO codes VALUES (999999, -3, '')")
        writer.execute("COMMIT")
    check_lookups(connection)
    cluster.wait_for_collection()
    assert get_index_size(cluster) < 0.8 * degraded_size
    assert get_rebuild_count(cluster) == 1


def test_rebuild_does_not_hide_an_earlier_change_from_repeatable_read(rebuild_cluster):
    cluster, connection = rebuild_cluster, rebuild_cluster.connect()
    create_nearly_degraded_table(connection)
    with cluster.connect() as writer:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        writer.execute("SELECT code FROM codes WHERE id = 1")
        connection.execute("DELETE FROM codes WHERE id <= 67000")
        wait_until(lambda: get_rebuild_count(cluster) == 1)
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("DELETE FROM codes WHERE id = 67000")
    check_lookups(connection)


def test_rebuild_leaves_no_orphan_of_a_dropped_index(rebuild_cluster):
    cluster, connection = rebuild_cluster, rebuild_cluster.connect()
    create_nearly_degraded_table(connection)
    connection.execute("CREATE INDEX ON codes (note)")
    connection.execute("DELETE FROM codes WHERE id <= 67000; ALTER TABLE codes DROP COLUMN note")
    wait_until(lambda: get_rebuild_count(cluster) == 1)
    cluster.wait_for_collection()
    connection.execute("INSERT INTO codes VALUES (1, -1)")
    cluster.wait_for_collection()
    check_lookups(connection)


def test_rebuild_follows_a_change_of_the_definition_without_the_lock(rebuild_cluster):
    cluster, connection = rebuild_cluster, rebuild_cluster.connect()
    create_nearly_degraded_table(connection)
    cluster.wait_for_collection()
    _, highest_block, _ = sorted(key for key in cluster.store.list_keys() if ".parquet" in key)
    first_hold = cluster.store.add_fault("hold_after", method="GET", key=highest_block)
    connection.execute("DELETE FROM codes WHERE id <= 67000")
    wait_until(lambda: cluster.store.get_fault(first_hold)["held"])
    connection.execute("ALTER TABLE codes ADD extra integer")
    second_hold = cluster.store.add_fault("hold_after", method="GET", key=highest_block)
    cluster.store.remove_fault(first_hold)
    wait_until(lambda: get_rebuild_count(cluster) or cluster.store.get_fault(second_hold)["held"])
    # A held read times out after 4 s, which would release the lock.
    connection.execute("SET lock_timeout = '2s'")
    connection.execute("ALTER TABLE codes DROP extra")
    cluster.store.remove_fault(second_hold)
    wait_until(lambda: get_rebuild_count(cluster) == 1)
    check_lookups(connection)


@pytest.mark.uninstrumented("the commit of the rebuild must end within lock_timeout")
def test_rebuild_ends_under_continuous_writes_and_blocks_none(rebuild_cluster):
    cluster, connection = rebuild_cluster, rebuild_cluster.connect()
    create_nearly_degraded_table(connection)
    cluster.wait_for_collection()
    _, highest_block, _ = sorted(key for key in cluster.store.list_keys() if ".parquet" in key)
    hold = cluster.store.add_fault("hold_after", method="GET", key=highest_block)
    connection.execute("DELETE FROM codes WHERE id <= 67000")
    wait_until(lambda: cluster.store.get_fault(hold)["held"])
    change = "ALTER TABLE codes ADD extra integer; ALTER TABLE codes DROP extra"
    write_during_each_read(
        cluster.store, highest_block, hold, connection, change, lambda: get_rebuild_count(cluster)
    )
    check_lookups(connection)
