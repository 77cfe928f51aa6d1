"""Runs the profile `archive` at a reduced size: partitions of several aliased manifests."""

import json
import signal
import subprocess

import pytest
from support.programs import BIN_DIRECTORY
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = [
    pytest.mark.emulator,
    pytest.mark.uninstrumented(reason="encodes 16 blocks of 4 MB"),
]
SIZE_OPTIONS = ["--tables=3", "--months=12", "--days=12", "--blocks=6900", "--partition-blocks=192"]


def run_archive_profile(start_cluster, *size_options):
    """Returns the cluster and the report."""
    cluster = start_cluster("--warm-cache=false", "--hedge-share=0")
    cluster.suspend_planner()
    # The benchmark kills the replica to measure its start with an empty disk.
    cluster.expect_exit_status("replica-1", -signal.SIGKILL)
    return cluster, run_benchmark(cluster, "archive", *size_options)


def run_benchmark(cluster, profile, *options):
    result = subprocess.run(
        [
            *(BIN_DIRECTORY / "fenceline-bench", "--cluster-dir", cluster.directory, "--seed=1"),
            *(f"--profile={profile}", "--store-profile=fast", "--isolated-changes=1", *options),
        ],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_cost_of_invoice_lookups_and_repeated_reports_does_not_depend_on_partition_size(
    start_cluster,
):
    cluster, report = run_archive_profile(
        start_cluster,
        "--tables=50",
        "--months=20",
        "--days=12",
        "--blocks=200000",
        "--full-blocks=2",
    )
    largest, smallest = report["invoice_lookups"].values()
    # Each of these partitions has three index segments.
    assert largest["blocks_per_partition"] > 2400 > 40 * smallest["blocks_per_partition"]
    for table in (largest, smallest):
        # Two directories, two pages, a manifest, and rarely a second row group.
        assert 2 <= table["cached_manifest"]["extents"] <= 7
        assert table["cached_manifest"]["store"]["bytes"] < 100_000
    # One page of each merged segment, and no directory.
    assert largest["first"]["store"]["by_class"]["index"] <= 2

    sql = "SELECT count(*), sum(quantity) FROM lines_1 WHERE period = '2016-06-01'"
    metric = "fenceline_partial_cached_results_total"

    def run_report(primary):
        """Returns the report's row, and the number of cached results that it used."""
        earlier_count = fetch_metrics(cluster.http_urls["candidate-1"]).get(metric, 0)
        row = primary.execute(sql).fetchone()
        return row, fetch_metrics(cluster.http_urls["candidate-1"]).get(metric, 0) - earlier_count

    with cluster.connect() as primary:
        (row_count, total), _ = run_report(primary)
        assert run_report(primary) == ((row_count, total), 1)
        total += primary.execute(
            """UPDATE lines_1 SET quantity = quantity + 1
            WHERE ledger_id = 100 AND period = '2016-06-01' AND account_id = 100000"""
        ).rowcount
        row, result_count = run_report(primary)
        # One for each other manifest, and for each other block of the changed one.
        assert row == (row_count, total)
        assert result_count <= largest["blocks_per_partition"] // 64 + 64
        assert run_report(primary) == ((row_count, total), 1)


def test_cost_of_lookups_and_changes_does_not_depend_on_partition_size(start_cluster):
    cluster, report = run_archive_profile(start_cluster, *SIZE_OPTIONS, "--full-blocks=192")
    assert report["load"]["block_count"] >= 4000
    assert report["load"]["byte_count"] > 100 * report["load"]["stored_bytes"]

    def count_reads(measurement):
        counts = measurement["store"]["by_class"]
        return counts.get("manifest", 0), counts.get("parquet", 0)

    for phase, expected_count in (("cold_manifest", 1), ("cached_manifest", 0)):
        manifest_count, row_group_count = count_reads(report["cold_lookups"][phase])
        assert manifest_count == expected_count
        # An account can span two row groups.
        assert 1 <= row_group_count <= 2
    largest = report["changes"]["lines_1"]
    assert largest["blocks_per_partition"] == 192
    for kind in ("add", "drop", "exchange"):
        assert count_reads(largest[kind]) == (0, 0)
    assert count_reads(largest["delete_account"])[0] == 2

    # Row changes at both ends of a manifest, between two manifests, and after the last one.
    where = "period = '2016-06-01' AND account_id = 1"
    ledgers = [-1, 0, 63, 64, 128, 191, 192]
    with cluster.connect() as primary:
        count_rows = "SELECT row_count FROM fenceline.tables WHERE table_name = 'lines_1'"
        (row_count,) = primary.execute(count_rows).fetchone()
        for ledger in ledgers:
            primary.execute(
                "INSERT INTO lines_1 VALUES "
                "(%s, '2016-06-01', 1, '2016-06-01', 1, 1, 'A', 'B', 1, 1, 1, '2016-06-01', 0)",
                [ledger],
            )
        updated = primary.execute(
            f"UPDATE lines_1 SET quantity = 2 WHERE {where} AND ledger_id IN (64, 191)"
        )
        assert updated.rowcount == 2
        assert primary.execute(count_rows).fetchone() == (row_count + len(ledgers),)
        with cluster.connect_after(primary) as replica:
            rows = replica.execute(
                f"SELECT ledger_id, quantity FROM lines_1 WHERE {where} ORDER BY ledger_id"
            ).fetchall()
    assert rows == [(ledger, 2 if ledger in (64, 191) else 1) for ledger in ledgers]


def test_lookups_are_right_during_a_new_month_and_an_index_build(start_cluster):
    cluster = start_cluster()
    phases = ["--warm-up=0.2", "--steady=0.3", "--after-job=1", "--rate=100"]
    report = run_benchmark(cluster, "archive-job", *SIZE_OPTIONS, "--full-blocks=2", *phases)
    assert len(report["job"]["change_ms"]) == 2
    with cluster.connect() as primary:
        is_valid = """SELECT 1 FROM pg_index
            WHERE indexrelid = to_regclass('archive_job_index') AND indisvalid"""
        wait_until(lambda: primary.execute(is_valid).fetchone())
