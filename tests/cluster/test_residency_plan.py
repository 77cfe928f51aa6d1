"""The primary plans what the pool holds, from the replicas' reports."""

import json

from support.planned_table import (
    MONTH_COUNT,
    POOL_OPTIONS,
    check_lookups,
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
