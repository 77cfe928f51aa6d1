"""Each server belongs to a zone, which the primary learns from its reports."""

import psycopg
import pytest
from support.cluster import Cluster
from support.waiting import wait_until


@pytest.mark.parametrize(
    ("zone_count", "expected_zones"),
    [(2, ["zone-1", "zone-2", "zone-1"]), (None, ["replica-1", "replica-2", "replica-3"])],
)
def test_spreads_replicas_over_zones(tmp_path, zone_count, expected_zones):
    with Cluster(tmp_path, replicas=3, zones=zone_count) as cluster, cluster.connect() as primary:
        assert [node["zone"] for node in cluster.get_status()["nodes"][1:]] == expected_zones
        query = "SELECT zone FROM fenceline.replicas ORDER BY name"
        wait_until(lambda: [zone for (zone,) in primary.execute(query)] == expected_zones)


def test_added_replicas_continue_the_zones_and_answer(start_cluster):
    cluster = start_cluster(replicas=1, zones=2)
    cluster.run_command("add-replica", "--count", "2")
    added = cluster.get_status()["nodes"][2:]
    assert [(node["name"], node["zone"], node["role"]) for node in added] == [
        ("replica-2", "zone-2", "replica"),
        ("replica-3", "zone-1", "replica"),
    ]
    with psycopg.connect(added[-1]["dsn"]) as replica:
        assert replica.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)
