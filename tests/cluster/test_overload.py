"""Offers more uncached lookups than the store allows, and counts what the cluster does."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.waiting import wait_until

REQUEST_LIMIT = 200
PARTITION_COUNT = 64
# On each of three servers. Each client has one lookup in flight, and the servers queue lookups for
# 100 ms of REQUEST_LIMIT, so only the clients beyond about 20 are refused.
CLIENT_COUNT = 16
REFUSAL_COUNT = 200


def run_lookups(cluster, name, keys, counts, stop_event):
    """Counts the answers and the refusals in `counts`. Any other outcome raises."""
    with cluster.connect(name) as connection:
        for key in itertools.cycle(keys):
            if stop_event.is_set():
                return
            try:
                rows = connection.execute("SELECT value FROM cold WHERE key = %s", [key]).fetchall()
                assert rows == [(f"value {key}",)]
                counts["answered"] += 1
            except psycopg.errors.SerializationFailure:
                counts["refused"] += 1


@pytest.mark.emulator
@pytest.mark.uninstrumented(reason="the clients must offer more than the store's limit")
def test_overload_refuses_lookups_but_no_commit(start_cluster):
    options = ("--memory-cache=0", "--disk-cache=0", f"--store-request-limit={REQUEST_LIMIT}")
    cluster = start_cluster(*options, "--retention=1s", "--lease-period=5s", replicas=2)
    writer = cluster.connect()
    partitions = ", ".join(
        f"ADD PARTITION p{key} FOR VALUES FROM ({key}) TO ({key + 1})"
        for key in range(PARTITION_COUNT)
    )
    writer.execute("CREATE TABLE cold (key int PRIMARY KEY, value text) PARTITION BY RANGE (key)")
    writer.execute(f"ALTER TABLE cold {partitions}")
    rows = ", ".join(f"({key}, 'value {key}')" for key in range(PARTITION_COUNT))
    writer.execute(f"INSERT INTO cold VALUES {rows}")
    for name in ("replica-1", "replica-2"):
        cluster.connect_after(writer, name).close()
    earlier_keys = cluster.store.list_keys().keys()
    cluster.store.set_request_limit(REQUEST_LIMIT)

    names = itertools.cycle(["replica-1", "replica-2", "candidate-1"])
    client_counts = [{"answered": 0, "refused": 0} for _ in range(3 * CLIENT_COUNT)]
    stop_event = threading.Event()

    def get_total(outcome):
        return sum(counts[outcome] for counts in client_counts)

    with ThreadPoolExecutor(len(client_counts)) as executor:
        clients = []
        for index, counts in enumerate(client_counts):
            # No two clients have a key in common, since concurrent reads of a key share a request.
            keys = range(index, PARTITION_COUNT, len(client_counts))
            clients.append(
                executor.submit(run_lookups, cluster, next(names), keys, counts, stop_event)
            )
        try:
            wait_until(lambda: get_total("refused") > REFUSAL_COUNT)
            earlier_answer_count = get_total("answered")
            # Each statement raises if it is refused.
            for index in range(5):
                writer.execute(f"CREATE TABLE added_{index} (key int PRIMARY KEY)")
                writer.execute(f"INSERT INTO added_{index} VALUES (1)")
            added_keys = cluster.store.list_keys().keys() - earlier_keys
            garbage_keys = {key for key in added_keys if key.endswith(".parquet")}
            assert len(garbage_keys) == 5
            for index in range(5):
                writer.execute(f"DROP TABLE added_{index}")
            wait_until(lambda: garbage_keys.isdisjoint(cluster.store.list_keys()))
            wait_until(lambda: get_total("answered") > earlier_answer_count + REQUEST_LIMIT)
        finally:
            stop_event.set()
        for client in clients:
            client.result()
