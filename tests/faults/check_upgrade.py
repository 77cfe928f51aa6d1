"""Upgrades a cluster of release 2 under load, mixes the releases, and checks every row.

Run it as `PYTHONPATH=tests python -m faults.check_upgrade OLD_BIN_DIRECTORY`. It fails on a wrong
answer, a lost row, an error that is not retryable, or a server that runs beside the other release.
"""

import argparse
import contextlib
import random
import re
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
from faults.fault_steps import add_request_counter, wait_for_fault
from psycopg.conninfo import make_conninfo
from support.cluster import ENVIRONMENT
from support.format_fixture import (
    FIXTURE_DIRECTORY,
    get_store_arguments,
    read_object,
    restore_fixture,
)
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.server import Server
from support.statements import copy_out
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

CANDIDATES = ("candidate-1", "candidate-2", "candidate-3")
REPLICAS = ("replica-1", "replica-2")
SERVE_OPTIONS = ("--retention=3s",)
MONTH_COUNT = 520
ROWS_PER_MONTH = 3100
EXCHANGED_MONTHS = range(0, MONTH_COUNT, 80)
#: A prime above the row count, so that invoice numbers are distinct and unrelated to the key.
INVOICE_MODULUS = 1_999_993
PHASE_DURATION_S = 2
UPGRADE_KILL_COUNT = 14
EARLIER_RELEASE_ADVICE = "stop every server of the earlier release"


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

    def create_server(self, name, bin_directory, *options):
        role = name.partition("-")[0]
        return Server(
            self.directory / name,
            *(f"--role={role}", *get_store_arguments(self.store), *SERVE_OPTIONS, *options),
            f"--cache-dir={self.directory / name / 'cache'}",
            "--disk-cache=256MiB",
            bin_directory=bin_directory,
            host=self.hosts.get(name),
            AWS_ACCESS_KEY_ID=name,
            AWS_SECRET_ACCESS_KEY=f"{role}-secret",
        )

    def start_server(self, name, bin_directory):
        self.servers[name] = self.create_server(name, bin_directory)
        self.servers[name].wait_until_ready()
        self.transition_counts[name] += 1

    def stop_server(self, name, signal_number):
        self.transition_counts[name] += 1
        self.servers[name].process.send_signal(signal_number)
        self.servers[name].process.wait()
        assert "assertion failed" not in self.servers[name].read_log()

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
        with self.deployment.connect_to_primary() as client:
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
                with psycopg.connect(self.deployment.servers[name].dsn, autocommit=True) as client:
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


def check_refused_start(deployment, bin_directory, message):
    for name in ("candidate-extra", "replica-extra"):
        with deployment.create_server(name, bin_directory) as server:
            log = server.wait_for_failure()
            assert message in log
            assert "ready:" not in log


def check_refused_commands(store, old_bin_directory):
    for name in ("verify", "reincarnate"):
        command = [old_bin_directory / "fenceline", name, *get_store_arguments(store)]
        result = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)
        assert result.returncode == 1
        assert "format_version=4" in result.stderr


def check_paused_servers(deployment, old_bin_directory):
    """A new candidate cannot distinguish a paused cluster from a crashed one."""
    admin = deployment.store.admin
    for name in deployment.hosts:
        deployment.start_server(name, old_bin_directory)
    deployment.wait_for_primary()
    with deployment.connect_to_primary() as client:
        client.execute("CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
    for server in deployment.servers.values():
        server.process.send_signal(signal.SIGSTOP)
    with deployment.create_server("candidate-extra", BIN_DIRECTORY) as primary:
        primary.wait_until_ready()
        wait_until(lambda: "role=primary" in primary.read_log())
        with psycopg.connect(primary.dsn, autocommit=True) as client:
            assert client.execute("UPDATE notes SET id = 2").rowcount == 1
        primary.process.terminate()
        primary.process.wait()
    writes = add_request_counter(admin, method="@(PUT|DELETE)", key="!(*/lease|*/probes/*)")
    lease = read_object(deployment.store, "database/lease")
    for server in deployment.servers.values():
        server.process.send_signal(signal.SIGCONT)
    for server in deployment.servers.values():
        assert "stopping: " in server.wait_for_failure()
    check_refused_commands(deployment.store, old_bin_directory)
    assert admin.get_fault(writes)["matched"] == 0
    assert read_object(deployment.store, "database/lease") == lease
    print("every paused server has exited without a write")


def check_early_replica(deployment, old_bin_directory):
    """A new replica changes nothing, so the old release can start again."""
    deployment.start_server(CANDIDATES[0], old_bin_directory)
    deployment.stop_server(CANDIDATES[0], signal.SIGTERM)
    deployment.start_server(REPLICAS[0], BIN_DIRECTORY)
    deployment.start_server(CANDIDATES[0], old_bin_directory)
    assert EARLIER_RELEASE_ADVICE in deployment.servers[REPLICAS[0]].wait_for_failure()
    print("the new replica has exited")


def kill_upgrading_candidates(deployment):
    """Kills a new candidate after its first write, the next one after its second, and so on.

    The later kills interrupt the background merge of the index.
    """
    admin, name = deployment.store.admin, CANDIDATES[0]
    selection = {"method": "PUT", "key": "!(*/probes/*)"}
    for write_index in range(UPGRADE_KILL_COUNT):
        last_write = admin.add_fault("hold_after", skip=write_index, count=1, **selection)
        later_writes = admin.add_fault("hold_before", skip=write_index + 1, **selection)
        with deployment.create_server(name, BIN_DIRECTORY, "--migration-interval=50ms") as server:
            wait_for_fault(admin, last_write)
            assert server.process.poll() is None
        for rule in (last_write, later_writes):
            admin.remove_fault(rule, discard=True)


def wait_for_collection(store):
    command = [BIN_DIRECTORY / "fenceline", "verify", *get_store_arguments(store)]

    def is_collected():
        output = subprocess.check_output(command, env=ENVIRONMENT, text=True)
        return "uncommitted=0 awaiting_collection=0 orphans=0" in output

    wait_until(is_collected, timeout_s=120)


def check_upgrade(deployment, old_bin_directory, stop_signal):
    for name in deployment.hosts:
        deployment.start_server(name, old_bin_directory)
    deployment.wait_for_primary()
    workload = Workload(deployment)
    workload.create_tables()
    with ThreadPoolExecutor(1 + len(deployment.hosts)) as pool:
        clients = [pool.submit(workload.run_reader, name) for name in deployment.hosts]
        clients.append(pool.submit(workload.run_writer))
        try:
            check_refused_start(deployment, BIN_DIRECTORY, EARLIER_RELEASE_ADVICE)
            # The refused servers have left the database to the old release.
            deployment.stop_server(CANDIDATES[0], signal.SIGTERM)
            deployment.start_server(CANDIDATES[0], old_bin_directory)
            workload.wait_for_progress()
            for name in deployment.hosts:
                deployment.stop_server(name, stop_signal)
            if stop_signal == signal.SIGKILL:
                kill_upgrading_candidates(deployment)
            for name in deployment.hosts:
                deployment.start_server(name, BIN_DIRECTORY)
            check_refused_start(deployment, old_bin_directory, "format_version=4")
            workload.wait_for_progress()
        finally:
            workload.is_stopped.set()
        for client in clients:
            client.result()
    wait_for_collection(deployment.store)
    workload.check_all_rows()
    assert all(sqlstate == "40001" for _, sqlstate, _ in workload.refusals), workload.refusals
    print(
        f"every row is right after {stop_signal.name}: exchanges={workload.acknowledged[0]} "
        f"answers={workload.answer_count} refusals={workload.refusals.total()}"
    )


def read_all_tables(server):
    """Also looks up values of each indexed column."""
    with psycopg.connect(server.dsn, autocommit=True) as client:
        tables = client.execute("SELECT schema_name, table_name FROM fenceline.tables").fetchall()
        queries = [f"TABLE {schema}.{table}" for schema, table in tables]
        for (definition,) in client.execute("SELECT indexdef FROM pg_indexes").fetchall():
            table, column = re.search(r" ON (?:ONLY )?(\S+) .*?\((\w+)", definition).groups()
            sample = f"SELECT {column}::text FROM {table} ORDER BY md5({column}::text) LIMIT 200"
            queries += [
                f"SELECT * FROM {table} WHERE {column} = '{value}'"
                for (value,) in client.execute(sample)
                if value is not None
            ]
        return {
            query: sorted(copy_out(client, f"COPY ({query}) TO STDOUT").splitlines())
            for query in set(queries)
        }


def check_fixture_upgrade(deployment, name):
    """tests/cluster/test_released_formats.py checks the answers before the upgrade."""
    restore_fixture(name, deployment.store)
    deployment.start_server(REPLICAS[0], BIN_DIRECTORY)
    expected = read_all_tables(deployment.servers[REPLICAS[0]])
    kill_upgrading_candidates(deployment)
    for server in (CANDIDATES[0], REPLICAS[1]):
        deployment.start_server(server, BIN_DIRECTORY)
    deployment.wait_for_primary()
    wait_for_collection(deployment.store)
    for server in deployment.servers.values():
        assert read_all_tables(server) == expected
    print(f"every row of {name} is right: rows={sum(map(len, expected.values()))}")


def run_check(check, *arguments):
    with (
        tempfile.TemporaryDirectory() as directory,
        StoreEmulator(BIN_DIRECTORY, Path(directory) / "store") as store,
    ):
        store.admin.set_listing_delay(0)
        deployment = Deployment(store, Path(directory))
        try:
            check(deployment, *arguments)
        except BaseException:
            for name, server in deployment.servers.items():
                print(f"--- {name}\n{server.read_log()[-2000:]}", file=sys.stderr)
            raise
        finally:
            deployment.kill_servers()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_bin_directory", type=Path)
    old_bin_directory = parser.parse_args().old_bin_directory
    run_check(check_paused_servers, old_bin_directory)
    run_check(check_early_replica, old_bin_directory)
    for stop_signal in (signal.SIGTERM, signal.SIGKILL):
        run_check(check_upgrade, old_bin_directory, stop_signal)
    for path in sorted(FIXTURE_DIRECTORY.glob("*.tar.gz")):
        run_check(check_fixture_upgrade, path.name.removesuffix(".tar.gz"))


if __name__ == "__main__":
    main()
