"""Runs the profile month-end and the zone faults of fenceline-bench, at a reduced size."""

import itertools
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.rewriting_proxy import start_rewriting_proxy
from support.small_month_end import CLIENT_OPTIONS, DATA_OPTIONS, RUN_OPTIONS, get_report

pytestmark = pytest.mark.emulator
SCRIPT_PATH = Path(__file__).parents[2] / "scripts/benchmark_targets.py"


def run_with_proxy(cluster, server, original, replacement, expected_status):
    """Loads and runs, while `original` is replaced in all that the run sends to `server`."""
    get_report("load", f"--cluster-dir={cluster.directory}", *DATA_OPTIONS)
    with start_rewriting_proxy(
        cluster.dsns[server], lambda data: data.replace(original, replacement)
    ) as dsn:
        dsns = {**cluster.dsns, server: dsn}
        addresses = ("--primary-dsn", dsns["candidate-1"], "--replica-dsn", dsns["replica-1"])
        return get_report(
            "run", "--seed=2", *addresses, *RUN_OPTIONS, expected_status=expected_status
        )


def count_lines(cluster, condition):
    with cluster.connect() as primary:
        queries = (f"SELECT count(*) FROM lines_{rank} WHERE {condition}" for rank in range(1, 7))
        return sum(primary.execute(query).fetchone()[0] for query in queries)


@pytest.mark.uninstrumented(reason="replicas must keep up")
def test_runs_the_whole_workload_twice_on_the_same_data(start_cluster):
    cluster = start_cluster("--log-delay=50ms", replicas=2)
    get_report("load", f"--cluster-dir={cluster.directory}", *DATA_OPTIONS)
    for seed in (2, 3):
        report = get_report(
            "run", f"--cluster-dir={cluster.directory}", f"--seed={seed}", *RUN_OPTIONS
        )
        warm_up, base, peak, *_ = report["phases"]
        assert warm_up["queries"] == 200
        assert "peak_account_lines" in peak["kinds"].keys() - base["kinds"].keys()
        assert report["added_partitions"] == 4
        assert [export["rows"] > 0 for export in report["exports"]] == [True, True]
        corrections = report["corrections"]
        assert corrections["committed"]["count"] == corrections["reads"]["count"] > 0
        for condition in ("line_no = 0", "quantity > 1000"):
            assert count_lines(cluster, condition) == corrections["committed"]["count"]


@pytest.mark.uninstrumented(reason="replicas must keep up")
@pytest.mark.parametrize(
    ("server", "original", "replacement", "expected_message"),
    [
        ("candidate-1", b"AND line_no = 1", b"AND line_no < 0", "correction_count=1"),
        # The asterisk is the last byte of the message's length, so the job's COMMIT is unchanged.
        (
            "candidate-1",
            b"*COMMIT; SELECT fenceline_commit",
            b"*ABORT ; SELECT fenceline_replay",
            "stale rows",
        ),
        ("replica-1", b"DESC LIMIT 20", b"DESC LIMIT 19", "row_count=19, expected 20"),
        ("replica-1", b"(SELECT * FROM lines_2", b"(SELECT * FROM lines_3", "COPY (SELECT"),
    ],
    ids=["half_of_a_correction", "lost_correction", "latest_lines", "export"],
)
def test_fails_when_a_proxy_changes_a_statement(
    cluster, server, original, replacement, expected_message
):
    report = run_with_proxy(cluster, server, original, replacement, expected_status=1)
    assert report["answers"]["wrong"] > 0
    assert expected_message in "\n".join(report["answers"]["messages"])


@pytest.mark.uninstrumented(reason="replicas must keep up")
def test_applies_a_correction_once_when_its_outcome_is_unknown(cluster):
    # After the commit, the client gets 25006 instead of the LSN.
    original, replacement = (
        (len(script) + 5).to_bytes(4) + script
        for script in (
            b"COMMIT; SELECT fenceline_commit_lsn()",
            b"COMMIT; BEGIN READ ONLY; DELETE FROM lines_1",
        )
    )
    report = run_with_proxy(cluster, "candidate-1", original, replacement, expected_status=0)
    corrections = report["corrections"]
    assert corrections["retries"] >= corrections["committed"]["count"] > 0
    assert (
        count_lines(cluster, "quantity BETWEEN 1001 AND 2000") == corrections["committed"]["count"]
    )


@pytest.mark.uninstrumented(reason="replicas must keep up")
def test_counts_a_canceled_attempt_as_a_timeout_of_its_replica(start_cluster):
    cluster = start_cluster(replicas=2)
    get_report("load", f"--cluster-dir={cluster.directory}", *DATA_OPTIONS)
    is_blocked, is_released = threading.Event(), threading.Event()
    message_counter = itertools.count()

    def block_first_lookup(data):
        if b"account_id = $" in data:
            is_blocked.set()
            is_released.wait(timeout=60)
        return data

    def release_after_40_messages(data):
        if is_blocked.is_set() and next(message_counter) == 40:
            is_released.set()
        return data

    with (
        start_rewriting_proxy(cluster.dsns["replica-1"], block_first_lookup) as blocked_dsn,
        start_rewriting_proxy(cluster.dsns["replica-2"], release_after_40_messages) as other_dsn,
    ):
        report = get_report(
            *("run", "--seed=2", "--primary-dsn", cluster.dsns["candidate-1"]),
            *("--replica-dsn", blocked_dsn, "--replica-dsn", other_dsn),
            *(option for option in RUN_OPTIONS if not option.startswith(("--warm-up", "--conn"))),
            *("--warm-up-queries=0", "--connections=1", "--silence-timeout=60"),
        )
    healthy = report["availability"]["healthy_replicas"]
    assert healthy["canceled"] > 0
    assert healthy["worst_second_p99_ms"] >= 30_000
    assert report["availability"]["all_replicas"]["worst_second_p99_ms"] < 30_000


@pytest.mark.uninstrumented(reason="a takeover must happen in real time")
@pytest.mark.parametrize(
    ("profile", "fault", "options"),
    [
        ("month-end", "freeze", RUN_OPTIONS),
        (
            "large-partitions",
            "kill",
            [
                *CLIENT_OPTIONS,
                "--days=12",
                "--warm-up=0",
                "--steady=0",
                "--jobs=2",
                "--after-job=1",
            ],
        ),
    ],
)
def test_fails_the_zone_of_the_primary_and_restarts_it_with_empty_disks(
    start_cluster, profile, fault, options
):
    cluster = start_cluster("--disk-cache=32MiB", replicas=4, standbys=1, zones=3)
    zone = ["candidate-1", "replica-1", "replica-4"]
    process_ids = {name: cluster.get_process_id(name) for name in cluster.dsns}
    for name in zone:
        cluster.expect_exit_status(name, -signal.SIGKILL)
    marker_path = cluster.directory / "replica-4/cache/marker"
    marker_path.touch()
    fault_options = (f"--zone-fault={fault}", "--fault-job=2", "--outage=1", "--resend-after=0.05")
    report = get_report(
        f"--cluster-dir={cluster.directory}",
        *DATA_OPTIONS,
        *fault_options,
        *options,
        profile=profile,
    )
    assert report["fault"]["replicas"] == [1, 4]
    assert [
        name for name, pid in process_ids.items() if cluster.get_process_id(name) != pid
    ] == zone
    assert not marker_path.exists()
    lookups = {name: counts["lookups"] for name, counts in report["availability"].items()}
    assert 0 < lookups["healthy_replicas"] < lookups["all_replicas"]


@pytest.mark.uninstrumented(reason="a takeover must happen in real time")
def test_script_prints_each_target_beside_its_figure(tmp_path):
    output = subprocess.check_output(
        [
            *(sys.executable, SCRIPT_PATH, f"--bin={BIN_DIRECTORY}", f"--output={tmp_path}"),
            *(f"--host={choose_loopback_host()}", "--replicas=3", "--scale=0.9"),
            *("--scenarios", "healthy", "kill-1", f"--load-options={' '.join(DATA_OPTIONS)}"),
            f"--run-options=--outage=1 {' '.join(RUN_OPTIONS)}",
            "--serve-options=--io-threads=2 --compute-threads=2",
        ],
        text=True,
    )
    rows = [line.split() for line in output.splitlines() if line.endswith(("met", "MISSED"))]
    assert [row[0] for row in rows if row[0].startswith("T")] == ["T1"] * 4 + ["T3"] + ["T5"] * 5
    assert "Workload Warm-up queries omitted 9999800 <= 0 MISSED".split() in rows
    assert "Workload Faults that did not occur under load 0 <= 0 met".split() in rows
    assert "| Replicas' I/O threads" in (tmp_path / "month-end-healthy.time.md").read_text()
