"""The primary shows the store requests on demand, and what a larger pool would save."""

import json

from support.planned_table import MONTH_COUNT, POOL_OPTIONS, check_lookups, create_lines
from support.server import fetch_url
from support.waiting import wait_until


def test_attributes_requests_to_their_table_and_estimates_savings(start_cluster):
    cluster = start_cluster(*POOL_OPTIONS, replicas=2)
    create_lines(cluster)
    primary = cluster.connect()
    primary.execute("CREATE TABLE unread (key integer PRIMARY KEY)")
    check_lookups(cluster, [0, MONTH_COUNT // 2])

    query = "SELECT table_name FROM fenceline.store_requests WHERE saved_by_double_capacity > 0"
    assert wait_until(lambda: primary.execute(query).fetchall()) == [("lines",)]
    query = (
        "SELECT disk_cache_bytes FROM fenceline.cache_sizing"
        " WHERE capacity_factor = 4 AND replica_count = 8 AND saved_requests_per_second > 0"
    )
    assert wait_until(lambda: primary.execute(query).fetchall()) == [(8 << 20,)]
    pool = json.loads(fetch_url(cluster.http_urls["candidate-1"] + "/status.json"))["pool"]
    assert "lines" in [table["table_name"] for table in pool["store_requests"]]
    assert [option["capacity_factor"] for option in pool["sizing"]] == [1, 1.25, 1.5, 2, 4]
    assert cluster.connect("replica-1").execute("TABLE fenceline.cache_sizing").fetchall() == []
