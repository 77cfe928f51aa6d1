"""A replica without a primary, as that of a backup is."""

import datetime
import re

from support.backup import Backup, parse_report
from support.statements import expect_error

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


def test_time_after_the_last_commit_of_the_backup_is_refused(start_cluster):
    cluster = start_cluster("--history-retention=168h", replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:

        def insert_note():
            """Returns the time of the commit."""
            writer.execute("INSERT INTO notes VALUES (1)")
            return writer.execute("SELECT max(committed_at) FROM fenceline.history").fetchone()[0]

        writer.execute("CREATE TABLE notes (id integer)")
        copied_time = insert_note()
        parse_report(backup.run_backup())
        later_time = insert_note()
    with backup.connect() as reader:

        def count_notes(time):
            query = f"SELECT count(*) FROM notes FOR SYSTEM_TIME AS OF '{time}'"
            return reader.execute(query).fetchone()[0]

        assert count_notes(copied_time - datetime.timedelta(microseconds=1)) == 0
        assert count_notes(copied_time) == 1
        with expect_error("22023") as raised:
            count_notes(later_time)
        assert "is after the last commit of this backup" in str(raised.value)
        end_time = re.search(r"to '(.*)'", str(raised.value))[1]
        assert datetime.datetime.fromisoformat(end_time) == copied_time
        with expect_error("22023"):
            reader.execute(f"SET fenceline.as_of = '{later_time}'; TABLE notes")
        reader.execute("RESET fenceline.as_of")
        parse_report(backup.run_backup())
        assert count_notes(later_time) == 2
