"""Measures how start-up, the bucket and lookups depend on the number of past changes.

Run it as `PYTHONPATH=tests python -m faults.measure_growth`.
"""

import contextlib
import random
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.deployment import Deployment
from faults.fault_steps import list_slot_keys, wait_for_collection
from support.waiting import wait_until

TABLE_COUNT = 50
CONNECTION_COUNT = 100
CHANGE_COUNTS = (1_000, 10_000, 100_000)
INSERT_COUNT = 10_000
LOOKUP_COUNT = 2_000
ROUND_COUNT = 3
# The default checkpoint interval, and one fence for each start of the candidate.
MAX_SLOT_COUNT = 64 + 1 + len(CHANGE_COUNTS) * ROUND_COUNT


def execute_concurrently(deployment, statements):
    def execute_share(index):
        with deployment.connect() as connection:
            for statement in statements[index::CONNECTION_COUNT]:
                connection.execute(statement)

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        list(executor.map(execute_share, range(CONNECTION_COUNT)))


def measure_cold_start(server):
    server.kill()
    shutil.rmtree(server.cache_directory)
    start_time = time.monotonic()
    server.restart()
    return time.monotonic() - start_time


def print_start_up_figures(deployment):
    tables = [f"counter_{index}" for index in range(TABLE_COUNT)]
    with deployment.connect() as connection:
        for table in tables:
            connection.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, value bigint)")
            connection.execute(f"INSERT INTO {table} SELECT generate_series(1, 100), 0")
    previous_count = 0
    for change_count in CHANGE_COUNTS:
        statements = [
            f"UPDATE {random.choice(tables)} SET value = value + 1 WHERE id = {index % 100 + 1}"
            for index in range(previous_count, change_count)
        ]
        execute_concurrently(deployment, statements)
        previous_count = change_count
        wait_for_collection(deployment)
        wait_until(lambda: len(list_slot_keys(deployment.store)) <= MAX_SLOT_COUNT)
        sizes = deployment.store.list_keys()
        print(f"changes={change_count} objects={len(sizes)} bytes={sum(sizes.values())}")
        for server in deployment.servers.values():
            durations = sorted(measure_cold_start(server) for _ in range(ROUND_COUNT))
            print(f"  start of {server.name}:", *(f"{duration:.2f} s" for duration in durations))
        deployment.wait_for_primary()
        with deployment.connect() as connection:
            sums = [connection.execute(f"SELECT sum(value) FROM {table}") for table in tables]
            assert sum(cursor.fetchone()[0] for cursor in sums) == change_count


def measure_lookups(connection, table, row_ids):
    durations = []
    for row_id in row_ids:
        start_time = time.perf_counter()
        cursor = connection.execute(f"SELECT note FROM {table} WHERE id = %s", [row_id])
        durations.append(time.perf_counter() - start_time)
        assert cursor.fetchall() == [(f"note {row_id}",)]
    return statistics.median(durations)


def print_lookup_figures(deployment):
    row_ids = random.sample(range(10**9), INSERT_COUNT)
    rows = [f"({row_id}, 'note {row_id}')" for row_id in row_ids]
    tables = ("single_inserts", "bulk_load")
    with deployment.connect() as connection:
        for table in tables:
            connection.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, note text)")
        execute_concurrently(deployment, [f"INSERT INTO single_inserts VALUES {r}" for r in rows])
        connection.execute(f"INSERT INTO bulk_load VALUES {', '.join(rows)}")
    wait_for_collection(deployment)
    (replica,) = deployment.replicas
    # Without the primary, every read is a store request and none goes to a peer's cache.
    deployment.candidates[0].kill()
    for table in tables * ROUND_COUNT:
        measure_cold_start(replica)
        rule = deployment.store.add_fault(
            "error", key="*/objects/*", access_key="replica*", skip=10**9
        )
        with deployment.connect(replica.name) as connection:
            measure_lookups(connection, table, row_ids[:1])
            first_count = deployment.store.get_fault(rule)["matched"]
            median = measure_lookups(connection, table, random.sample(row_ids, LOOKUP_COUNT))
        print(
            f"{table}: first_lookup_requests={first_count} "
            f"total_requests={deployment.store.get_fault(rule)['matched']} "
            f"median={median * 1e6:.0f} us"
        )


if __name__ == "__main__":
    for print_figures in (print_lookup_figures, print_start_up_figures):
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
            deployment = Deployment(Path(directory), "--retention=1s", candidates=1, replicas=1)
            stack.callback(deployment.stop)
            deployment.start()
            print_figures(deployment)
