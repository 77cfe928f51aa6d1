"""Measures the replicas' CPU time for lookups by invoice, alternately on running local clusters.

Usage: python experiments/table_index/measure_lookups.py CLUSTER_DIRECTORY...
Each cluster has the data of `fenceline-bench load`. See journal/merged-index-segments.md.
"""

import json
import random
import subprocess
import sys
from pathlib import Path
from typing import Any

import psycopg

LOOKUP_COUNT = 3000
ROUND_COUNT = 4


def list_replicas(directory: str) -> list[dict[str, Any]]:
    command = ["build/bin/fenceline", "cluster", "status", "--dir", directory, "--json"]
    nodes = json.loads(subprocess.check_output(command))["nodes"]
    return [node for node in nodes if node["name"].startswith("replica")]


def read_cpu_nanoseconds(replicas: list[dict[str, Any]]) -> int:
    paths = (
        path for node in replicas for path in Path(f"/proc/{node['pid']}").glob("task/*/schedstat")
    )
    return sum(int(path.read_text().split()[0]) for path in paths)


def measure_round(directory: str, round_index: int) -> float:
    """Returns the microseconds for each lookup. No invoice is looked up twice."""
    replicas = list_replicas(directory)
    with psycopg.connect(replicas[0]["dsn"], autocommit=True) as connection:
        invoices = connection.execute(
            """SELECT invoice_id, count(*) FROM lines_1
            WHERE billed_on >= '2025-01-01' AND account_id %% 16 = %s GROUP BY 1""",
            [round_index],
        ).fetchall()
        start = read_cpu_nanoseconds(replicas)
        for invoice, line_count in random.sample(invoices, LOOKUP_COUNT):
            lookup = "SELECT * FROM lines_1 WHERE invoice_id = %s ORDER BY line_no"
            assert connection.execute(lookup, [invoice], prepare=True).rowcount == line_count
        return (read_cpu_nanoseconds(replicas) - start) / LOOKUP_COUNT / 1000


if __name__ == "__main__":
    for index in range(ROUND_COUNT):
        print({name: round(measure_round(name, index)) for name in sys.argv[1:]}, flush=True)
