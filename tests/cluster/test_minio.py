"""The main job with MinIO as the store."""

import contextlib
import json
import subprocess

import pytest
from support.minio import KEYS, run_minio
from support.programs import BIN_DIRECTORY
from support.server import Server
from support.store_emulator import BUCKET


@pytest.fixture
def minio_endpoint(tmp_path):
    with run_minio(tmp_path) as endpoint:
        yield endpoint


@pytest.mark.uninstrumented(reason="replicas must keep up, and a takeover must happen in real time")
def test_answers_are_right_through_the_job_and_a_primary_crash(minio_endpoint, tmp_path):
    store = [f"--store=s3://{BUCKET}/database", f"--endpoint={minio_endpoint}"]
    with contextlib.ExitStack() as stack:

        def start_server(name, role):
            arguments = [*store, f"--role={role}", "--memory-cache=1MiB", "--lease-period=5s"]
            server = stack.enter_context(Server(tmp_path / name, *arguments, **KEYS))
            server.wait_until_ready()
            return server

        primary = start_server("primary", "candidate")
        standby = start_server("standby", "candidate")
        replica = start_server("replica", "replica")
        primary_dsn = (
            f"{primary.dsn} host={primary.host},{standby.host} target_session_attrs=read-write"
        )
        command = [
            *(BIN_DIRECTORY / "fenceline-bench", "--json", "--seed=1"),
            *("--primary-dsn", primary_dsn, "--replica-dsn", replica.dsn),
            *("--tables=6", "--months=12", "--rows=30000", "--days=50", "--rate=100"),
            *("--connections=8", "--warm-up=0", "--steady=0.5", "--after-job=0.5", "--changes=30"),
            *("--isolated-changes=1", f"--fault-command=kill -KILL {primary.process.pid}"),
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.stdout, result.stderr
        report = json.loads(result.stdout)
        answers = report["answers"]
        assert (answers["wrong"], answers["failed"]) == (0, 0), answers
        assert answers["refused"] == 0, answers
        assert result.returncode == 0, result.stderr
        assert report["job"]["transactions"]["count"] == 30
        assert "role=primary" in standby.read_log()
