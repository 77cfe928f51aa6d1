"""Sessions share a compiled lookup, but no privilege, setting or definition version."""

import datetime
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.planned_table import get_metric
from support.statements import expect_error

SHARED_PLANS = "fenceline_lookup_shared_plans_total"
numbers = itertools.count()


@pytest.fixture
def table(cluster):
    name = f"shared_plan_{next(numbers)}"
    with cluster.connect() as writer:
        writer.execute(
            f"CREATE TABLE {name} (id integer PRIMARY KEY, note text);"
            f"INSERT INTO {name} VALUES (1, 'public')"
        )
    return name


def run_in_new_session(cluster, sql, setup="", **options):
    with cluster.connect(**options) as session:
        session.execute(setup)
        return session.execute(sql, [1]).fetchall()


def test_concurrent_sessions_share_one_plan(start_cluster):
    cluster = start_cluster("--io-threads=4", replicas=1)
    writer = cluster.connect()
    writer.execute(
        "CREATE TABLE lines (id integer, day date, PRIMARY KEY (id, day));"
        "INSERT INTO lines SELECT m, make_date(2024, m, d)"
        " FROM generate_series(1, 8) m, generate_series(1, 28) d"
    )
    sql = "SELECT date_trunc('month', day), count(*) FROM lines WHERE id = %s GROUP BY 1"
    sessions = [cluster.connect_after(writer) for _ in range(8)]

    def check_month(month):
        expected = [(datetime.datetime(2024, month, 1, tzinfo=datetime.UTC), 28)]
        for _ in range(20):
            assert sessions[month - 1].execute(sql, [month]).fetchall() == expected

    check_month(1)
    with ThreadPoolExecutor(7) as pool:
        list(pool.map(check_month, range(2, 9)))
    assert get_metric(cluster, "replica-1", SHARED_PLANS) == 7


def test_checks_privileges_in_each_session(cluster, table):
    sql = f"SELECT note FROM {table} WHERE id = %s"
    login = {"user": table, "password": "secret"}
    with cluster.connect() as admin:
        admin.execute(f"CREATE USER {table} SUPERUSER PASSWORD 'secret'")
        assert run_in_new_session(cluster, sql) == [("public",)]
        assert run_in_new_session(cluster, sql, **login) == [("public",)]
        admin.execute(f"ALTER USER {table} NOSUPERUSER")
        with expect_error("42501"):
            run_in_new_session(cluster, sql, **login)
        admin.execute(f"GRANT SELECT ON {table} TO {table}")
        assert run_in_new_session(cluster, sql, **login) == [("public",)]
        admin.execute(f"REVOKE SELECT ON {table} FROM {table}")
        with expect_error("42501"):
            run_in_new_session(cluster, sql, **login)


def test_resolves_names_in_each_session(cluster, table):
    sql = f"SELECT note FROM {table} WHERE id = %s"
    setup = f"SET search_path = {table}, public"
    assert run_in_new_session(cluster, sql, setup) == [("public",)]
    with cluster.connect() as writer:
        writer.execute(
            f"CREATE SCHEMA {table};"
            f"CREATE TABLE {table}.{table} (id integer PRIMARY KEY, note text);"
            f"INSERT INTO {table}.{table} VALUES (1, 'other')"
        )
    assert run_in_new_session(cluster, sql, setup) == [("other",)]
    assert run_in_new_session(cluster, sql) == [("public",)]


def test_parses_literals_with_session_settings(cluster, table):
    sql = f"SELECT timestamptz '2024-01-01 12:00' FROM {table} WHERE id = %s"
    for zone, hour in [("UTC", 12), ("Asia/Tokyo", 3), ("UTC", 12)]:
        expected = [(datetime.datetime(2024, 1, 1, hour, tzinfo=datetime.UTC),)]
        assert run_in_new_session(cluster, sql, f"SET TimeZone = '{zone}'") == expected


def test_uses_current_definition(cluster, table):
    sql = f"SELECT * FROM {table} WHERE id = %s"
    assert run_in_new_session(cluster, sql) == [(1, "public")]
    with cluster.connect() as writer:
        writer.execute(f"BEGIN; ALTER TABLE {table} ADD amount integer DEFAULT 5")
        assert writer.execute(sql, [1]).fetchall() == [(1, "public", 5)]
        assert run_in_new_session(cluster, sql) == [(1, "public")]
        writer.execute("COMMIT")
        assert run_in_new_session(cluster, sql) == [(1, "public", 5)]
        writer.execute(f"DROP TABLE {table}")
    with expect_error("42P01"):
        run_in_new_session(cluster, sql)
