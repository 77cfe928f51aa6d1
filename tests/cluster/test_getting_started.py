"""Runs the commands of docs/getting-started.md, and expects the output that it shows."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.held_commits import hold_commit
from support.programs import (
    BIN_DIRECTORY,
    REFERENCE_BIN_DIRECTORY,
    ROOT_DIRECTORY,
    choose_loopback_host,
)
from support.statements import expect_error
from support.transaction_waits import count_transaction_waits
from support.waiting import wait_until

SEARCH_PATH = os.pathsep.join(
    map(str, [BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY, os.environ["PATH"]])
)


def read_code_blocks(language, page="getting-started.md"):
    return re.findall(
        f"```{language}\n(.*?)```", (ROOT_DIRECTORY / "docs" / page).read_text(), re.DOTALL
    )


def run_script(script, directory, **variables):
    return subprocess.run(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=directory,
        env={**os.environ, "PATH": SEARCH_PATH, "HOME": directory, **variables},
        capture_output=True,
        text=True,
    )


def test_commands_print_the_documented_output(tmp_path):
    script, expected_output = ("".join(read_code_blocks(language)) for language in ("sh", "text"))
    # An address of its own, and a lease that outlasts a pause on a loaded machine.
    options = f"--detach --host {choose_loopback_host()} -- --lease-period=20s --compute-threads=2"
    script = "trap 'fenceline cluster down --dir cluster' ERR\n" + script.replace(
        "--detach", options
    )
    result = run_script(script, tmp_path)
    assert result.returncode == 0, result.stderr
    assert expected_output in re.sub(" +\n", "\n", result.stdout)


class HourlyJob:
    """The guide's tables, file and job, on a new cluster."""

    def __init__(self, start_cluster, directory):
        self.cluster = start_cluster("--lease-period=20s", replicas=0)
        self.directory = directory
        _, creation, export, self.script, *_ = read_code_blocks("sh")
        run_script(
            creation + export, directory, primary=self.cluster.primary_dsn
        ).check_returncode()

    def run_attempt(self):
        return run_script(
            f"{self.script}echo $lsn", self.directory, primary=self.cluster.primary_dsn
        )

    def count_rows(self):
        with self.cluster.connect() as connection:
            return connection.execute("SELECT count(*) FROM lines").fetchone()[0]


def test_hourly_job_refuses_a_file_without_rows(start_cluster, tmp_path):
    job = HourlyJob(start_cluster, tmp_path)
    path = tmp_path / "january.csv"
    for content in (path.read_text().splitlines(keepends=True)[0], "", "\n"):
        path.write_text(content)
        assert re.search("ERROR: +2[23]", job.run_attempt().stderr)
        assert job.count_rows() == 2


def test_hourly_job_refuses_a_file_with_fewer_than_half_of_the_rows(start_cluster, tmp_path):
    job = HourlyJob(start_cluster, tmp_path)
    with job.cluster.connect() as connection:
        connection.execute(
            "INSERT INTO lines SELECT 9, '2026-01-05', 1, n, 1 FROM generate_series(1, 6) n"
        )
        assert re.search("ERROR: +23502", job.run_attempt().stderr)
        assert job.count_rows() == 8
        connection.execute("DELETE FROM lines WHERE line_no = 6")
    assert job.run_attempt().stderr == ""
    assert job.count_rows() == 3


@pytest.mark.emulator
def test_hourly_job_takes_effect_once_if_repeated_during_and_after_its_commit(
    start_cluster, tmp_path
):
    job = HourlyJob(start_cluster, tmp_path)
    url = job.cluster.http_urls["candidate-1"]
    with ThreadPoolExecutor() as executor, hold_commit(job.cluster.store, job.run_attempt) as first:
        second = executor.submit(job.run_attempt)
        wait_until(lambda: second.done() or count_transaction_waits(url, "lock"))
    attempts = [first.result(), second.result(), job.run_attempt()]
    assert [attempt.stderr for attempt in attempts] == [""] * 3
    assert 0 < int(attempts[0].stdout) <= int(attempts[1].stdout) <= int(attempts[2].stdout)
    assert job.count_rows() == 3


@pytest.mark.emulator
def test_transaction_with_a_request_key_takes_effect_once(start_cluster):
    cluster = start_cluster("--lease-period=20s", replicas=0)
    (sql,) = (block for block in read_code_blocks("sql", "guarantees.md") if "requests" in block)
    url = cluster.http_urls["candidate-1"]
    with cluster.connect() as first, cluster.connect() as second:
        first.execute(
            """CREATE TABLE requests (id text PRIMARY KEY);
            CREATE TABLE accounts (id int, balance int); INSERT INTO accounts VALUES (7, 100)"""
        )
        with ThreadPoolExecutor() as executor, hold_commit(cluster.store, first.execute, sql):
            retry = executor.submit(second.execute, sql)
            wait_until(lambda: retry.done() or count_transaction_waits(url, "commit"))
        with expect_error("23505"):
            retry.result()
        assert first.execute("SELECT balance FROM accounts").fetchall() == [(90,)]
