"""A process whose standard error is not read keeps working."""

import contextlib
import json
import os
import subprocess

import pytest
from support.backup import Backup, commit_script
from support.programs import BIN_DIRECTORY
from support.waiting import wait_until

DROPPED_EVENTS = "fenceline_log_dropped_events_total"


@pytest.fixture
def full_pipe():
    """Yields both descriptors of a pipe that is full of empty lines."""
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, b"\n" * 4096)
    os.set_blocking(write_end, True)
    yield read_end, write_end
    os.close(read_end)
    os.close(write_end)


def start_candidate(deployment, log_descriptor, *options):
    server = deployment.add_server("candidate")
    server.process = subprocess.Popen(
        [*server.command, *options], env=os.environ | server.environment, stderr=log_descriptor
    )
    server.wait_until_ready()
    return server


def test_standby_takes_over_and_stops(start_deployment, full_pipe):
    deployment = start_deployment(candidates=1, replicas=0)
    standby = start_candidate(deployment, full_pipe[1])
    deployment.candidates[0].kill()
    wait_until(lambda: standby.get_role() == "primary")
    with deployment.connect(standby.name) as connection:
        connection.execute("CREATE TABLE notes (id integer)")
    standby.process.terminate()
    assert standby.process.wait(60) == 0


@pytest.mark.parametrize("is_blocking", [True, False])
def test_dropped_events_are_counted_and_reported(start_deployment, full_pipe, is_blocking):
    read_end, write_end = full_pipe
    os.set_blocking(write_end, is_blocking)
    deployment = start_deployment(candidates=0, replicas=0)
    server = start_candidate(deployment, write_end, "--log-min-duration-statement=0ms")
    with deployment.connect(server.name) as connection:
        script = f"SHOW TimeZone /* {'x' * 4000} */"
        wait_until(
            lambda: (
                all(connection.execute(script) for _ in range(200))
                and server.get_metric(DROPPED_EVENTS)
            )
        )
        dropped_count = int(server.get_metric(DROPPED_EVENTS))
        with open(read_end, closefd=False) as log:
            messages = (json.loads(line)["message"] for line in log if line != "\n")
            report = next(message for message in messages if "was blocked" in message)
            assert report.endswith(f"dropped_event_count={dropped_count}")
            connection.execute("SHOW search_path")
            assert any(message.endswith("SHOW search_path") for message in messages)


def test_following_backup_continues(start_cluster, full_pipe):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    command = [BIN_DIRECTORY / "fenceline", "backup", "--follow"]
    process = subprocess.Popen(
        [*command, *backup.source_arguments, *backup.target_arguments],
        env=backup.environment,
        stdout=full_pipe[1],
        stderr=full_pipe[1],
    )
    try:
        # The first progress line is due after 2 s, and each of these keys takes a second.
        wait_until(lambda: len(backup.list_keys("confirmations/")) > 4)
        with cluster.connect() as writer, backup.connect() as reader:
            lsn = commit_script(writer, "CREATE TABLE notes (id integer)")
            wait_until(lambda: reader.execute("SELECT fenceline_replay_lsn()").fetchone()[0] >= lsn)
    finally:
        process.kill()
        process.wait()
