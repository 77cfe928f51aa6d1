"""Upgrades a cluster under load, kills each step of the migration, and checks every row.

Run it as `PYTHONPATH=tests python -m faults.check_upgrade OLD_BIN_DIRECTORY`. It follows the
steps of CHANGELOG.md, and fails on a wrong answer, a lost row, or an error that is not retryable.
"""

import argparse
import contextlib
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from psycopg.conninfo import make_conninfo
from support.cluster import ENVIRONMENT
from support.format_fixture import get_store_arguments
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.server import Server
from support.statements import copy_out
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

CANDIDATES = ("candidate-1", "candidate-2", "candidate-3")
REPLICAS = ("replica-1", "replica-2")
#: Each release accepts these. The migration of `MONTH_COUNT` partitions takes five commits.
SERVE_OPTIONS = ("--index-summary-interval=200ms", "--retention=3s")
MONTH_COUNT = 520
ROWS_PER_MONTH = 3100
EXCHANGED_MONTHS = range(0, MONTH_COUNT, 80)
#: A prime above the row count, so that invoice numbers are distinct and unrelated to the key.
INVOICE_MODULUS = 1_999_993
#: The request of the migration that is held when the primary is killed.
KILL_POINTS = {
    "reading a block": {"method": "GET", "key": "*.parquet"},
    "writing an index": {"method": "PUT", "key": "*.index"},
    "writing the first version": {"method": "PUT", "key": "*.table"},
    "writing the second version": {"method": "PUT", "key": "*.table", "skip": 1},
    "collecting a summary": {"method": "GET", "key": "*.summary"},
}
PHASE_DURATION_S = 2


def get_invoice(month, row_id):
    return (month * ROWS_PER_MONTH + row_id) * 7919 % INVOICE_MODULUS


def format_insert(table, first_month, last_month, generation):
    return f"""INSERT INTO {table}
        SELECT n / {ROWS_PER_MONTH}, n % {ROWS_PER_MONTH}, n * 7919 % {INVOICE_MODULUS},
            {generation}
        FROM generate_series({first_month * ROWS_PER_MONTH}::bigint,
                             {(last_month + 1) * ROWS_PER_MONTH - 1}) AS numbers(n)"""


class Deployment:
    """Servers of either release on one bucket. Each keeps its address and its disk cache."""

    def __init__(self, store, directory):
        self.store = store
        self.directory = directory
        self.hosts = {name: choose_loopback_host() for name in (*CANDIDATES, *REPLICAS)}
        self.servers = {}
        #: Counts the stops and the completed starts of each server, so it is odd during a restart.
        self.transition_counts = dict.fromkeys(self.hosts, 1)

    def start_server(self, name, bin_directory):
        role = name.partition("-")[0]
        self.servers[name] = Server(
            self.directory / name,
            *(f"--role={role}", *get_store_arguments(self.store), *SERVE_OPTIONS),
            f"--cache-dir={self.directory / name / 'cache'}",
            "--disk-cache=256MiB",
            bin_directory=bin_directory,
            host=self.hosts[name],
            AWS_ACCESS_KEY_ID=name,
            AWS_SECRET_ACCESS_KEY=f"{role}-secret",
        )
        self.servers[name].wait_until_ready()
        self.transition_counts[name] += 1

    def stop_server(self, name, signal_number):
        self.transition_counts[name] += 1
        self.servers[name].process.send_signal(signal_number)
        self.servers[name].process.wait()
        assert "assertion failed" not in self.servers[name].read_log()

    def is_running(self, name):
        return self.transition_counts[name] % 2 == 0

    def kill_servers(self):
        for server in self.servers.values():
            server.process.kill()
            server.process.wait()

    def connect_to_primary(self):
        dsn = self.servers[CANDIDATES[0]].dsn
        hosts = ",".join(self.hosts[name] for name in CANDIDATES)
        dsn = make_conninfo(dsn, host=hosts, target_session_attrs="read-write")
        return psycopg.connect(dsn, autocommit=True)

    def wait_for_primary(self):
        def find_primary():
            with contextlib.suppress(psycopg.OperationalError), self.connect_to_primary() as client:
                return next(name for name in CANDIDATES if self.hosts[name] == client.info.host)
            return None

        return wait_until(find_primary)


class Workload:
    """One writer that exchanges partitions and inserts rows, and one reader on each server."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.is_stopped = threading.Event()
        #: Held during the statements on a candidate, so that holding it pauses them.
        self.candidate_lock = threading.Lock()
        #: The last acknowledged generation and its LSN. Generations go to the months in turn.
        self.acknowledged = (0, 0)
        self.answer_count = 0
        self.refusals = Counter()

    def create_tables(self):
        clauses = (f"ADD PARTITION p{n} FOR VALUES IN ({n})" for n in range(MONTH_COUNT))
        with self.deployment.connect_to_primary() as client:
            client.execute(
                f"""CREATE TABLE lines (month integer, id integer, invoice integer,
                    generation integer, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
                ALTER TABLE lines {", ".join(clauses)};
                CREATE INDEX ON lines (invoice);
                CREATE TABLE generations (generation integer PRIMARY KEY)"""
            )
            client.execute(format_insert("lines", 0, MONTH_COUNT - 1, 0))
            self.acknowledged = (0, client.execute("SELECT fenceline_commit_lsn()").fetchone()[0])

    def try_write(self, generation):
        """Repeating it has no further effect, so an unknown outcome needs no resolution."""
        month = EXCHANGED_MONTHS[generation % len(EXCHANGED_MONTHS)]
        with self.candidate_lock, self.deployment.connect_to_primary() as client:
            client.execute(
                f"""CREATE TABLE staging (LIKE lines INCLUDING ALL);
                {format_insert("staging", month, month, generation)};
                ALTER TABLE lines EXCHANGE PARTITION p{month} WITH TABLE staging;
                DROP TABLE staging;
                INSERT INTO generations VALUES ({generation}) ON CONFLICT DO NOTHING"""
            )
            (lsn,) = client.execute("SELECT fenceline_commit_lsn()").fetchone()
            self.acknowledged = (generation, lsn)

    def run_writer(self):
        generation = 1
        while not self.is_stopped.wait(0.05):
            try:
                self.try_write(generation)
                generation += 1
            except psycopg.Error as error:
                if error.sqlstate not in (None, "40001", "40003", "08007", "25006", "57P01"):
                    self.refusals["a write", error.sqlstate, str(error)] += 1
        # The last attempt may have committed.
        self.try_write(generation)

    @staticmethod
    def get_month_generation(month, generation):
        """Returns the generation of `month` once `generation` has committed."""
        if month not in EXCHANGED_MONTHS:
            return 0
        lag = (generation - EXCHANGED_MONTHS.index(month)) % len(EXCHANGED_MONTHS)
        return max(generation - lag, 0)

    def check_lookup(self, client):
        month = random.choice(random.choice([EXCHANGED_MONTHS, range(MONTH_COUNT)]))
        row_id = random.randrange(ROWS_PER_MONTH)
        generation, lsn = self.acknowledged
        client.execute(f"SET fenceline.min_lsn = {lsn}")
        sql = "SELECT month, id, generation FROM lines WHERE invoice = %s"
        rows = client.execute(sql, [get_invoice(month, row_id)]).fetchall()
        possible_rows = [
            [(month, row_id, self.get_month_generation(month, committed))]
            for committed in range(generation, self.acknowledged[0] + 2)
        ]
        assert rows in possible_rows, f"got {rows}, expected one of {possible_rows}"
        self.answer_count += 1

    def run_reader(self, name):
        while not self.is_stopped.wait(0.05):
            transition_count = self.deployment.transition_counts[name]
            try:
                with (
                    self.candidate_lock if name in CANDIDATES else contextlib.nullcontext(),
                    psycopg.connect(self.deployment.servers[name].dsn, autocommit=True) as client,
                ):
                    for _ in range(20):
                        self.check_lookup(client)
            except psycopg.Error as error:
                is_running = transition_count % 2 == 0
                if is_running and transition_count == self.deployment.transition_counts[name]:
                    self.refusals[name, error.sqlstate, str(error)] += 1

    def wait_for_progress(self):
        generation = self.acknowledged[0]
        time.sleep(PHASE_DURATION_S)
        wait_until(lambda: self.acknowledged[0] > generation)

    def check_all_rows(self):
        generation, lsn = self.acknowledged
        expected = "".join(
            f"{month}\t{n}\t{get_invoice(month, n)}\t{month_generation}\n"
            for month in range(MONTH_COUNT)
            for month_generation in [self.get_month_generation(month, generation)]
            for n in range(ROWS_PER_MONTH)
        ).encode()
        for name, server in self.deployment.servers.items():
            with psycopg.connect(server.dsn, autocommit=True) as client:
                client.execute(f"SET fenceline.min_lsn = {lsn}")
                assert copy_out(client, "COPY lines TO STDOUT") == expected, name
                rows = client.execute("SELECT generation FROM generations ORDER BY 1").fetchall()
                assert rows == [(n,) for n in range(1, generation + 1)], name


def upgrade_servers(deployment, workload, names):
    for name in names:
        deployment.stop_server(name, signal.SIGTERM)
        deployment.start_server(name, BIN_DIRECTORY)
        workload.wait_for_progress()
        print(f"upgraded {name}")


def kill_primary_at(deployment, stopped_name, description):
    """Restarts the previous primary `stopped_name`, and returns the name of the killed one."""
    admin = deployment.store.admin
    is_old_primary = deployment.is_running(stopped_name)
    access_key = f"!({stopped_name}|replica*)" if is_old_primary else "candidate-*"
    hold = admin.add_fault("hold_after", access_key=access_key, **KILL_POINTS[description])
    if is_old_primary:
        deployment.stop_server(stopped_name, signal.SIGTERM)
    deployment.start_server(stopped_name, BIN_DIRECTORY)
    wait_until(lambda: admin.get_fault(hold)["held"])
    primary = deployment.wait_for_primary()
    deployment.stop_server(primary, signal.SIGKILL)
    admin.remove_fault(hold, discard=True)
    print(f"killed {primary} while it was {description}")
    return primary


def upgrade_primary_and_kill_migration(deployment, workload):
    *first_points, last_point = KILL_POINTS
    name = deployment.wait_for_primary()
    # Statements on a candidate would make the same requests, except that for a summary.
    with workload.candidate_lock:
        for description in first_points:
            name = kill_primary_at(deployment, name, description)
    name = kill_primary_at(deployment, name, last_point)
    deployment.start_server(name, BIN_DIRECTORY)


def wait_for_collection(store, old_keys):
    wait_until(lambda: not old_keys & set(store.admin.list_keys()), timeout_s=120)
    command = [BIN_DIRECTORY / "fenceline", "verify", *get_store_arguments(store)]

    def is_collected():
        output = subprocess.check_output(command, env=ENVIRONMENT, text=True)
        return "uncommitted=0 awaiting_collection=0 orphans=0" in output

    wait_until(is_collected, timeout_s=120)


def run_upgrade(deployment, old_bin_directory, upgrades_replicas_first):
    for name in deployment.hosts:
        deployment.start_server(name, old_bin_directory)
    standbys = set(CANDIDATES) - {deployment.wait_for_primary()}
    workload = Workload(deployment)
    workload.create_tables()
    admin = deployment.store.admin
    wait_until(lambda: any(key.endswith(".summary") for key in admin.list_keys()))
    with ThreadPoolExecutor(1 + len(deployment.hosts)) as pool:
        clients = [pool.submit(workload.run_reader, name) for name in deployment.hosts]
        clients.append(pool.submit(workload.run_writer))
        try:
            workload.wait_for_progress()
            upgrade_servers(deployment, workload, REPLICAS if upgrades_replicas_first else ())
            upgrade_servers(deployment, workload, standbys)
            old_keys = {key for key in admin.list_keys() if key.endswith((".index", ".summary"))}
            upgrade_primary_and_kill_migration(deployment, workload)
            workload.wait_for_progress()
            upgrade_servers(deployment, workload, () if upgrades_replicas_first else REPLICAS)
        finally:
            workload.is_stopped.set()
        for client in clients:
            client.result()
    wait_for_collection(deployment.store, old_keys)
    workload.check_all_rows()
    return workload


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_bin_directory", type=Path)
    parser.add_argument(
        "--replicas-last", action="store_true", help="shows the refusals of the wrong order"
    )
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        StoreEmulator(BIN_DIRECTORY, Path(directory) / "store") as store,
    ):
        store.admin.set_listing_delay(0)
        deployment = Deployment(store, Path(directory))
        try:
            workload = run_upgrade(deployment, options.old_bin_directory, not options.replicas_last)
        except BaseException:
            for name, server in deployment.servers.items():
                print(f"--- {name}\n{server.read_log()[-2000:]}", file=sys.stderr)
            raise
        finally:
            deployment.kill_servers()
    print(
        f"every row is right: exchanges={workload.acknowledged[0]} answers={workload.answer_count}"
        f" refusals={workload.refusals.total()}"
    )
    for (name, sqlstate, message), count in workload.refusals.most_common(10):
        print(f"{count} refusals of {name}: {sqlstate} {message}")
    sys.exit(0 if all(sqlstate == "40001" for _, sqlstate, _ in workload.refusals) else 1)


if __name__ == "__main__":
    main()
