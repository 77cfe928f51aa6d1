#!/usr/bin/env python3
"""Counts the store reads on demand of workloads of several shapes, beside each one's floor.

The pool's disks hold 30% of the data, as in `month-end`. Every answer is checked.
"""

import argparse
import collections
import contextlib
import functools
import json
import multiprocessing
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

import psycopg
from shape_workloads import SHAPES, Query, Shape, Traffic
from support.cluster_supervisor import supervise_cluster

type Status = dict[str, Any]

REPLICA_COUNT = 3
CLIENT_COUNT = 6
POOL_SHARE = 0.3
#: The floor's pool holds the columns of the totals at this share of a partition's size, and caches
#: a miss in units of this many rows of an account.
NARROW_SHARE = 1 / 8
CACHED_ROW_COUNT = 1024
FILL_SECONDS = 5


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, name: str, *options: str) -> Iterator[Status]:
    program, directory = arguments.bin / "fenceline", arguments.directory / name
    address = (f"--host={arguments.host}", f"--base-port={arguments.base_port}")
    with supervise_cluster(
        program, directory, "--store-profile=fast", "--standbys=0", *address, *options
    ):
        command = [program, "cluster", "status", f"--dir={directory}", "--json"]
        yield json.loads(subprocess.check_output(command))


def load_table(arguments: argparse.Namespace, name: str) -> dict[int, int]:
    """Returns the size of each partition."""
    with (
        run_cluster(arguments, name, "--replicas=0") as status,
        psycopg.connect(status["primary_dsn"]) as primary,
    ):
        for statement in SHAPES[name].list_load_statements():
            primary.execute(statement.encode())
        primary.commit()
        rows = primary.execute("SELECT partition_name, byte_count FROM fenceline.partitions")
        return {int(partition[1:]): size for partition, size in rows}


def check_queries(name: str, dsn: str, queries: list[Query]) -> None:
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=0) as connection:
        for query in queries:
            rows = None
            while rows is None:
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    rows = connection.execute(query.text.encode(), query.parameters).fetchall()
            if rows != SHAPES[name].compute_answer(query):
                raise AssertionError(f"wrong answer to {query.text} with {query.parameters}")


def count_demand_reads(replicas: list[Status]) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    signs = {"requests": 1, "fill_requests": -1, "hedges": -1}
    count = 0.0
    for replica in replicas:
        with opener.open(replica["http_url"] + "/metrics") as response:
            samples = dict(
                line.rpartition(" ")[::2] for line in response.read().decode().split("\n")
            )
        for metric, sign in signs.items():
            count += sign * float(samples.get(f"fenceline_store_{metric}_total", 0))
    return count


def compute_floors(
    shape: Shape, sizes: dict[int, int], warm_up: list[Query], measured: list[Query]
) -> collections.Counter[str]:
    """Returns the requests of each kind of query in an ideal pool.

    That pool spends all its space on one copy of the groups of columns with the most reads for
    each byte. Metadata and earlier misses take no space, and a miss takes one request for each
    partition. A batch reads its partitions in advance.
    """
    read_counts = collections.Counter(
        (partition, query.kind.endswith("totals"))
        for query in measured
        if "batch" not in query.kind
        for partition in {shape.get_partition(*run[:2]) for run in query.runs}
    )

    def get_size(group: tuple[int, bool]) -> float:
        return sizes[group[0]] * (NARROW_SHARE if group[1] else 1)

    resident: set[tuple[int, bool]] = set()
    free_size = POOL_SHARE * sum(sizes.values())
    for group in sorted(read_counts, key=lambda group: -read_counts[group] / get_size(group)):
        narrow = (group[0], True)
        size = get_size(group) - (get_size(narrow) if narrow in resident else 0)
        if size <= free_size:
            free_size -= size
            resident |= {group, narrow}
    cached: set[tuple[int, int, int]] = set()
    floors: collections.Counter[str] = collections.Counter()
    for index, query in enumerate(warm_up + measured):
        missed = set()
        for account, period, ordinals in query.runs:
            partition = shape.get_partition(account, period)
            units = {(account, period, ordinals[end] // CACHED_ROW_COUNT) for end in (0, -1)}
            if (partition, query.kind.endswith("totals")) not in resident and units - cached:
                missed.add(partition)
                cached |= units if query.kind != "export" else set()
        if index >= len(warm_up) and "batch" not in query.kind:
            floors[query.kind] += len(missed)
    return floors


def measure_shape(arguments: argparse.Namespace, name: str) -> None:
    shape = SHAPES[name]
    sizes = load_table(arguments, name)
    disk_size = int(POOL_SHARE * sum(sizes.values()) / REPLICA_COUNT) >> 10
    traffic = Traffic(shape, arguments.seed)
    warm_up = traffic.draw_queries(arguments.warm_up_queries)
    measured = traffic.draw_queries(arguments.queries)
    options = (
        *(f"--replicas={REPLICA_COUNT}", "--zones=3", f"--disk-cache={disk_size}KiB"),
        *(f"--memory-cache={disk_size // 4}KiB", "--", "--io-threads=2", "--compute-threads=2"),
    )
    read_counts: dict[str, float] = dict.fromkeys(shape.mix, 0)
    with (
        multiprocessing.Pool(CLIENT_COUNT) as clients,
        run_cluster(arguments, name, *options) as status,
    ):
        replicas = [node for node in status["nodes"] if node["role"] == "replica"]

        def run_queries(queries: list[Query]) -> None:
            shares = (
                (replicas[index % REPLICA_COUNT]["dsn"], queries[index::CLIENT_COUNT])
                for index in range(CLIENT_COUNT)
            )
            clients.starmap(functools.partial(check_queries, name), shares)

        for part in (warm_up[: len(warm_up) // 4], warm_up[len(warm_up) // 4 :]):
            time.sleep(FILL_SECONDS)
            run_queries(part)
        # Each round is sorted by kind, so that the counters can be read between the kinds.
        round_size = len(measured) // 4
        for start in range(0, len(measured), round_size):
            for kind in shape.mix:
                read_counts[kind] -= count_demand_reads(replicas)
                run_queries(
                    [query for query in measured[start:][:round_size] if query.kind == kind]
                )
                read_counts[kind] += count_demand_reads(replicas)
        with psycopg.connect(status["primary_dsn"]) as primary:
            copies = [
                row[0] for row in primary.execute("SELECT target_copies FROM fenceline.cache")
            ]
    floors = compute_floors(shape, sizes, warm_up, measured)
    plan = f"{copies.count(2)} whole partitions are resident twice, and {copies.count(1)} once"
    print(f"{name}: {sum(sizes.values()) / 1e6:.0f} MB; {plan}")
    rows = [(kind, count, floors[kind]) for kind, count in read_counts.items()]
    for kind, count, floor in [*rows, ("all", sum(read_counts.values()), floors.total())]:
        print(f"  {kind:20}{count / len(measured):8.4f}   floor {floor / len(measured):.4f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[1] / "build/bin")
    parser.add_argument("--host", default="127.0.0.1", help="a loopback address")
    parser.add_argument("--base-port", type=int, default=5433)
    parser.add_argument("--warm-up-queries", type=int, default=30_000)
    parser.add_argument("--queries", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for name in arguments.shapes:
        with tempfile.TemporaryDirectory() as directory:
            arguments.directory = Path(directory)
            measure_shape(arguments, name)


if __name__ == "__main__":
    main()
