"""Runs the profile month-end with several clients, at a reduced size."""

import contextlib
import json
import os
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.certificates import create_certificate
from support.programs import BIN_DIRECTORY, ROOT_DIRECTORY, choose_loopback_host
from support.rewriting_proxy import start_rewriting_proxy
from support.small_month_end import DATA_OPTIONS, RUN_OPTIONS, get_report
from support.waiting import wait_until

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented(reason="replicas must keep up")]
SECRET = "a-secret-of-this-test"
SECRET_VARIABLES = (
    *("PGPASSWORD", "FENCELINE_HTTP_PASSWORD"),
    *(f"FENCELINE_EMULATOR_{name}_SECRET" for name in ("CANDIDATE", "REPLICA", "ADMIN")),
)


def test_fails_when_only_the_second_client_gets_a_wrong_answer(cluster, tmp_path):
    get_report("load", f"--cluster-dir={cluster.directory}", *DATA_OPTIONS)
    sample_options = [f"--samples={tmp_path / str(index)}" for index in range(2)]

    def run_client(index, replica_dsn):
        return get_report(
            *("run", "--seed=2", "--clients=2", f"--client-index={index}", sample_options[index]),
            *("--primary-dsn", cluster.primary_dsn, "--replica-dsn", replica_dsn, *RUN_OPTIONS),
            expected_status=index,
        )

    dsn = cluster.dsns["replica-1"]
    with (
        start_rewriting_proxy(dsn, lambda data: data.replace(b" >= $2", b" <  $2")) as wrong_dsn,
        ThreadPoolExecutor() as executor,
    ):
        first, second = executor.map(run_client, range(2), (dsn, wrong_dsn))
    merged = get_report("merge", *sample_options, expected_status=1)
    assert first["answers"]["wrong"] == 0 < second["answers"]["wrong"] == merged["answers"]["wrong"]


def is_listening(host, port):
    with socket.socket() as client:
        return client.connect_ex((host, port)) == 0


def accepts_login(host, session_type):
    login = {"user": "admin", "dbname": "fenceline", "password": SECRET}
    with contextlib.suppress(psycopg.OperationalError):
        psycopg.connect(host=host, port=5433, target_session_attrs=session_type, **login).close()
        return True
    return False


def test_script_runs_each_role_at_its_address_and_merges_the_clients(tmp_path):
    store, candidate, replica = (choose_loopback_host() for _ in range(3))
    create_certificate(replica, tmp_path / "server.pem", tmp_path / "server.key")
    script = [
        *(sys.executable, ROOT_DIRECTORY / "scripts/benchmark_machines.py", "--clients=2"),
        *(f"--store={store}", f"--candidates={candidate}", f"--replicas={replica}"),
        *(f"--certificate={tmp_path}/server.pem", f"--key={tmp_path}/server.key"),
        *(f"--bin={BIN_DIRECTORY}", f"--output={tmp_path}/output"),
    ]
    environment = os.environ | dict.fromkeys(SECRET_VARIABLES, SECRET)
    thread_options = ("--io-threads=2", "--compute-threads=2")
    with contextlib.ExitStack() as stack:

        def start_role(role, *options, index=0):
            role_options = (role, f"--index={index}", f"--directory={tmp_path / role}")
            process = subprocess.Popen([*script, *role_options, "--", *options], env=environment)
            stack.enter_context(process)
            stack.callback(process.terminate)
            return process

        start_role("store")
        wait_until(lambda: is_listening(store, 5436))
        start_role("candidate", *thread_options)
        wait_until(lambda: accepts_login(candidate, "read-write"))
        start_role("replica", *thread_options)
        wait_until(lambda: accepts_login(replica, "any"))
        assert start_role("load", *DATA_OPTIONS[1:], "--store-profile=fast").wait() == 0
        clients = [start_role("client", *RUN_OPTIONS, index=index) for index in (1, 0)]
        assert [client.wait() for client in clients] == [0, 0]
    output = subprocess.check_output([*script, "report"], text=True)
    assert "Client 1, p99 in ms: base" in output and "| Replicas' I/O threads" in output
    report = json.loads((tmp_path / "output/month-end.json").read_text())
    for index, phase in enumerate(report["phases"][1:3], start=1):
        counts = [client["phases"][index]["lookups"]["count"] for client in report["clients"]]
        assert min(counts) > 0 and phase["lookups"]["count"] == sum(counts)
    assert "statement_seconds_sum" in (tmp_path / "output/replica-1.usage.jsonl").read_text()
