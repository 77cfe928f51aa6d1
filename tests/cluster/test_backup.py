"""`fenceline backup`, and the servers and commands that open its copy."""

import signal

from support.backup import Backup, parse_report
from support.minio import run_minio
from support.runbooks import read_blocks, run_shell_block
from support.server import fetch_metrics
from support.store_emulator import BUCKET
from support.waiting import wait_until

SUM_QUERY = "SELECT count(*), sum(amount) FROM lines"


def create_lines(writer):
    """Returns the LSN of the commit."""
    writer.execute(
        """CREATE TABLE lines (id integer PRIMARY KEY, amount integer, note text);
        CREATE INDEX ON lines (note);
        INSERT INTO lines SELECT n, 1, md5(n::text) FROM generate_series(1, 20000) n"""
    )
    return writer.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def test_a_replica_serves_each_increment_with_its_history(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:
        first_lsn = create_lines(writer)
        writer.execute("UPDATE lines SET amount = 2")
        first = parse_report(backup.run_backup())
        assert first["copied_objects"] == len(backup.list_keys("objects/"))
        with backup.connect() as reader:
            assert reader.execute(SUM_QUERY).fetchone() == (20000, 40000)
            writer.execute("UPDATE lines SET amount = 3 WHERE id = 1")
            writer.execute(f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {first_lsn} INTO clone")
            second = parse_report(backup.run_backup())
            assert second["copied_bytes"] < first["copied_bytes"] / 10
            position_query = "SELECT fenceline_replay_lsn()"
            wait_until(lambda: reader.execute(position_query).fetchone() == (second["lsn"],))
            assert reader.execute(SUM_QUERY).fetchone() == (20000, 40001)
            assert reader.execute("SELECT sum(amount) FROM clone").fetchone() == (20000,)
            former = reader.execute(f"{SUM_QUERY} FOR SYSTEM_VERSION AS OF {first_lsn}")
            assert former.fetchone() == (20000, 20000)
    assert parse_report(backup.run_offline_command("verify"))["orphans"] == 0
    source_identity, identity = (
        backup.s3.get_object(Bucket=BUCKET, Key=f"{prefix}/identity")["Body"].read()
        for prefix in ("database", "backup")
    )
    peer_secret = source_identity[-40:-8]
    assert peer_secret not in identity


def test_a_candidate_refuses_the_copy_until_it_is_promoted(start_cluster):
    cluster = start_cluster(replicas=0)
    original = Backup(cluster)
    backup = Backup(cluster, "second")
    backup.source_arguments = original.store_arguments
    with cluster.connect() as writer:
        create_lines(writer)
        parse_report(original.run_backup())
        writer.execute("DELETE FROM lines WHERE id > 5")
    lsn = parse_report(original.run_backup())["lsn"]
    assert parse_report(backup.run_backup())["lsn"] == lsn
    with backup.start_server("candidate") as server:
        assert "is a backup" in server.wait_for_failure()
    assert parse_report(backup.run_offline_command("reincarnate"))["lsn"] == lsn
    assert "holds a database, or a promoted backup" in backup.run_backup().stderr
    with backup.connect("candidate") as writer:
        wait_until(lambda: writer.execute("SELECT NOT pg_is_in_recovery()").fetchone()[0])
        writer.execute("INSERT INTO lines VALUES (6, 10)")
        assert writer.execute(SUM_QUERY).fetchone() == (6, 15)


def test_refuses_a_target_with_other_contents(cluster, start_cluster):
    backup = Backup(cluster)
    parse_report(backup.run_backup())
    keys = backup.list_keys()
    other = Backup(start_cluster(replicas=0), endpoint=backup.endpoint)
    assert "holds the backup of another database" in other.run_backup().stderr
    assert backup.list_keys() == keys
    assert "holds a database" in Backup(cluster, "database").run_backup().stderr


def test_the_primary_exports_the_lag_of_a_following_backup(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)

    def fetch_lag():
        metrics = fetch_metrics(cluster.http_urls["candidate-1"])
        return metrics.get("fenceline_backup_lag_seconds")

    assert fetch_lag() is None
    with backup.start_backup("--follow") as process, cluster.connect() as writer:
        with backup.connect() as reader:
            lsn = create_lines(writer)
            wait_until(lambda: reader.execute("SELECT fenceline_replay_lsn()").fetchone()[0] >= lsn)
            assert reader.execute(SUM_QUERY).fetchone() == (20000, 20000)
        wait_until(fetch_lag)
        assert writer.execute("SELECT count(*) FROM fenceline.replicas").fetchone() == (0,)
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: fetch_lag() > 2)
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: fetch_lag() < 2)
        process.terminate()
        assert process.wait() == 0


def test_continues_after_the_source_has_truncated_its_log_and_collected(start_cluster):
    cluster = start_cluster("--retention=0s", "--checkpoint-interval=1", replicas=0)
    backup = Backup(cluster)
    source = Backup(cluster, "database")
    with cluster.connect() as writer:
        create_lines(writer)
        parse_report(backup.run_backup())
        writer.execute("UPDATE lines SET amount = 2")
        missed_slot = source.list_keys("log/")[-1]
        writer.execute("UPDATE lines SET amount = 3")
    cluster.wait_for_collection()
    wait_until(lambda: missed_slot not in source.list_keys("log/"))
    parse_report(backup.run_backup())
    assert backup.list_keys("objects/") == source.list_keys("objects/")
    with backup.connect() as reader:
        assert reader.execute(SUM_QUERY).fetchone() == (20000, 60000)


def test_the_runbook_recovers_from_a_lost_region(start_cluster):
    cluster = start_cluster(replicas=0)
    backup, source = Backup(cluster), Backup(cluster, "database")
    with cluster.connect() as writer:
        lsn = create_lines(writer)
        parse_report(backup.run_backup())
        writer.execute("TRUNCATE lines")
    cluster.send_signal("candidate-1")
    for key in source.list_keys():
        source.s3.delete_object(Bucket=BUCKET, Key=f"database/{key}")

    section = ("backup.md", "Recover from a lost region")
    promotion, final_checks = read_blocks(*section, "sh")
    (query,) = read_blocks(*section, "sql")
    assert parse_report(run_shell_block(backup, promotion))["lsn"] == lsn
    with backup.connect("candidate") as connection:
        assert connection.execute(query.replace(":promoted_lsn", str(lsn))).fetchone()[0] == lsn
        assert connection.execute(SUM_QUERY).fetchone() == (20000, 20000)
        assert parse_report(run_shell_block(backup, final_checks))["lsn"] == lsn


def test_copies_to_a_bucket_with_object_lock(start_cluster, tmp_path):
    cluster = start_cluster(replicas=0)
    with run_minio(tmp_path / "minio") as endpoint, cluster.connect() as writer:
        backup = Backup(cluster, endpoint=endpoint, bucket="locked")
        backup.s3.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
        rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}
        backup.s3.put_object_lock_configuration(
            Bucket="locked", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule}
        )
        create_lines(writer)
        for amount in (2, 3):
            writer.execute(f"UPDATE lines SET amount = {amount}")
            lsn = parse_report(backup.run_backup())["lsn"]
        versions = backup.s3.list_object_versions(Bucket="locked")["Versions"]
        assert len(versions) == len(backup.list_keys())
        assert parse_report(backup.run_offline_command("reincarnate"))["lsn"] == lsn
        with backup.connect() as reader:
            assert reader.execute(SUM_QUERY).fetchone() == (20000, 60000)


def test_only_verify_reads_the_history_of_a_large_backup(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:
        create_lines(writer)
        parse_report(backup.run_backup())
        former_key = max(key for key in backup.list_keys() if key.endswith(".table"))
        writer.execute("UPDATE lines SET amount = 2")
    parse_report(backup.run_backup())
    backup.s3.delete_object(Bucket=BUCKET, Key=f"backup/{former_key}")
    assert "end the history" in backup.run_offline_command("reincarnate").stderr
    parse_report(backup.run_offline_command("reincarnate", "--max-verified-size=0"))
    assert former_key in backup.run_offline_command("verify").stdout
