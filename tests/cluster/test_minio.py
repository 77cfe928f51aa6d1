"""The main job with MinIO as the store."""

import contextlib
import json
import shutil
import subprocess

import botocore.exceptions
import pytest
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.server import Server
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

KEYS = {"AWS_ACCESS_KEY_ID": "candidate", "AWS_SECRET_ACCESS_KEY": "candidate-secret"}


def create_bucket(endpoint):
    with contextlib.suppress(botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
        return create_s3_client(endpoint).create_bucket(Bucket=BUCKET)
    return None


@pytest.fixture
def minio_endpoint(tmp_path):
    address = f"{choose_loopback_host()}:15900"
    environment = {
        "HOME": tmp_path,
        "MINIO_ROOT_USER": KEYS["AWS_ACCESS_KEY_ID"],
        "MINIO_ROOT_PASSWORD": KEYS["AWS_SECRET_ACCESS_KEY"],
        **dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off"),
    }
    command = [shutil.which("minio"), "server", tmp_path / "minio", "--address", address]
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: create_bucket(f"http://{address}"))
            yield f"http://{address}"
        finally:
            process.kill()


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
        assert answers["refused"] < answers["queries"] / 2
        assert report["job"]["transactions"]["count"] == 30
        assert "role=primary" in standby.read_log()
