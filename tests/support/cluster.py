"""Runs a real cluster through `fenceline cluster`."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import psycopg
from support.cluster_supervisor import adopt_orphaned_processes, copy_logs, read_process_names
from support.minio import KEYS, run_minio
from support.programs import (
    BIN_DIRECTORY,
    REFERENCE_BIN_DIRECTORY,
    choose_loopback_host,
    make_history_environment,
)
from support.server import REPLICA_KEYS, get_store_arguments
from support.store_emulator import StoreAdmin
from support.waiting import wait_until

USES_MINIO = os.environ.get("FENCELINE_TEST_STORE") == "minio"
# Instead of random secrets, so that one set of keys works for every store of the tests.
EMULATOR_SECRETS = {
    "FENCELINE_EMULATOR_CANDIDATE_SECRET": KEYS["AWS_SECRET_ACCESS_KEY"],
    "FENCELINE_EMULATOR_REPLICA_SECRET": REPLICA_KEYS["AWS_SECRET_ACCESS_KEY"],
}
ENVIRONMENT = {**os.environ, **KEYS, **EMULATOR_SECRETS, "AWS_SESSION_TOKEN": ""}


class Cluster:
    """Its servers are named candidate-1 (the first primary), candidate-2, ..., replica-1, ..."""

    def __init__(
        self,
        directory,
        *serve_options,
        replicas=1,
        standbys=0,
        zones=None,
        store_profile="fast",
        io_thread_count=2,
        compute_thread_count=2,
    ):
        self.directory = directory
        # Both by process ID, for every process that the cluster has had.
        self.process_names = {}
        self.expected_exit_statuses = {}
        self.history_environment = make_history_environment(serve_options)
        self.store_arguments = ["--store-profile", store_profile]
        self.up_arguments = [
            *("--detach", "--host", choose_loopback_host()),
            *("--replicas", str(replicas), "--standbys", str(standbys)),
            *(("--zones", str(zones)) if zones else ()),
            *(
                "--",
                f"--io-threads={io_thread_count}",
                f"--compute-threads={compute_thread_count}",
                *serve_options,
            ),
        ]

    def __enter__(self):
        adopt_orphaned_processes()
        with contextlib.ExitStack() as stack:
            if USES_MINIO:
                endpoint = stack.enter_context(run_minio(self.directory))
                self.store_arguments = ["--store-endpoint", endpoint]
            self.start()
            stack.callback(self.stop)
            self.processes = stack.pop_all()
        return self

    def __exit__(self, *exception):
        self.processes.close()
        failures = []
        for path in sorted(self.directory.glob("*/output.log")):
            log = path.read_text(errors="replace")
            print(f"--- {path.parent.name}\n{log[-4000:]}", file=sys.stderr)
            for marker in ("assertion failed", "Sanitizer", "runtime error:", "terminate called"):
                if marker in log:
                    failures.append(f"{path.parent.name} reports a defect")
        self.check_exit_statuses(failures)

    def check_exit_statuses(self, other_failures=()):
        """Each process must have stopped cleanly, unless the test killed it or expects an error."""
        failures = list(other_failures)
        for process_id, name in self.process_names.items():
            exit_status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
            if exit_status not in (0, self.expected_exit_statuses.get(process_id)):
                failures.append(f"{name} ended with exit_status={exit_status}")
        self.process_names.clear()
        assert not failures, f"{failures}; the logs are in {copy_logs(self.directory)}"

    def read_process_names(self):
        return read_process_names(self.directory)

    def get_process_id(self, name):
        return int((self.directory / name / "pid").read_text().split()[0])

    def expect_exit_status(self, name, exit_status):
        """Allows the current process of `name` to end so. A signal is a negative status."""
        self.expected_exit_statuses[self.get_process_id(name)] = exit_status

    def run_command(self, name, *arguments):
        command = [BIN_DIRECTORY / "fenceline", "cluster", name, "--dir", self.directory]
        previous_processes = self.read_process_names()
        result = subprocess.run(
            [*command, *arguments],
            env=ENVIRONMENT | self.history_environment,
            capture_output=True,
            text=True,
        )
        if name in ("up", "start-node", "add-replica"):
            self.process_names.update(
                self.read_process_names().items() - previous_processes.items()
            )
        assert result.returncode == 0, result.stderr
        return result.stdout

    def start(self):
        self.run_command("up", *self.store_arguments, *self.up_arguments)
        self.update_addresses()

    def update_addresses(self):
        status = self.get_status()
        self.primary_dsn = status["primary_dsn"]
        self.dsns = {node["name"]: node["dsn"] for node in status["nodes"]}
        self.http_urls = {node["name"]: node["http_url"] for node in status["nodes"]}
        self.store_status = status["store"]
        admin_url = status["store"].get("admin_url")
        self.store = admin_url and StoreAdmin(admin_url)

    def stop(self):
        self.run_command("down")

    def get_status(self):
        return json.loads(self.run_command("status", "--json"))

    def wait_for_primary(self):
        """Returns the primary's name."""
        return wait_until(
            lambda: [
                node["name"] for node in self.get_status()["nodes"] if node["role"] == "primary"
            ]
        )[0]

    def get_dsn(self, name=None):
        return self.primary_dsn if name is None else self.dsns[name]

    def connect(self, name=None, **options):
        """Connects in autocommit mode to the server `name`, or to the primary."""
        return psycopg.connect(self.get_dsn(name), **{"autocommit": True, **options})

    def connect_after(self, writer, name="replica-1"):
        """Connects to the server `name`, where statements see the last commit of `writer`."""
        (lsn,) = writer.execute("SELECT fenceline_commit_lsn()").fetchone()
        connection = self.connect(name)
        wait_until(lambda: connection.execute("SELECT fenceline_replay_lsn()").fetchone()[0] >= lsn)
        return connection

    def run_psql(self, script, *options, name=None):
        """Returns the completed process. Its output is unaligned and has no headers."""
        command = [REFERENCE_BIN_DIRECTORY / "psql", "-XAt", "-v", "VERBOSITY=verbose", *options]
        return subprocess.run(
            [*command, self.get_dsn(name)], input=script, capture_output=True, text=True
        )

    def run_offline_command(self, name, *arguments):
        """Runs `fenceline NAME` on this cluster's bucket, and returns the completed process."""
        return subprocess.run(
            [BIN_DIRECTORY / "fenceline", name, *get_store_arguments(self), *arguments],
            env=ENVIRONMENT | (self.store.listing_variables if self.store else {}),
            capture_output=True,
            text=True,
        )

    def wait_for_collection(self):
        """Waits until only reachable objects remain. The store's listings must not be delayed."""

        def is_collected():
            result = self.run_offline_command("verify")
            assert result.returncode == 0, result.stdout + result.stderr
            print(result.stdout)
            return "uncommitted=0 awaiting_collection=0 orphans=0" in result.stdout

        wait_until(is_collected)
        # Once the garbage is deleted, an object that was both garbage and reachable is missing.
        assert is_collected()

    def suspend_planner(self):
        """Keeps later primaries from planning, and so from reading table versions and manifests.

        A primary plans only once it has read the saved plan.
        """
        self.store.add_fault("hold_before", method="GET", key="*/residency-plan")

    def send_signal(self, name, signal_number=signal.SIGKILL):
        """`name` may also be "store"."""
        if signal_number == signal.SIGKILL:
            self.expect_exit_status(name, -signal.SIGKILL)
        os.kill(self.get_process_id(name), signal_number)

    def start_node(self, name):
        self.run_command("start-node", name)
