"""Runs Debian's postgres_exporter."""

import contextlib
import subprocess

import pytest
from psycopg.conninfo import conninfo_to_dict
from support.programs import choose_loopback_host
from support.server import fetch_metrics
from support.waiting import wait_until

EXPORTER_PORT = 9187
# In version 0.11, this collector reads columns that PostgreSQL 17 has removed.
OPTIONS = ["--no-collector.bgwriter"]


@contextlib.contextmanager
def run_exporter(dsn, log_path):
    """Yields the exporter's URL."""
    address = f"{choose_loopback_host()}:{EXPORTER_PORT}"
    source = "postgresql://{user}:{password}@{host}:{port}/{dbname}?sslmode=disable"
    with (
        log_path.open("w") as log,
        subprocess.Popen(
            ["prometheus-postgres-exporter", f"--web.listen-address={address}", *OPTIONS],
            env={"DATA_SOURCE_NAME": source.format(**conninfo_to_dict(dsn))},
            stderr=log,
        ) as process,
    ):
        try:
            wait_until(lambda: "Listening on" in log_path.read_text())
            yield f"http://{address}"
        finally:
            process.kill()


def sum_samples(metrics, name, label=""):
    values = [value for key, value in metrics.items() if key.split("{")[0] == name and label in key]
    assert values, f"no sample has name={name} label={label}"
    return sum(values)


@pytest.mark.parametrize("server_name", ["candidate-1", "replica-1"])
def test_exporter_scrapes_without_a_failed_query(start_cluster, tmp_path, server_name):
    cluster = start_cluster()
    log_path = tmp_path / "exporter.log"
    is_primary = server_name == "candidate-1"
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE invoices (id int); INSERT INTO invoices VALUES (1), (2)")
        with (
            cluster.connect_after(writer, server_name) as client,
            run_exporter(cluster.get_dsn(server_name), log_path) as url,
        ):
            client.execute("BEGIN; LOCK TABLE invoices" if is_primary else "BEGIN; TABLE invoices")
            metrics = fetch_metrics(url)
    log = log_path.read_text()
    assert all("level=info" in line and "err=" not in line for line in log.splitlines()), log
    assert (metrics["pg_up"], metrics["pg_exporter_last_scrape_error"]) == (1, 0)
    assert sum_samples(metrics, "pg_scrape_collector_success", "database") == 1
    assert sum_samples(metrics, "pg_database_size_bytes", 'datname="fenceline"') > 0
    assert sum_samples(metrics, "pg_stat_activity_count", 'state="idle in transaction"') == 1
    assert sum_samples(metrics, "pg_locks_count", 'mode="accessexclusivelock"') == is_primary
    assert sum_samples(metrics, "pg_stat_database_tup_inserted") == 2 * is_primary
    assert sum_samples(metrics, "pg_settings_standard_conforming_strings") == 1
    if is_primary:
        assert sum_samples(metrics, "pg_stat_replication_pg_wal_lsn_diff", "replica-1") >= 0
