"""Each disturbance of fenceline-bench takes effect, is reported, and leaves nothing behind."""

import os
import subprocess
import sys

import pytest
from support.cluster import Cluster
from support.programs import BIN_DIRECTORY, ROOT_DIRECTORY, choose_loopback_host
from support.server import fetch_metrics
from support.small_month_end import DATA_OPTIONS, RUN_OPTIONS, get_report
from support.waiting import wait_until

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented(reason="replicas must keep up")]
DISTURBANCE_OPTIONS = [
    *("--control=1", "--recovery=1", "--noisy-connections=1", "--dashboard-rate=20"),
    *("--bulk-connections=2", "--bulk-partitions=5", "--index-timeout=60"),
    *("--pinned-cores=1", "--capacity-seconds=0.2", *RUN_OPTIONS),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with Cluster(directory, "--disk-cache=32MiB", replicas=2, zones=2) as running:
        yield running


def run_disturbances(cluster, names, *options, seconds=1):
    return get_report(
        *(f"--cluster-dir={cluster.directory}", *DATA_OPTIONS, *DISTURBANCE_OPTIONS, *options),
        *(f"--disturbance-seconds={seconds}", *(f"--disturbance={name}" for name in names)),
    )


def list_phase_names(report):
    return [phase["name"] for phase in report["phases"] if phase["name"] != "overtime"]


def test_reports_each_user_apart_and_drops_what_it_has_created(cluster):
    report = run_disturbances(cluster, ["noisy-user", "dashboard", "bulk-load", "unused-indexes"])
    assert list_phase_names(report) == (
        "warm_up base control index_build disturbance recovery peak".split()
    )
    disturbance = report["disturbance"]
    users = disturbance["other_users"]
    assert list(users) == ["bench_noisy_1", "bench_noisy_2", "bench_dashboard"]
    for user in users.values():
        assert user["control"]["count"] == 0 < user["disturbance"]["answers_per_second"]
    for window in ("control", "disturbance"):
        counts = {name: disturbance[name][window]["count"] for name in ("resident", "misses")}
        assert sum(counts.values()) == disturbance["portal"][window]["count"] > 0
    assert disturbance["reloads"] >= 2
    with cluster.connect() as primary:
        leftovers = primary.execute(
            "SELECT rolname FROM pg_roles WHERE rolname LIKE 'bench%' UNION ALL "
            "SELECT relname FROM pg_class WHERE relname ~ '^bench_(bulk|unused)'"
        )
        assert leftovers.fetchall() == []


def test_ends_the_outage_of_the_store(cluster):
    def count_failures():
        metrics = fetch_metrics(cluster.http_urls["candidate-1"])
        return metrics.get("fenceline_store_failures_total", 0)

    initial_count = count_failures()
    report = run_disturbances(cluster, ["store-outage"])
    assert list_phase_names(report) == "warm_up base control disturbance recovery peak".split()
    assert count_failures() > initial_count
    assert cluster.store.send_request("GET", "faults") == {}


def test_overloads_pinned_replicas_and_unpins_them(cluster):
    process_id = cluster.get_process_id("replica-1")
    initial_cores = os.sched_getaffinity(process_id)
    report = run_disturbances(cluster, ["overload"])
    capacity = report["disturbance"]["capacity"]
    phases = {phase["name"]: phase for phase in report["phases"]}
    assert 0 < phases["control"]["queries"] < phases["disturbance"]["queries"]
    assert phases["disturbance"]["queries"] > capacity > 0
    assert phases["disturbance"]["kinds"]["account_lines"]["count"] == 0
    assert phases["peak"]["kinds"]["account_lines"]["count"] > 0
    assert os.sched_getaffinity(process_id) == initial_cores


@pytest.mark.skipif(os.geteuid() != 0, reason="needs the permission to trace the servers")
def test_cuts_a_zone_off_from_the_other_servers_and_reconnects_it(cluster):
    def get_metric(name, metric):
        return fetch_metrics(cluster.http_urls[name]).get(f"fenceline_cache_{metric}", 0)

    names = ("replica-1", "replica-2")
    initial_counts = {name: get_metric(name, "bypasses_total") for name in names}
    report = run_disturbances(cluster, ["half-cut-zone"], seconds=4)
    assert list_phase_names(report) == "warm_up base peak control disturbance recovery peak".split()
    assert report["disturbance"]["faulty_replicas"] == [2]
    assert get_metric("replica-2", "bypasses_total") > initial_counts["replica-2"]
    wait_until(lambda: all(get_metric(name, "members") == 2 for name in names))
    wait_until(lambda: not any(get_metric(name, "bypassed_members") for name in names))


def test_script_counts_the_failed_reads_of_a_stock_client_in_a_bad_month_end(tmp_path):
    options = ("--disturbance-seconds=1", "--outage=2", "--attempt-timeout=1", *DISTURBANCE_OPTIONS)
    output = subprocess.check_output(
        [
            *(sys.executable, ROOT_DIRECTORY / "scripts/benchmark_targets.py", "--replicas=3"),
            *(f"--bin={BIN_DIRECTORY}", f"--output={tmp_path}", f"--host={choose_loopback_host()}"),
            *("--scenarios=bad-month-end+stock", f"--load-options={' '.join(DATA_OPTIONS)}"),
            f"--run-options={' '.join(options)}",
            "--serve-options=--io-threads=2 --compute-threads=2",
        ],
        text=True,
    )
    assert "Disturbed by noisy-user, slow-replica, zone-freeze" in output
    rows = {line[15:71].strip(): line[71:].split() for line in output.splitlines()}
    assert rows["Failed reads"][1:] == ["<=", "0", "MISSED"]
    assert rows["Faults that did not occur under load"] == ["0", "<=", "0", "met"]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--disturbance=dashboard"], "requires --profile month-end"),
        (["--profile=month-end", "--disturbance=slow-replica"], "requires a --cluster-dir"),
        (["--profile=month-end", "--disturbance=store-outage"], "--admin-url"),
        (
            ["--profile=month-end", "--disturbance=bad-month-end", "--disturbance=zone-kill"],
            "zone-kill excludes",
        ),
    ],
)
def test_rejects_a_disturbance_that_it_cannot_cause(cluster, options, expected_message):
    addresses = ("--primary-dsn", cluster.primary_dsn, "--replica-dsn", cluster.dsns["replica-1"])
    command = [BIN_DIRECTORY / "fenceline-bench", *addresses, *DATA_OPTIONS, *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2 and expected_message in result.stderr
