#!/usr/bin/env python3
"""Runs the fuzzers of tests/fuzz in parallel. Equal arguments give equal inputs."""

import argparse
import codecs
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parent.parent / "tests"
RUN_COUNTS = {
    "column_chunk": 100_000,
    "copy": 100_000,
    "derived_entry": 50_000,
    "fragment_request": 50_000,
    "import": 10_000,
    "key_counts": 100_000,
    "packed_page": 50_000,
    "pattern": 20_000,
    "peer_message": 30_000,
    "peer_request": 30_000,
    "proxy": 50_000,
    "query": 30_000,
    "session_relay": 100_000,
    "statement": 50_000,
    "stored_object": 50_000,
    "value_format": 30_000,
    "values_list": 50_000,
    "wire_protocol": 300_000,
}
SQL_SEED_PATTERNS = {"query": "cluster/sql/*.sql", "statement": "cluster/statement_scripts/*.sql"}


def read_seeds(name: str) -> list[bytes]:
    """Each line is one seed. Lines in tests/fuzz/seeds have Python's backslash escapes."""
    seeds = []
    for path in TESTS_DIRECTORY.glob(f"fuzz/seeds/{name}.txt"):
        for line in path.read_bytes().splitlines():
            seeds.append(codecs.decode(line, "unicode_escape").encode("latin-1"))
    if name in SQL_SEED_PATTERNS:
        for path in sorted(TESTS_DIRECTORY.glob(SQL_SEED_PATTERNS[name])):
            seeds += path.read_bytes().splitlines()
    return seeds or [bytes(range(256))]


def run_fuzzer(name: str, arguments: argparse.Namespace) -> bool:
    program = arguments.build_directory / "fuzzers" / f"{name}_fuzzer"
    options = [f"-seed={arguments.seed}", "-max_len=512", f"-artifact_prefix={program}-"]
    if arguments.seconds:
        options += [f"-max_total_time={arguments.seconds}", "-timeout=20"]
    else:
        # The operands of comparisons include addresses, which differ between runs.
        options += [f"-runs={RUN_COUNTS[name]}", "-use_cmp=0", "-use_memmem=0"]
    with tempfile.TemporaryDirectory() as seed_directory:
        paths = []
        for index, seed in enumerate(read_seeds(name)):
            paths.append(f"{seed_directory}/{index}")
            Path(paths[-1]).write_bytes(seed)
        Path(seed_directory, "list").write_text(",".join(paths))
        result = subprocess.run(
            [program, *options, f"-seed_inputs=@{seed_directory}/list"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
    lines = result.stdout.splitlines()
    if result.returncode == 0:
        print(f"{name}: {next(line for line in lines if 'DONE' in line)}; {lines[-1]}")
    else:
        report = [line for line in lines if not line.startswith("#")]
        print(f"{name}: FAILED", *report[-100:], sep="\n")
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("names", nargs="*", choices=RUN_COUNTS, help="default: all")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, help="run this long, and not reproducibly")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(os.process_cpu_count()) as pool:
        results = pool.map(lambda name: run_fuzzer(name, arguments), arguments.names or RUN_COUNTS)
        return 0 if all(list(results)) else 1


if __name__ == "__main__":
    sys.exit(main())
