"""The catalogs, functions and types that postgres_exporter's default collectors use."""

import random

import psycopg
import pytest
from support.compared_sessions import fetch_value
from support.statements import expect_error
from support.waiting import wait_until

VIEWS = """pg_locks pg_replication_slots pg_settings pg_stat_activity pg_stat_archiver
    pg_stat_bgwriter pg_stat_database pg_stat_replication pg_stat_user_tables pg_stat_wal
    pg_stat_wal_receiver pg_statio_user_tables pg_stat_database_conflicts"""
# inet is text here, and xid is oid.
SUBSTITUTED_TYPES = {869: 25, 28: 26}


def read_outcome(connection, sql, is_binary=False):
    try:
        return connection.execute(sql, binary=is_binary).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


def test_columns_have_the_names_and_types_of_postgres(cluster, postgres):
    with cluster.connect() as actual, postgres.connect() as reference:
        for view in VIEWS.split():
            columns, expected = (
                {
                    (column.name, SUBSTITUTED_TYPES.get(column.type_code, column.type_code))
                    for column in connection.execute(f"TABLE {view}").description
                }
                for connection in [actual, reference]
            )
            assert columns - expected <= {("partition_name", 25)}, view


@pytest.mark.parametrize("is_binary", [False, True])
def test_log_positions_behave_as_in_postgres(cluster, postgres, is_binary):
    generator = random.Random(1)

    def draw_text():
        digits = "0019aF" * 8 + "/ -g"
        return "/".join("".join(generator.choices(digits, k=generator.randint(1, 9))) for _ in "ab")

    with cluster.connect() as actual, postgres.connect() as reference:
        for _ in range(60):
            left, right = f"pg_lsn('{draw_text()}')", f"'{draw_text()}'"
            sql = f"""SELECT p, p::text, p - {right}, pg_wal_lsn_diff({right}, p), p < {right},
                ARRAY[p]::text, coalesce(NULL, p, '0/0') FROM (VALUES ({left})) v(p)"""
            assert read_outcome(actual, sql, is_binary) == read_outcome(reference, sql, is_binary)


def test_replication_view_follows_the_replica(cluster):
    with cluster.connect() as primary:
        primary.execute("CREATE TABLE sized (id int); INSERT INTO sized VALUES (1), (2)")
        lsn = fetch_value(primary, "SELECT fenceline_commit_lsn()")
        sql = """SELECT application_name, state, replay_lsn - '0/0' >= %s, replay_lag >= '0'
            FROM pg_stat_replication LEFT JOIN pg_replication_slots ON active_pid = pid"""
        expected = [("replica-1", "streaming", True, True)]
        wait_until(lambda: primary.execute(sql, [lsn]).fetchall() == expected)
        assert fetch_value(primary, "SELECT pg_last_wal_replay_lsn()") is None
        with cluster.connect_after(primary) as replica:
            assert fetch_value(replica, "SELECT pg_last_wal_replay_lsn() - '0/0'") >= lsn
        sql = """SELECT relname, n_live_tup, pg_table_size(relid) BETWEEN 1 AND pg_database_size(%s)
            FROM pg_stat_user_tables"""
        assert primary.execute(sql, ["fenceline"]).fetchall() == [("sized", 2, True)]


def test_monitoring_functions(cluster):
    with cluster.connect("replica-1") as client:
        sql = "SELECT a.state FROM pg_stat_get_activity(NULL) a WHERE pid = pg_backend_pid()"
        assert fetch_value(client, sql) == "active"
        for call in ["pg_ls_waldir()", "pg_stat_get_progress_info('VACUUM'::text) s(pid)"]:
            assert fetch_value(client, f"SELECT count(*) FROM {call}") == 0
        assert fetch_value(client, "SELECT to_regproc('missing')") is None
        for sql in ["SELECT * FROM pg_stat_get_activity(1)", "SELECT to_regproc('version')"]:
            with expect_error("0A000"):
                client.execute(sql)
