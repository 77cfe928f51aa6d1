"""A replica without a primary, as that of a backup is."""

from support.backup import Backup, parse_report

PARTITION_COUNT = 60


def test_scan_waits_for_its_quota(start_cluster):
    cluster = start_cluster(replicas=0)
    with cluster.connect() as writer, writer.transaction():
        writer.execute("CREATE TABLE lines (day int, reference text) PARTITION BY LIST (day)")
        for day in range(PARTITION_COUNT):
            writer.execute(f"ALTER TABLE lines ADD PARTITION p{day} FOR VALUES IN ({day})")
        writer.execute(
            f"""INSERT INTO lines SELECT id % {PARTITION_COUNT}, md5(id::text)
            FROM generate_series(1, {PARTITION_COUNT * 1100}) id"""
        )
    backup = Backup(cluster)
    parse_report(backup.run_backup())
    with backup.connect("replica", "--store-request-limit=1000") as reader:
        counts = reader.execute("SELECT count(reference), max(length(reference)) FROM lines")
        assert counts.fetchone() == (PARTITION_COUNT * 1100, 32)


def test_replay_timestamp_is_that_of_the_last_commit(start_cluster):
    cluster = start_cluster(replicas=0)
    with cluster.connect() as writer:
        (start_time,) = writer.execute("SELECT clock_timestamp()").fetchone()
        writer.execute("CREATE TABLE notes (id integer)")
        end_time, own_time = writer.execute(
            "SELECT clock_timestamp(), pg_last_xact_replay_timestamp()"
        ).fetchone()
    assert own_time is None
    backup = Backup(cluster)
    parse_report(backup.run_backup())
    with backup.connect() as reader:
        (replay_time,) = reader.execute("SELECT pg_last_xact_replay_timestamp()").fetchone()
    assert start_time <= replay_time <= end_time
