"""The primary plans what the pool holds, from the replicas' reports."""

import itertools
import json

from support.planned_table import (
    MONTH_COUNT,
    POOL_OPTIONS,
    check_lookups,
    compute_note,
    create_lines,
    get_metric,
    list_cached_fractions,
    list_replicated_months,
    make_popular,
    wait_until_resident,
)
from support.server import fetch_url
from support.waiting import wait_until


def test_plan_follows_the_traffic_and_reaches_every_follower(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2, standbys=1)
    create_lines(cluster)
    make_popular(cluster, 3)
    for name in ("replica-1", "replica-2", "candidate-2"):
        wait_until(lambda name=name: get_metric(cluster, name, "fenceline_plan_updates_total"))
        check_lookups(cluster, range(MONTH_COUNT), name)


def test_index_is_resident_only_once_it_is_searched(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2)
    create_lines(cluster)
    make_popular(cluster, 3)
    writer = cluster.connect()
    writer.execute("CREATE INDEX ON lines (note)")
    reader = cluster.connect_after(writer)
    accounts = itertools.cycle(range(1, 8000, 7))

    def count_omitted_indexes():
        return get_metric(cluster, "candidate-1", "fenceline_plan_omitted_indexes")

    def is_omitted_after_key_lookups():
        check_lookups(cluster, [3])
        return count_omitted_indexes() == 1 and list_replicated_months(cluster) == {3}

    def is_planned_after_index_lookups():
        for account in itertools.islice(accounts, 20):
            query = "SELECT account FROM lines WHERE note = %s"
            assert reader.execute(query, [compute_note(account, 3)]).fetchall() == [(account,)]
        return count_omitted_indexes() == 0

    wait_until(is_omitted_after_key_lookups)
    wait_until(is_planned_after_index_lookups)


def test_repeated_lookups_of_one_account_leave_the_second_copies(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2)
    create_lines(cluster)
    make_popular(cluster, 3)
    writer = cluster.connect()
    reader = cluster.connect_after(writer)

    def is_planned_after_lookups(table):
        for _ in range(100):
            rows = reader.execute("SELECT note FROM lines WHERE account = 1 AND month <> 3")
            assert len(rows.fetchall()) == MONTH_COUNT - 1
        query = "SELECT metadata_copies > 0 FROM fenceline.cache WHERE table_name = %s"
        return writer.execute(query, [table]).fetchone()[0]

    # The copies of a new table show that the planner has run again.
    for table in ("first", "second", "third"):
        writer.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY)")
        writer.execute(f"INSERT INTO {table} VALUES (1)")
        wait_until(lambda table=table: is_planned_after_lookups(table))
        writer.execute(f"DROP TABLE {table}")
    assert 3 in list_replicated_months(cluster)


def test_restarted_replica_receives_the_unchanged_plan(start_cluster):
    cluster = start_cluster(replicas=2)
    create_lines(cluster)
    wait_until(lambda: len(list_replicated_months(cluster)) == MONTH_COUNT)
    cluster.send_signal("replica-2")
    cluster.start_node("replica-2")
    wait_until(lambda: get_metric(cluster, "replica-2", "fenceline_plan_updates_total"), 10)


def test_cached_fraction_follows_the_loss_and_return_of_a_replica(start_cluster):
    cluster = start_cluster("--disk-cache=64MiB", replicas=2)
    create_lines(cluster)
    wait_until_resident(cluster)
    assert get_metric(cluster, "replica-2", "fenceline_fill_held_bytes") > 4 << 20
    fraction = "fenceline_plan_replicated_read_fraction"
    wait_until(lambda: get_metric(cluster, "candidate-1", fraction) > 0.99)
    cluster.send_signal("replica-2")
    wait_until(lambda: set(list_cached_fractions(cluster)) == {0.5})
    cluster.start_node("replica-2")
    wait_until_resident(cluster)


def test_view_and_status_page_describe_the_pool(start_cluster):
    cluster = start_cluster("--disk-cache=64MiB", replicas=3, zones=2)
    query = "SELECT table_name, partition_name, target_copies FROM fenceline.cache ORDER BY 1, 2"
    with cluster.connect() as primary, cluster.connect("replica-1") as replica:
        primary.execute(
            "CREATE TABLE heap (id integer); INSERT INTO heap VALUES (1);"
            "CREATE TABLE plain (id integer PRIMARY KEY); INSERT INTO plain VALUES (1);"
            "CREATE TABLE parted (id integer PRIMARY KEY) PARTITION BY RANGE (id);"
            "ALTER TABLE parted ADD PARTITION low FOR VALUES FROM (0) TO (10);"
            "INSERT INTO parted VALUES (1)"
        )
        expected_rows = [("heap", None, 0), ("parted", "low", 2), ("plain", None, 2)]
        wait_until(lambda: primary.execute(query).fetchall() == expected_rows)
        assert replica.execute(query).fetchall() == []
        assert primary.execute(
            "SELECT c.bytes = p.byte_count FROM fenceline.cache c"
            " JOIN fenceline.partitions p USING (table_name, partition_name)"
        ).fetchall() == [(True,)]

    def fetch_pool(name):
        return json.loads(fetch_url(cluster.http_urls[name] + "/status.json"))["pool"]

    wait_until(lambda: fetch_pool("candidate-1")["replica_count"] == 3)
    pool = fetch_pool("candidate-1")
    assert (pool["zone_count"], pool["capacity_bytes"]) == (2, 3 * 64 << 20)
    assert fetch_pool("replica-1") is None
