"""Runs fenceline-bench, at a reduced size, against a real cluster."""

import concurrent.futures
import contextlib
import json
import signal
import subprocess

import pytest
from faults.tcp_proxy import TcpProxy
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.programs import BIN_DIRECTORY

pytestmark = pytest.mark.emulator
DATA_OPTIONS = ["--tables=6", "--months=12", "--rows=60000", "--days=100"]
RUN_OPTIONS = [
    *("--rate=300", "--mix=40,20,20,10,10", "--connections=8", "--store-profile=fast"),
    *("--warm-up=0", "--steady=0.5", "--after-job=0.5", "--changes=60", "--isolated-changes=3"),
]


def run_bench(*arguments):
    command = [BIN_DIRECTORY / "fenceline-bench", *arguments]
    return subprocess.run(command, capture_output=True, text=True)


def get_report(cluster, *arguments, expected_status=0):
    result = run_bench("--cluster-dir", cluster.directory, "--json", *arguments)
    assert result.returncode == expected_status, result.stderr + result.stdout[:4000]
    return json.loads(result.stdout)


@pytest.fixture
def loaded_cluster(start_cluster):
    cluster = start_cluster("--log-delay=50ms", "--memory-cache=1MiB", replicas=2, standbys=1)
    get_report(cluster, "load", "--seed=1", "--random-invoice-numbers", *DATA_OPTIONS)
    return cluster


@pytest.mark.uninstrumented(reason="replicas must keep up, and a takeover must happen in real time")
def test_answers_are_right_through_a_primary_crash_and_on_reused_data(loaded_cluster):
    primary_pid = loaded_cluster.get_status()["nodes"][0]["pid"]
    fault_option = f"--fault-command=kill -KILL {primary_pid}"
    loaded_cluster.expect_exit_status("candidate-1", -signal.SIGKILL)
    report = get_report(loaded_cluster, "run", "--seed=2", fault_option, *RUN_OPTIONS)
    assert loaded_cluster.wait_for_primary() == "candidate-2"
    assert report["answers"]["refused"] == 0
    assert report["job"]["transactions"]["count"] == 60
    assert report["job"]["retries"] > 0
    assert all(kind["count"] > 0 for kind in report["job_and_after"]["kinds"].values())
    assert report["latency_series"][0]["queries"] > 0

    report = get_report(loaded_cluster, "run", "--seed=3", "--single-transaction", *RUN_OPTIONS)
    assert report["job"]["transactions"]["count"] == 1
    assert report["dataset"]["seed"] == 1


def test_fails_when_rows_are_missing(loaded_cluster):
    with loaded_cluster.connect() as primary:
        primary.execute("DELETE FROM lines_1 WHERE line_no = 2")
    report = get_report(loaded_cluster, "run", "--seed=2", *RUN_OPTIONS, expected_status=1)
    assert report["answers"]["wrong"] > 0
    assert "no version gives these rows" in report["answers"]["messages"][0]


@pytest.mark.uninstrumented(reason="replicas must keep up")
def test_fails_when_a_partition_mixes_two_generations(loaded_cluster):
    tables = [f"lines_{number}" for number in range(1, 7)]
    with loaded_cluster.connect() as primary:
        for table in tables:
            primary.execute(f"CREATE TABLE old_{table} (LIKE {table})")
            primary.execute(f"INSERT INTO old_{table} SELECT * FROM {table} WHERE line_no = 1")
        get_report(loaded_cluster, "run", "--seed=2", *RUN_OPTIONS)
        for table in tables:
            primary.execute(f"""UPDATE {table} new SET amount = old.amount FROM old_{table} old
                WHERE (new.account_id, new.billed_on, new.invoice_id, new.line_no)
                    = (old.account_id, old.billed_on, old.invoice_id, old.line_no)""")
    report = get_report(loaded_cluster, "run", "--seed=3", *RUN_OPTIONS, expected_status=1)
    assert "no version gives these rows" in report["answers"]["messages"][0]


@pytest.mark.uninstrumented(reason="a query must arrive within the log delay")
def test_fails_when_a_replica_ignores_min_lsn(start_cluster):
    cluster = start_cluster("--log-delay=300ms")
    get_report(cluster, "load", *DATA_OPTIONS)
    replica = conninfo_to_dict(cluster.dsns["replica-1"])
    host = replica["host"]
    with contextlib.closing(TcpProxy((host, 0), (host, int(replica["port"])))) as proxy:
        # A custom setting, which has no effect.
        proxy.rewrite_inbound_data = lambda data: data.replace(b"fenceline.min", b"discarded.min")
        replica_dsn = make_conninfo(**{**replica, "port": proxy.listener.getsockname()[1]})
        addresses = ["--primary-dsn", cluster.primary_dsn, "--replica-dsn", replica_dsn]
        options = [option for option in RUN_OPTIONS if not option.startswith("--store-profile")]
        result = run_bench("run", *addresses, *options)
    assert result.returncode == 1, result.stderr + result.stdout
    assert "stale rows" in result.stdout


def test_takes_explicit_addresses_and_prints_a_summary(cluster):
    addresses = ["--primary-dsn", cluster.primary_dsn, "--replica-dsn", cluster.dsns["replica-1"]]
    result = run_bench("run", *addresses)
    assert result.returncode == 2
    assert "fenceline-bench load" in result.stderr

    result = run_bench(*addresses, "--profile=pinebrook", "--seed=4", *DATA_OPTIONS, *RUN_OPTIONS)
    assert result.returncode == 0, result.stderr + result.stdout
    assert "PASSED" in result.stdout


@pytest.mark.parametrize("key_type", ["uuid", "text"])
def test_answers_are_right_with_other_keys_large_accounts_and_joins(cluster, key_type):
    options = [
        f"--key-type={key_type}",
        "--large-account-factor=100",
        "--random-invoice-numbers",
        "--joined-lookups",
    ]
    data_options = ["--tables=1", "--months=12", "--rows=130000", "--days=12"]
    get_report(cluster, "load", *options, *data_options)
    with cluster.connect() as primary:
        query = "SELECT max(n) FROM (SELECT count(*) AS n FROM lines_1 GROUP BY account_id) counts"
        assert primary.execute(query).fetchone()[0] >= 12 * 1000
    report = get_report(cluster, "run", *RUN_OPTIONS)
    assert report["dataset"]["key_type"] == key_type


def test_runs_several_jobs_on_one_large_table_with_unique_reports(start_cluster):
    cluster = start_cluster("--disk-cache=32MiB")
    profile = "--profile=large-partitions"
    get_report(cluster, "load", profile, "--months=12", "--rows=60000", "--days=12")
    options = [option for option in RUN_OPTIONS if "changes=" not in option]
    report = get_report(cluster, "run", profile, "--unique-reports", *options)
    assert report["dataset"]["has_shuffled_invoice_numbers"]
    assert report["job"]["transactions"]["count"] == 30
    job_queries = [job["queries"] for job in report["each_job_and_after"]]
    assert len(job_queries) == 5
    assert sum(job_queries) == report["job_and_after"]["queries"]
    assert report["job_and_after"]["kinds"]["report"]["count"] > 0
    assert any(phase["fill_requests_per_query"] > 0 for phase in report["phases"])


@pytest.mark.uninstrumented(reason="the second client must start during the first one's warm-up")
def test_two_clients_share_one_run(loaded_cluster):
    options = ["run", "--seed=2", "--clients=2", "--warm-up=8"]
    # On the default store profile, s3, the job outlasts many polls of the second client.
    omitted_options = ("--warm-up=0", "--store-profile=fast")
    options += [option for option in RUN_OPTIONS if option not in omitted_options]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        first, second = pool.map(
            lambda index: get_report(loaded_cluster, *options, f"--client-index={index}"), (0, 1)
        )
    assert first["job"]["transactions"]["count"] == 60
    assert "job" not in second
    assert second["job_and_after"]["queries"] > 0
    assert second["job_and_after"]["store_requests"] == first["job_and_after"]["store_requests"]
    assert second["added_partitions"] == first["added_partitions"] > 0
