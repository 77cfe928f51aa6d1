"""The metrics for latency and lag, and the data of the status page."""

import base64
import json
import urllib.error
import urllib.request

import pytest
from support.server import REPLICA_KEYS, Server, fetch_metrics, fetch_url, get_store_arguments
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


def test_counts_latency_of_simple_and_extended_requests(cluster):
    url = cluster.http_urls["replica-1"]
    with cluster.connect("replica-1", prepare_threshold=None) as client:
        before = fetch_metrics(url)
        for number in range(10):
            client.execute("SELECT 1")
            client.execute("SELECT %s::integer", [number])
        after = fetch_metrics(url)
    for suffix in ("count", 'bucket{le="+Inf"}'):
        name = f"fenceline_statement_seconds_{suffix}"
        assert after[name] - before[name] == 20
    assert after["fenceline_statement_seconds_sum"] > before["fenceline_statement_seconds_sum"]


def test_reports_lag_until_the_follower_leaves(cluster, tmp_path):
    lag_name = 'fenceline_follower_lag_commits{follower="late \\"one\\""}'
    url = cluster.http_urls["candidate-1"]
    arguments = ["--role=replica", '--name=late "one"', "--log-delay=1h"]
    keys = {**REPLICA_KEYS, "AWS_ACCESS_KEY_ID": "replica-late"}
    with Server(tmp_path, *arguments, *get_store_arguments(cluster), **keys) as server:
        server.wait_until_ready()
        wait_until(lambda: fetch_metrics(url).get(lag_name) == 0)
        outage = cluster.store.add_fault("error", access_key="replica-late", key="*/log/*")
        wait_until(lambda: cluster.store.get_fault(outage)["injected"])
        with cluster.connect() as client:
            for number in range(3):
                client.execute(f"CREATE TABLE t{number} (id integer PRIMARY KEY)")
        wait_until(lambda: fetch_metrics(url).get(lag_name) == 3)
        cluster.store.remove_fault(outage)
        wait_until(lambda: fetch_metrics(url).get(lag_name) == 0)
    wait_until(lambda: lag_name not in fetch_metrics(url))


@pytest.mark.parametrize("path", ["/", "/status.json", "/metrics?format=text"])
def test_requires_the_http_password(cluster, tmp_path, path):
    arguments = ["--role=replica", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, FENCELINE_HTTP_PASSWORD="x", **REPLICA_KEYS) as server:
        server.wait_until_ready()
        with pytest.raises(urllib.error.HTTPError, match="401"):
            fetch_url(server.http_url + path)
        headers = {"Authorization": b"Basic " + base64.b64encode(b"fenceline:x")}
        assert fetch_url(urllib.request.Request(server.http_url + path, headers=headers))


def test_samples_the_store_budget(cluster):
    def fetch_budgets():
        status = json.loads(fetch_url(cluster.http_urls["candidate-1"] + "/status.json"))
        return [sample["budget"] for sample in status["store_samples"]]

    wait_until(lambda: fetch_budgets().count(3500) >= 2)
