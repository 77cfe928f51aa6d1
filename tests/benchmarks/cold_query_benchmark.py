"""Counts the refusals of queries over many uncached months, below the store's request limit.

PYTHONPATH=tests python tests/benchmarks/cold_query_benchmark.py --replicas 200 --limit 700
"""

import argparse
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from support.cluster import Cluster

MONTH_COUNT = 120
#: The months of each query. Each has a table of its own.
QUERY_LENGTHS = ([12] * 15 + [MONTH_COUNT]) * 10


def create_tables(connection):
    partitions = ", ".join(
        f"ADD PARTITION p{month} FOR VALUES FROM ({month}) TO ({month + 1})"
        for month in range(MONTH_COUNT)
    )
    for table, length in enumerate(QUERY_LENGTHS):
        connection.execute(
            f"""CREATE TABLE lines_{table} (account int, month int, PRIMARY KEY (account, month))
                PARTITION BY RANGE (month);
            ALTER TABLE lines_{table} {partitions};
            INSERT INTO lines_{table} SELECT 1, n FROM generate_series(0, {length - 1}) n"""
        )


def is_query_refused(connection, table, start_time):
    time.sleep(max(start_time - time.monotonic(), 0))
    try:
        rows = connection.execute(f"SELECT month FROM lines_{table} WHERE account = 1").fetchall()
    except psycopg.errors.SerializationFailure:
        return True
    assert sorted(rows) == [(month,) for month in range(QUERY_LENGTHS[table])]
    return False


def count_requests(cluster):
    return sum(
        sum(counts.values()) for counts in cluster.store.get_statistics()["requests"].values()
    )


def measure_queries(cluster, arguments):
    names = [f"replica-{random.randint(1, arguments.replicas)}" for _ in QUERY_LENGTHS]
    connections = [cluster.connect(name) for name in names]
    cluster.store.set_profile("s3")
    cluster.store.set_request_limit(arguments.limit)
    start_time, initial_count = time.monotonic(), count_requests(cluster)
    tables = range(len(QUERY_LENGTHS))
    month_rate = arguments.load * arguments.limit
    start_times = [start_time + sum(QUERY_LENGTHS[:table]) / month_rate for table in tables]
    with ThreadPoolExecutor(32) as executor:
        refusal_count = sum(executor.map(is_query_refused, connections, tables, start_times))
    request_rate = (count_requests(cluster) - initial_count) / (time.monotonic() - start_time)
    print(f"query_count={len(tables)} {refusal_count=} {month_rate=:.0f} {request_rate=:.0f}")
    for connection in connections:
        connection.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=200)
    parser.add_argument("--limit", type=int, default=3500, help="store requests per second")
    parser.add_argument("--load", type=float, default=0.6, help="months per second, over --limit")
    arguments = parser.parse_args()
    options = ("--disk-cache=0", "--memory-cache=16MiB", f"--store-request-limit={arguments.limit}")
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), *options, replicas=0, zones=3, io_thread_count=1) as cluster,
    ):
        with cluster.connect() as connection:
            create_tables(connection)
        for count in range(0, arguments.replicas, 20):
            cluster.run_command("add-replica", f"--count={min(arguments.replicas - count, 20)}")
        cluster.dsns |= {node["name"]: node["dsn"] for node in cluster.get_status()["nodes"]}
        measure_queries(cluster, arguments)


if __name__ == "__main__":
    main()
