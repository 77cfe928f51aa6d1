"""The metric and the log of where statements wait."""

import json

import pytest
from support.planned_table import get_metric
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

REASONS = ["queue", "replay", "peer", "disk", "quota", "store"]


def fetch_waits(cluster, name, suffix):
    metrics = fetch_metrics(cluster.http_urls[name])
    prefix = f"fenceline_statement_wait_seconds_{suffix}"
    return {reason: metrics[f'{prefix}{{reason="{reason}"}}'] for reason in REASONS}


def create_table(client, name):
    client.execute(f"CREATE TABLE {name} (id integer PRIMARY KEY, note text)")
    client.execute(f"INSERT INTO {name} SELECT g, md5(g::text) FROM generate_series(1, 9000) g")


def test_counts_the_store_reads_of_an_owner_at_the_asking_server(start_cluster):
    cluster = start_cluster("--slice-reads=always", "--warm-cache=false", replicas=2)
    writer = cluster.connect()
    table_count = 12
    for index in range(table_count):
        create_table(writer, f"t{index}")
    for name in ["replica-1", "replica-2"]:
        wait_until(lambda name=name: get_metric(cluster, name, "fenceline_cache_members") == 2)
    reader = cluster.connect_after(writer)
    reader.execute("SET log_min_duration_statement = 0")
    before = fetch_waits(cluster, "replica-1", "count")
    for index in range(table_count):
        assert reader.execute(f"SELECT id FROM t{index} WHERE id = 7").fetchall() == [(7,)]
    after = fetch_waits(cluster, "replica-1", "count")
    assert after["store"] - before["store"] == table_count
    assert after["peer"] > before["peer"]
    assert fetch_waits(cluster, "replica-2", "count")["store"] == 0
    total = fetch_metrics(cluster.http_urls["replica-1"])["fenceline_statement_seconds_sum"]
    assert 0 < sum(fetch_waits(cluster, "replica-1", "sum").values()) <= total

    lines = (cluster.directory / "replica-1/output.log").read_text().splitlines()
    logged = [json.loads(line)["message"] for line in lines if " waits: " in line]
    misses = [line for line in logged if " store=" in line and "store_requests=0" not in line]
    assert len(misses) == table_count

    # A result that is in memory waits for nothing.
    assert reader.execute("SELECT id FROM t0 WHERE id = 7").fetchall() == [(7,)]
    assert fetch_waits(cluster, "replica-1", "count") == after


def test_counts_the_store_reads_of_the_general_engine_of_copy_and_of_a_write(start_cluster):
    cluster = start_cluster("--memory-cache=0", "--disk-cache=0", replicas=0)
    create_table(cluster.connect(), "t")
    for sql in ["SELECT max(md5(note)) FROM t", "COPY t TO STDOUT", "DELETE FROM t WHERE id = 7"]:
        before = fetch_waits(cluster, "candidate-1", "count")
        assert cluster.run_psql(sql).stderr == ""
        assert fetch_waits(cluster, "candidate-1", "count")["store"] > before["store"], sql


def test_counts_a_wait_for_the_log(cluster):
    with cluster.connect("replica-1") as reader:
        reader.execute("SET fenceline.read_consistency = 'latest'")
        before = fetch_waits(cluster, "replica-1", "count")
        reader.execute("SELECT count(*) FROM pg_class")
        assert fetch_waits(cluster, "replica-1", "count")["replay"] == before["replay"] + 1
