"""Counts the user-mode instructions of a cached lookup on a replica's I/O thread, with Callgrind.

Usage: PYTHONPATH=tests python tests/benchmarks/count_lookup_instructions.py FENCELINE_PROGRAM
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg
from support.cluster import Cluster
from support.server import REPLICA_KEYS, Server, get_store_arguments

QUERY_COUNT = 1000
LOOKUP = "SELECT id, customer_id, total FROM invoices WHERE id = "
MODES = {
    "prepared": lambda client, key: client.execute(LOOKUP + "%s", [key], prepare=True),
    "unnamed": lambda client, key: client.execute(LOOKUP + "%s", [key], prepare=False),
    "repeated_text": lambda client, _: client.execute(LOOKUP + "7", prepare=False),
    "new_literal": lambda client, key: client.execute(f"{LOOKUP}{key}", prepare=False),
}


def count_instructions(server, client, run_query, directory):
    def control_callgrind(option):
        command = ["callgrind_control", option, str(server.process.pid)]
        subprocess.run(command, check=True, capture_output=True)

    for key in range(QUERY_COUNT, QUERY_COUNT + 100):
        run_query(client, key)
    control_callgrind("--instr=on")
    control_callgrind("--zero")
    for key in range(QUERY_COUNT):
        assert run_query(client, key).rowcount == 1
    control_callgrind("--dump")
    counts = []
    for path in directory.glob("profile.*"):
        text = path.read_text()
        path.unlink()
        if "QueryHandler" in text:
            counts.append(int(re.search(r"^totals: (\d+)", text, re.MULTILINE)[1]))
    return max(counts) // QUERY_COUNT


def main(program, directory):
    wrapper = directory / "fenceline"
    wrapper.write_text(
        "#!/bin/sh\nexec valgrind --tool=callgrind --instr-atstart=no --separate-threads=yes "
        f'--callgrind-out-file={directory}/profile {program} "$@"\n'
    )
    wrapper.chmod(0o755)
    with Cluster(directory / "cluster", replicas=0) as cluster, cluster.connect() as writer:
        writer.execute(
            """CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id int, total numeric(12, 2));
            INSERT INTO invoices SELECT g, g, g FROM generate_series(0, 1999) g"""
        )
        arguments = [*get_store_arguments(cluster), "--role=replica"]
        with Server(directory, *arguments, bin_directory=directory, **REPLICA_KEYS) as server:
            server.wait_until_ready()
            client = psycopg.connect(server.dsn, password=writer.info.password, autocommit=True)
            for mode, run_query in MODES.items():
                print(f"{mode}={count_instructions(server, client, run_query, directory)}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(sys.argv[1]).resolve(), Path(temporary_directory))
