"""fenceline-bench passes only if it ran its job, read each change, and wrote its report."""

import json
import subprocess
import threading

import pytest
from support.programs import BIN_DIRECTORY
from support.rewriting_proxy import start_rewriting_proxy

pytestmark = pytest.mark.emulator
DATA_OPTIONS = ["--tables=2", "--months=12", "--rows=5000", "--days=12"]


def run_bench(primary_dsn, *arguments):
    command = [BIN_DIRECTORY / "fenceline-bench", "--primary-dsn", primary_dsn, *DATA_OPTIONS]
    return subprocess.run([*command, *arguments], capture_output=True, text=True)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--changes=2"], "must be a multiple of 3"),
        (["--changes=0", "--fault-command=true"], "requires --changes above 0"),
        (["--output=/dev/full"], "cannot write /dev/full"),
    ],
)
def test_fails_if_it_cannot_do_what_an_option_requests(cluster, options, expected_message):
    result = run_bench(cluster.primary_dsn, "load", *options)
    assert result.returncode == 2 and expected_message in result.stderr


@pytest.mark.uninstrumented(reason="runs a benchmark")
def test_fails_if_the_replicas_die_after_the_job(start_cluster):
    cluster = start_cluster(replicas=1)
    assert run_bench(cluster.primary_dsn, "load").returncode == 0
    is_killed = threading.Event()

    def kill_replica_at_first_change(data):
        if b"DROP PARTITION" in data and not is_killed.is_set():
            is_killed.set()
            cluster.send_signal("replica-1")
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], kill_replica_at_first_change) as dsn:
        result = run_bench(
            *(dsn, "run", "--json", "--replica-dsn", cluster.dsns["replica-1"], "--rate=1"),
            *("--warm-up=0.5", "--steady=0", "--after-job=0", "--changes=0"),
            *("--isolated-changes=3", "--query-timeout=1"),
        )
    assert json.loads(result.stdout)["answers"]["refused"] > 0
    assert result.returncode == 1
