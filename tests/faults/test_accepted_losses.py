"""What a recovery point gives up, and how the database continues without it."""

import re

import pytest
from support.backup import (
    Backup,
    commit_script,
    copy_objects,
    omit_key,
    parse_report,
    read_objects,
    write_objects,
)
from support.statements import expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

HISTORY = "--history-retention=168h"


def copy_database(cluster):
    backup = Backup(cluster)
    parse_report(backup.run_backup())
    return read_objects(backup)


def list_blocks(objects, column_name):
    return sorted(
        key
        for key, body in objects.items()
        if key.endswith(".parquet") and column_name.encode() in body
    )


def find_newest_point(database):
    """Returns its line, which ends with its option."""
    return re.findall(r"recovery point: .*", database.run_offline_command("reincarnate").stderr)[-1]


def accept_newest_point(database):
    line = find_newest_point(database)
    parse_report(database.run_offline_command("reincarnate", line.split()[-1]))
    return line


def back_up(cluster, database):
    backup = Backup(cluster, f"{database.prefix}_backup")
    backup.source_arguments = database.store_arguments
    parse_report(backup.run_backup())
    return backup


def test_sequences_refuse_values_after_the_loss_of_their_counters(start_cluster):
    cluster = start_cluster(HISTORY, replicas=0)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE invoices (id serial); CREATE SEQUENCE receipts")
        writer.execute("SELECT nextval('receipts')")
        writer.execute("INSERT INTO invoices DEFAULT VALUES")
    objects = copy_database(cluster)
    database = copy_objects(
        cluster, "copy", omit_key(objects, list_blocks(objects, "counter_id")[-1])
    )
    assert "lose the position of every sequence" in accept_newest_point(database)
    with database.connect("candidate", HISTORY) as connection:
        assert connection.execute("TABLE invoices").fetchall() == [(1,)]
        connection.execute("CREATE SEQUENCE refunds")
        assert connection.execute("SELECT nextval('refunds')").fetchone() == (1,)
        for statement in ["INSERT INTO invoices DEFAULT VALUES", "SELECT last_value FROM receipts"]:
            with expect_error("55000"):
                connection.execute(statement)
        connection.execute("SELECT setval('invoices_id_seq', max(id)) FROM invoices")
        connection.execute("ALTER SEQUENCE receipts RESTART WITH 7")
        values = connection.execute("SELECT nextval('invoices_id_seq'), nextval('receipts')")
        assert values.fetchone() == (2, 7)
    parse_report(database.run_offline_command("verify"))
    parse_report(back_up(cluster, database).run_offline_command("reincarnate"))


def test_tables_are_restored_after_the_loss_of_the_counters(start_cluster):
    cluster = start_cluster(HISTORY, replicas=0)
    tables = ["restarted", "set_back", "unset", "dropped", "recreated"]
    with cluster.connect() as writer:
        writer.execute("CREATE SEQUENCE receipts")
        for table in tables:
            writer.execute(f"CREATE TABLE {table} (id serial PRIMARY KEY)")
            lsn = commit_script(writer, f"INSERT INTO {table} VALUES (DEFAULT), (DEFAULT)")
        writer.execute("TRUNCATE restarted, set_back, unset; DROP TABLE dropped, recreated")
        writer.execute("SELECT nextval('receipts')")
    objects = copy_database(cluster)
    database = copy_objects(
        cluster, "copy", omit_key(objects, list_blocks(objects, "counter_id")[-1])
    )
    accept_newest_point(database)
    with database.connect("candidate", HISTORY) as connection:

        def insert_row(table):
            return connection.execute(f"INSERT INTO {table} DEFAULT VALUES RETURNING id").fetchone()

        def restore_table(table, clause=""):
            connection.execute(f"RESTORE TABLE {table} FOR SYSTEM_VERSION AS OF {lsn} {clause}")

        connection.execute("ALTER SEQUENCE restarted_id_seq RESTART WITH 1000")
        connection.execute("SELECT setval('set_back_id_seq', 1, false)")
        connection.execute("CREATE TABLE recreated (id serial)")
        restore_table("restarted", "INTO restarted_clone")
        restore_table("unset", "INTO unset_clone")
        for table in tables:
            restore_table(table)
            assert connection.execute(f"TABLE {table} ORDER BY id").fetchall() == [(1,), (2,)]
        assert insert_row("restarted") == insert_row("restarted_clone") == (1000,)
        assert insert_row("set_back") > (2,)
        for table in ("unset_clone", "unset", "dropped", "recreated"):
            with expect_error("55000"):
                insert_row(table)
            connection.execute(f"SELECT setval('{table}_id_seq', 70)")
            assert insert_row(table) == (71,)


def test_restore_passes_on_the_loss_of_the_position_at_its_version(start_cluster):
    cluster = start_cluster(HISTORY, replicas=0)
    remedies = {
        "positioned": "SELECT setval('positioned_id_seq', max(id)) FROM positioned",
        "truncated": "TRUNCATE truncated RESTART IDENTITY",
        "replaced": "CREATE SEQUENCE ids; ALTER TABLE replaced ALTER id SET DEFAULT nextval('ids')",
        "restarted": "SELECT setval('restarted_id_seq', 1, false)",
    }
    with cluster.connect() as writer:
        writer.execute(
            """CREATE TABLE positioned (id serial); CREATE TABLE truncated (id serial);
            CREATE TABLE restarted (id serial); CREATE SEQUENCE old_ids;
            CREATE TABLE replaced (id integer DEFAULT nextval('old_ids'))"""
        )
        for table in remedies:
            lsn = commit_script(
                writer, f"INSERT INTO {table} VALUES (DEFAULT), (DEFAULT), (DEFAULT)"
            )
        writer.execute("DELETE FROM positioned WHERE id > 1; DROP SEQUENCE old_ids CASCADE")
        writer.execute("TRUNCATE restarted RESTART IDENTITY")
    objects = copy_database(cluster)
    database = copy_objects(
        cluster, "copy", omit_key(objects, list_blocks(objects, "counter_id")[-1])
    )
    accept_newest_point(database)
    with database.connect("candidate", HISTORY) as connection:
        for table, remedy in remedies.items():
            connection.execute(remedy)
            connection.execute(f"RESTORE TABLE {table} FOR SYSTEM_VERSION AS OF {lsn}")
            with expect_error("55000"):
                connection.execute(f"INSERT INTO {table} DEFAULT VALUES")
        connection.execute(remedies["positioned"])
        insertion = connection.execute("INSERT INTO positioned DEFAULT VALUES RETURNING id")
        assert insertion.fetchone() == (4,)


def test_option_of_a_point_accepts_no_further_loss_of_history(start_cluster):
    cluster = start_cluster(HISTORY, replicas=0)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE invoices AS SELECT 1 AS total")
        writer.execute("UPDATE invoices SET total = 2")
    objects = copy_database(cluster) | {"checkpoint": b"damaged"}
    option = find_newest_point(copy_objects(cluster, "first", objects)).split()[-1]
    database = copy_objects(cluster, "second", omit_key(objects, list_blocks(objects, "total")[0]))
    assert database.run_offline_command("reincarnate", option).returncode == 1
    assert "end the history" in accept_newest_point(database)


@pytest.mark.parametrize("suffix", [".parquet", ".manifest"])
@pytest.mark.parametrize("remedy", ["TRUNCATE lines", "DROP TABLE lines"])
def test_recovered_database_is_verified_and_backed_up_at_once(start_cluster, suffix, remedy):
    cluster = start_cluster(HISTORY, replicas=0)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE customers AS SELECT 1 AS id")
        writer.execute(
            "CREATE TABLE lines AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n"
        )
    objects = copy_database(cluster)
    lost_key = max(key for key in objects if key.endswith(suffix))
    database = copy_objects(cluster, "copy", omit_key(objects, lost_key))
    assert 'lose a part of table "public"."lines"' in accept_newest_point(database)
    assert database.run_offline_command("verify").returncode == 1
    with database.connect("candidate", HISTORY) as connection:
        lsn = commit_script(connection, remedy)
    parse_report(database.run_offline_command("verify"))
    backup = back_up(cluster, database)
    assert parse_report(backup.run_offline_command("verify"))["lsn"] == lsn
    assert parse_report(backup.run_offline_command("reincarnate"))["lsn"] == lsn


@pytest.mark.parametrize("suffix", [".parquet", ".manifest"])
def test_object_that_returns_to_the_source_reaches_the_backup(start_cluster, suffix):
    cluster = start_cluster(HISTORY, replicas=0)
    with cluster.connect() as writer:
        writer.execute(
            "CREATE TABLE lines AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n"
        )
    objects = copy_database(cluster)
    lost_key = max(key for key in objects if key.endswith(suffix))
    database = copy_objects(cluster, "copy", objects | {lost_key: b"damaged"})
    accept_newest_point(database)
    backup = back_up(cluster, database)
    parse_report(backup.run_backup())
    assert backup.list_keys(lost_key) == []
    write_objects(database, {lost_key: objects[lost_key]})
    parse_report(backup.run_backup())
    parse_report(backup.run_offline_command("verify"))


def test_blocks_of_a_returned_manifest_reach_the_backup_through_its_successor(start_cluster):
    cluster = start_cluster(HISTORY, replicas=0)
    with cluster.connect() as writer:
        writer.execute(
            "CREATE TABLE lines AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n"
        )
    objects = copy_database(cluster)
    lost_key = max(key for key in objects if key.endswith(".manifest"))
    database = copy_objects(cluster, "copy", omit_key(objects, lost_key))
    accept_newest_point(database)
    backup = back_up(cluster, database)
    write_objects(database, {lost_key: objects[lost_key]})
    with database.connect("candidate", HISTORY, "--retention=0s") as connection:
        connection.execute("INSERT INTO lines VALUES (0, 'new')")
        connection.execute("ALTER TABLE lines PURGE HISTORY")
        wait_until(lambda: not database.list_keys(lost_key))
    parse_report(backup.run_backup())
    parse_report(backup.run_offline_command("verify"))


@pytest.mark.uninstrumented("merges the indexes of 120,000 rows")
def test_lost_merged_segment_is_replaced(start_cluster):
    options = [HISTORY, "--migration-interval=300ms"]
    cluster = start_cluster(*options, replicas=0)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE customers (id integer)")
        writer.execute(
            "CREATE TABLE lines (month int, id int, reference text) PARTITION BY LIST (month)"
        )
        for month in range(12):
            writer.execute(f"ALTER TABLE lines ADD PARTITION p{month} FOR VALUES IN ({month})")
        writer.execute("CREATE INDEX ON lines (reference)")
        writer.execute(
            "INSERT INTO lines SELECT id % 12, id, md5(id::text) FROM generate_series(1, 120000) id"
        )
    wait_until(lambda: any(key.endswith(".summary") for key in copy_database(cluster)))
    objects = copy_database(cluster)
    lost_key = max(key for key in objects if key.endswith(".summary"))
    database = copy_objects(cluster, "copy", omit_key(objects, lost_key))
    accept_newest_point(database)
    with database.connect("candidate", *options) as connection:
        wait_until(lambda: database.run_offline_command("verify").returncode == 0)
        lookup = connection.execute("SELECT id FROM lines WHERE reference = md5('77')")
        assert lookup.fetchall() == [(77,)]
        connection.execute("TRUNCATE lines")
    parse_report(back_up(cluster, database).run_offline_command("verify"))
