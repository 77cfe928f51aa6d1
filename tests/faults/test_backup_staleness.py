"""The staleness of a backup's replica counts from when the backup had every commit."""

import signal
import time

import psycopg
import pytest
from faults.fault_steps import wait_for_fault
from support.backup import Backup, commit_script, parse_report, read_objects, write_objects
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

STALENESS = "fenceline_staleness_seconds"


def fetch_staleness(server):
    return fetch_metrics(server.http_url)[STALENESS]


def connect_to_server(cluster, server):
    password = psycopg.conninfo.conninfo_to_dict(cluster.primary_dsn)["password"]
    return psycopg.connect(server.dsn, password=password, autocommit=True)


def try_query(connection, query):
    """Returns the rows, or the SQLSTATE."""
    try:
        return connection.execute(query).fetchall()
    except psycopg.errors.SerializationFailure as error:
        return error.sqlstate


def test_replica_refuses_while_the_backup_is_stopped_or_behind(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    backup.environment["AWS_ACCESS_KEY_ID"] = "candidate-backup"
    with (
        cluster.connect() as writer,
        backup.start_backup("--follow") as process,
        backup.start_server("replica", "--max-staleness=4s") as server,
    ):
        writer.execute("CREATE TABLE notes AS SELECT 1 AS id")
        wait_until(lambda: len(backup.list_keys("confirmations/")) > 2 and server.is_ready())
        reader = connect_to_server(cluster, server)

        process.send_signal(signal.SIGSTOP)
        writer.execute("UPDATE notes SET id = 2")
        wait_until(lambda: not server.is_ready() and fetch_staleness(server) > 5)
        assert try_query(reader, "TABLE notes") == "40001"
        with pytest.raises(psycopg.OperationalError, match="--max-staleness=0"):
            connect_to_server(cluster, server)

        # The confirmation does not apply before its slots.
        hold = cluster.store.add_fault(
            "error", method="GET", key="backup/log/*", access_key="candidate"
        )
        keys = backup.list_keys("confirmations/")
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: len(backup.list_keys("confirmations/")) > len(keys) + 2)
        wait_for_fault(cluster.store, hold, "injected")
        assert try_query(reader, "TABLE notes") == "40001"
        cluster.store.remove_fault(hold)
        wait_until(lambda: try_query(reader, "TABLE notes") == [(2,)])

        # A running backup that cannot copy a commit confirms nothing.
        cluster.store.add_fault("error", status=403, method="PUT", key="backup/objects/*")
        writer.execute("UPDATE notes SET id = 3")
        wait_until(lambda: try_query(reader, "TABLE notes") == "40001")
        reader.close()


def test_followed_backup_is_served_with_the_default_limit(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes AS SELECT 1 AS id")
    parse_report(backup.run_backup())
    with backup.start_backup("--follow"), backup.start_server("replica") as server:
        server.wait_until_ready()
        with connect_to_server(cluster, server) as reader:
            wait_until(lambda: try_query(reader, "TABLE notes") == [(1,)])


def test_copy_of_a_stopped_backup_is_as_stale_as_that(start_cluster):
    cluster = start_cluster(replicas=0)
    first, second = Backup(cluster), Backup(cluster, "second")
    second.source_arguments = first.store_arguments
    start_time = time.monotonic()
    parse_report(first.run_backup())
    end_time = time.monotonic()
    # Only a listing finds such a key.
    ((key, body),) = read_objects(first, "confirmations/").items()
    first.s3.delete_object(Bucket=first.bucket, Key=f"backup/{key}")
    write_objects(first, {f"confirmations/{int(time.time()) - 3600:016x}": body})
    with first.start_server("replica", "--max-staleness=2s") as server:
        wait_until(lambda: "refusing queries" in server.read_log())
    parse_report(second.run_backup())
    with second.start_server("replica", "--max-staleness=1h") as server:
        server.wait_until_ready()
        min_staleness = time.monotonic() - end_time
        assert min_staleness - 0.5 < fetch_staleness(server) < time.monotonic() - start_time + 0.5


def test_backup_without_a_confirmation_is_served_only_without_a_limit(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    denial = cluster.store.add_fault("error", status=403, method="PUT", key="*/confirmations/*")
    with cluster.connect() as writer:
        lsn = commit_script(writer, "CREATE TABLE notes AS SELECT 1 AS id")
    result = backup.run_backup()
    assert parse_report(result)["lsn"] == lsn
    assert "will exceed --max-staleness" in result.stdout
    with backup.connect("replica", "--max-staleness=0") as reader:
        assert reader.execute("TABLE notes").fetchall() == [(1,)]
    with backup.start_server("replica", "--max-staleness=1h") as server:
        wait_until(lambda: "ready:" in server.read_log())
        assert not server.is_ready()
        cluster.store.remove_fault(denial)
        parse_report(backup.run_backup())
        server.wait_until_ready()


def test_old_confirmations_are_deleted(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    parse_report(backup.run_backup())
    old_key, foreign_key = f"confirmations/{int(time.time()) - 3600:016x}", "confirmations/notes"
    write_objects(backup, {old_key: b"x", foreign_key: b"x"})
    parse_report(backup.run_backup())
    keys = backup.list_keys("confirmations/")
    assert old_key not in keys
    assert len(keys) > 1
    parse_report(backup.run_offline_command("reincarnate"))
    assert backup.list_keys("confirmations/") == [foreign_key]
