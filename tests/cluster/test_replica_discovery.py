"""What `fenceline.replicas` and `cluster status` tell about each replica."""

import pytest
from psycopg.conninfo import conninfo_to_dict
from support.waiting import wait_until


def get_node(cluster, name):
    return next(node for node in cluster.get_status()["nodes"] if node["name"] == name)


def test_shows_sql_address_and_lag_of_a_delayed_replica(start_cluster):
    cluster = start_cluster("--log-delay=3s")
    options = conninfo_to_dict(get_node(cluster, "replica-1")["dsn"])
    with cluster.connect() as primary:
        query = "SELECT sql_address, lag_seconds FROM fenceline.replicas"
        [(address, _)] = wait_until(lambda: primary.execute(query).fetchall())
        assert address == f"{options['host']}:{options['port']}"
        primary.execute("CREATE TABLE events (id bigint)")

        def commit_and_get_lag():
            primary.execute("INSERT INTO events VALUES (1)")
            return primary.execute("SELECT max(lag_seconds) FROM fenceline.replicas").fetchone()[0]

        wait_until(lambda: (commit_and_get_lag() or 0) > 2)
        wait_until(lambda: primary.execute(f"{query} WHERE lag_seconds < 1").fetchall())


def test_sql_address_option_replaces_the_listener_address(start_cluster):
    with start_cluster("--sql-address=replica.example:6000").connect() as primary:
        query = "SELECT sql_address FROM fenceline.replicas"
        assert wait_until(lambda: primary.execute(query).fetchall()) == [("replica.example:6000",)]


@pytest.mark.emulator
def test_cluster_status_tells_stale_from_down(start_cluster):
    cluster = start_cluster("--max-staleness=2s")
    cluster.send_signal("store")
    cluster.send_signal("candidate-1")
    wait_until(lambda: get_node(cluster, "replica-1")["role"] == "stale")
    assert get_node(cluster, "candidate-1")["role"] == "down"
