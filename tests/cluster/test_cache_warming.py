"""Replicas' store requests after a partition is swapped in, and with whole-block reads."""

import pytest
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
ROW_GROUP_COUNT = 20
ROW_COUNT = 1024 * ROW_GROUP_COUNT


def count_replica_reads(cluster, key_class):
    return cluster.store.get_statistics()["requests_by_class"]["replica"][key_class]["GET"]


def count_prefetches(cluster):
    return fetch_metrics(cluster.http_urls["replica-1"]).get("fenceline_cache_prefetches_total", 0)


def create_staged_rows(primary):
    primary.execute(
        "CREATE TABLE lines (id bigint PRIMARY KEY, invoice bigint) PARTITION BY RANGE (id);"
        "CREATE INDEX ON lines (invoice);"
        f"ALTER TABLE lines ADD PARTITION p FOR VALUES FROM (0) TO ({ROW_COUNT});"
        "CREATE TABLE staging (LIKE lines INCLUDING ALL);"
        f"INSERT INTO staging SELECT n, n * 3 FROM generate_series(0, {ROW_COUNT - 1}) AS n"
    )


def look_up_each_row_group(replica, table):
    for key in range(7, ROW_COUNT, 1024):
        rows = replica.execute(f"SELECT id FROM {table} WHERE invoice = {key * 3}").fetchall()
        assert rows == [(key,)]


@pytest.mark.parametrize("is_warmed", [True, False])
def test_swapped_partition_is_read_before_its_first_lookup(start_cluster, is_warmed):
    cluster = start_cluster(f"--warm-cache={is_warmed}")
    with cluster.connect() as primary:
        create_staged_rows(primary)
        with cluster.connect_after(primary) as replica:
            assert replica.execute("SELECT id FROM lines").fetchall() == []
        version_read_count = count_replica_reads(cluster, "table")
        block_read_count = count_replica_reads(cluster, "parquet")
        primary.execute("ALTER TABLE lines EXCHANGE PARTITION p WITH TABLE staging")
        with cluster.connect_after(primary) as replica:
            wait_until(lambda: count_prefetches(cluster) == ROW_GROUP_COUNT * is_warmed)
            look_up_each_row_group(replica, "lines")
    expected_count = block_read_count + (1 if is_warmed else ROW_GROUP_COUNT)
    assert count_replica_reads(cluster, "parquet") == expected_count
    assert count_replica_reads(cluster, "table") == version_read_count
    # The bounds of the row groups locate an invoice, so no index page is read.
    assert count_replica_reads(cluster, "index") == 0


def test_full_cache_warms_only_the_replacement_of_a_cached_partition(start_cluster):
    cluster = start_cluster("--disk-cache=1MiB")
    row_group_counts = {"unread": 7, "popular": 5}
    with cluster.connect() as primary:
        primary.execute(
            "CREATE TABLE filler (note text);"
            "INSERT INTO filler SELECT md5(n::text) FROM generate_series(1, 100000) AS n"
        )
        for name, row_group_count in row_group_counts.items():
            rows = f"SELECT n, md5(n::text) FROM generate_series(1, {1024 * row_group_count}) AS n"
            primary.execute(
                f"CREATE TABLE {name} (id bigint PRIMARY KEY, note text) PARTITION BY RANGE (id);"
                f"ALTER TABLE {name} ADD PARTITION p FOR VALUES FROM (0) TO ({ROW_COUNT});"
                f"CREATE TABLE {name}_staging (LIKE {name} INCLUDING ALL);"
                f"INSERT INTO {name} {rows}; INSERT INTO {name}_staging {rows}"
            )
        with cluster.connect_after(primary) as replica:
            replica.execute("SELECT note FROM unread WHERE id = 1")
            replica.execute("SELECT max(note) FROM popular")
            replica.execute("SELECT max(note) FROM filler")
            segments = cluster.directory / "replica-1" / "cache"
            wait_until(lambda: sum(path.stat().st_size for path in segments.iterdir()) > 850_000)
            for name in row_group_counts:
                primary.execute(
                    f"ALTER TABLE {name} EXCHANGE PARTITION p WITH TABLE {name}_staging"
                )
            wait_until(lambda: count_prefetches(cluster) >= row_group_counts["popular"])
    assert count_prefetches(cluster) == row_group_counts["popular"]


def test_restarted_replica_loads_tables_before_their_first_query(start_cluster):
    table_count = 64
    cluster = start_cluster("--withhold-objects")
    cluster.send_signal("replica-1")
    with cluster.connect() as primary:
        primary.execute(";".join(f"CREATE TABLE t{n} (id integer)" for n in range(table_count)))
    expected_count = count_replica_reads(cluster, "table") + table_count
    cluster.start_node("replica-1")
    wait_until(lambda: count_replica_reads(cluster, "table") >= expected_count)


def test_whole_block_read_caches_the_other_row_groups(start_cluster):
    cluster = start_cluster("--fetch-whole-blocks")
    with cluster.connect() as primary:
        create_staged_rows(primary)
        with cluster.connect_after(primary) as replica:
            assert replica.execute("SELECT invoice FROM staging WHERE id = 5").fetchall() == [(15,)]
            downloaded_size = cluster.store.get_statistics()["bytes"]["replica"]["downloaded"]
            (block_size,) = primary.execute(
                "SELECT byte_count FROM fenceline.tables WHERE table_name = 'staging'"
            ).fetchone()
            assert downloaded_size >= block_size
            look_up_each_row_group(replica, "staging")
    # The disk is written in the background, so an early lookup can read the block again.
    assert count_replica_reads(cluster, "parquet") < ROW_GROUP_COUNT
