"""Measures transactions that each correct one row of a partition, and checks their sum.

PYTHONPATH=tests python tests/benchmarks/correction_benchmark.py --sessions 512 32
"""

import argparse
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from support.cluster import Cluster
from support.programs import REFERENCE_BIN_DIRECTORY

LINES_PER_ACCOUNT = 20
SCHEMA = """CREATE TABLE lines (account bigint, day date, line int, invoice bigint, amount bigint,
        corrections bigint, memo text, PRIMARY KEY (account, day, line)) PARTITION BY RANGE (day);
    ALTER TABLE lines ADD PARTITION january FOR VALUES FROM ('2026-01-01') TO ('2026-02-01');
    CREATE INDEX ON lines (invoice);
    INSERT INTO lines SELECT n / {lines}, '2026-01-15', n % {lines}, n / {lines} * 7919 % 1000003,
        random() * 100000, 0, md5(n::text) FROM generate_series(0::bigint, {row_count} - 1) n"""
CORRECTION = """UPDATE lines SET corrections = corrections + 1
    WHERE account = :row / {lines} AND day = '2026-01-15' AND line = :row % {lines};"""
DISTRIBUTIONS = {
    "uniform": "random(0, {row_count} - 1)",
    "zipfian": "permute(random_zipfian(0, {row_count} - 1, 1.001), {row_count})",
    "one-row": "0",
}


def sum_counters(counters_by_access_key, name):
    return sum(counters.get(name, 0) for counters in counters_by_access_key.values())


def measure_run(cluster, directory, arguments, session_count):
    """Returns the number of commits."""
    body = CORRECTION if arguments.autocommit else f"BEGIN;\n{CORRECTION}\nCOMMIT;"
    script = f"\\set row {DISTRIBUTIONS[arguments.distribution]}\n{body}"
    before = cluster.store.get_statistics()
    subprocess.run(
        [REFERENCE_BIN_DIRECTORY / "pgbench", "-n", "-f-", f"-c{session_count}", "-j2", "-l"]
        + [f"-T{arguments.seconds}", f"--log-prefix={directory}/latencies", cluster.primary_dsn]
        + ([f"--rate={arguments.rate}"] if arguments.rate else []),
        input=script.format(lines=LINES_PER_ACCOUNT, row_count=arguments.rows).encode(),
        stdout=subprocess.DEVNULL,
        check=True,
    )
    after = cluster.store.get_statistics()
    latencies_ms, start_times, end_times = [], [], []
    for path in directory.glob("latencies*"):
        for line in path.read_text().splitlines():
            latency_us, _, end_s, end_us = map(int, line.split()[2:6])
            latencies_ms.append(latency_us / 1000)
            end_times.append(end_s + end_us / 1e6)
            start_times.append(end_times[-1] - latency_us / 1e6)
        path.unlink()
    # pgbench's own duration includes its logins, and excludes the wait for its last commits.
    elapsed_s = max(end_times) - min(start_times)
    count, percentiles = len(latencies_ms), statistics.quantiles(latencies_ms, n=100)
    uploaded_size = sum_counters(after["bytes"], "uploaded") - sum_counters(
        before["bytes"], "uploaded"
    )
    put_count = sum_counters(after["requests"], "PUT") - sum_counters(before["requests"], "PUT")
    get_count = sum_counters(after["requests"], "GET") - sum_counters(before["requests"], "GET")
    print(
        f"sessions={session_count} transactions_per_s={count / elapsed_s:.0f} "
        f"p50_ms={percentiles[49]:.0f} p99_ms={percentiles[98]:.0f} "
        f"uploaded_kb_each={uploaded_size / count / 1000:.0f} puts_each={put_count / count:.2f} "
        f"gets_each={get_count / count:.2f}",
        flush=True,
    )
    return count


def measure_cold_scan(cluster, label):
    cluster.stop()
    cluster.start()
    with cluster.connect() as connection:
        before, start_time = cluster.store.get_statistics(), time.monotonic()
        connection.execute("SELECT max(memo), sum(amount), sum(account) FROM lines")
        elapsed_s, after = time.monotonic() - start_time, cluster.store.get_statistics()
        (size,) = connection.execute("SELECT byte_count FROM fenceline.tables").fetchone()
    get_count = sum_counters(after["requests"], "GET") - sum_counters(before["requests"], "GET")
    print(f"{label}: stored_mb={size / 1e6:.1f} scan_ms={elapsed_s * 1000:.0f} gets={get_count}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, nargs="+", default=[512])
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--rate", type=int, help="transactions per second; default: no limit")
    parser.add_argument("--distribution", choices=DISTRIBUTIONS, default="uniform")
    parser.add_argument("--autocommit", action="store_true")
    parser.add_argument("--cold-scans", action="store_true", help="also measure the compaction")
    arguments = parser.parse_args()
    threads = {"io_thread_count": 4, "compute_thread_count": 8}
    options, replica_count = (["--disk-cache=0"], 0) if arguments.cold_scans else ([], 1)
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(
            Path(name), *options, replicas=replica_count, store_profile="s3", **threads
        ) as cluster,
    ):
        with cluster.connect() as connection:
            connection.execute(SCHEMA.format(lines=LINES_PER_ACCOUNT, row_count=arguments.rows))
        if arguments.cold_scans:
            measure_cold_scan(cluster, "fresh")
        count = sum(measure_run(cluster, Path(name), arguments, n) for n in arguments.sessions)
        if arguments.cold_scans:
            measure_cold_scan(cluster, f"after {count} corrections")
            time.sleep(60)
            measure_cold_scan(cluster, "a minute later")
        with cluster.connect() as connection:
            query = "SELECT count(*), sum(corrections) FROM lines"
            assert connection.execute(query).fetchone() == (arguments.rows, count)


if __name__ == "__main__":
    main()
