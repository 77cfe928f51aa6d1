"""Measures undo, a backup's lag and its promotion at two sizes, and a compressed year of jobs.

Run it as `PYTHONPATH=tests python -m faults.measure_backup`, with `sizes` or `year`.
"""

import contextlib
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.backup import Backup, parse_report
from support.cluster import Cluster
from support.programs import BIN_DIRECTORY
from support.server import fetch_metrics
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

PARTITION_COUNTS = (12, 120)
PARTITION_ROW_COUNT = 400_000
ROUND_COUNT = 3
CORRECTION_SESSION_COUNT = 20
CORRECTION_SECONDS = 30
JOB_COUNT = 365 * 24
JOB_TABLE_COUNT = 8


def measure_duration(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return round(time.monotonic() - start_time, 2)


def load_lines(connection, partition_count):
    connection.execute(
        """CREATE TABLE lines (month int, id int, amount int, note text, PRIMARY KEY (id, month))
        PARTITION BY LIST (month)"""
    )
    for month in range(partition_count):
        connection.execute(
            f"""ALTER TABLE lines ADD PARTITION p{month} FOR VALUES IN ({month});
            INSERT INTO lines SELECT {month}, n, 0, md5(n::text)
            FROM generate_series(1, {PARTITION_ROW_COUNT}) n"""
        )


def print_undo_durations(connection, partition_count):
    for mistake, scope in (
        ("DROP TABLE lines", ""),
        ("ALTER TABLE lines DROP PARTITION p0", "PARTITION p0"),
    ):
        durations = []
        for _ in range(ROUND_COUNT):
            (lsn,) = connection.execute("SELECT fenceline_replay_lsn()").fetchone()
            connection.execute(mistake)
            undo = f"RESTORE TABLE lines {scope} FOR SYSTEM_VERSION AS OF {lsn}"
            durations.append(measure_duration(connection.execute, undo))
        print(f"  RESTORE TABLE {scope}: seconds={durations}")
    (row_count,) = connection.execute("SELECT count(*) FROM lines").fetchone()
    assert row_count == partition_count * PARTITION_ROW_COUNT


def correct_rows(cluster, partition_count):
    with cluster.connect() as connection:
        time.sleep(random.random())
        for _ in range(CORRECTION_SECONDS):
            key = random.randrange(partition_count), random.randint(1, PARTITION_ROW_COUNT)
            update = "UPDATE lines SET amount = amount + 1 WHERE month = %s AND id = %s"
            time.sleep(max(1 - measure_duration(connection.execute, update, key), 0))


def print_lag(cluster, backup, partition_count):
    def fetch_lag():
        return fetch_metrics(cluster.http_urls["candidate-1"])["fenceline_backup_lag_seconds"]

    lags = []
    with backup.start_backup("--follow"), ThreadPoolExecutor(CORRECTION_SESSION_COUNT) as executor:
        time.sleep(2)
        sessions = [
            executor.submit(correct_rows, cluster, partition_count)
            for _ in range(CORRECTION_SESSION_COUNT)
        ]
        wait_until(lambda: lags.append(fetch_lag()) or all(s.done() for s in sessions), 600)
    lags.sort()
    print(f"  lag: median_seconds={lags[len(lags) // 2]:.2f} max_seconds={lags[-1]:.2f}")


def print_size_figures(directory, partition_count):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(directory / "cluster", replicas=0))
        target = stack.enter_context(StoreEmulator(BIN_DIRECTORY, directory / "target", "s3"))
        connection = stack.enter_context(cluster.connect())
        backup = Backup(cluster, endpoint=target.endpoint)
        del backup.environment["FENCELINE_LISTING_DELAY"]
        load_lines(connection, partition_count)
        cluster.store.set_profile("s3")
        print(f"partitions={partition_count}")
        duration = measure_duration(lambda: print(" ", parse_report(backup.run_backup())))
        print(f"  first copy: seconds={duration}")
        print_undo_durations(connection, partition_count)
        print_lag(cluster, backup, partition_count)
        parse_report(backup.run_backup())
        options = ("reincarnate", "--max-verified-size=0")
        duration = measure_duration(lambda: parse_report(backup.run_offline_command(*options)))
        print(f"  promotion: seconds={duration} objects={len(backup.list_keys('objects/'))}")
        with backup.connect("candidate") as promoted:
            (total,) = promoted.execute("SELECT sum(amount) FROM lines").fetchone()
        assert total == CORRECTION_SESSION_COUNT * CORRECTION_SECONDS


def run_jobs(cluster, table_index, job_count):
    with cluster.connect() as connection:
        for _ in range(job_count):
            connection.execute(
                f"""CREATE TABLE staging_{table_index} (LIKE lines_{table_index});
                INSERT INTO staging_{table_index} VALUES (0)"""
            )
            connection.execute(
                f"""ALTER TABLE lines_{table_index} EXCHANGE PARTITION p0
                WITH TABLE staging_{table_index}; DROP TABLE staging_{table_index}"""
            )


def print_year_figures(directory):
    """The history's period is scaled with the jobs, so that it holds a few hundred of them."""
    options = ("--history-retention=5s", "--retention=1s", "--memory-cache=8MiB")
    with Cluster(directory / "cluster", *options) as cluster, ThreadPoolExecutor() as executor:
        source = Backup(cluster, "database")
        with cluster.connect() as connection:
            for index in range(JOB_TABLE_COUNT):
                connection.execute(
                    f"""CREATE TABLE lines_{index} (month int) PARTITION BY LIST (month);
                    ALTER TABLE lines_{index} ADD PARTITION p0 FOR VALUES IN (0)"""
                )
        for month in range(1, 13):
            tables = range(JOB_TABLE_COUNT)
            list(executor.map(lambda index: run_jobs(cluster, index, JOB_COUNT // 12), tables))
            with source.start_server("replica") as server:
                duration = measure_duration(server.wait_until_ready)
            paths = (Path(f"/proc/{cluster.get_process_id(name)}/statm") for name in cluster.dsns)
            sizes = [int(path.read_text().split()[1]) >> 8 for path in paths]
            print(f"month={month} resident_mib={sizes} start_seconds={duration}", flush=True)


if __name__ == "__main__":
    for count in PARTITION_COUNTS if sys.argv[1] == "sizes" else [0]:
        with tempfile.TemporaryDirectory() as name:
            print_size_figures(Path(name), count) if count else print_year_figures(Path(name))
