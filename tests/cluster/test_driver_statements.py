"""What drivers and ORMs send when they connect, and the error fields that they read."""

import psycopg
import pytest
from support.statements import expect_error


@pytest.mark.xfail(reason="N20: no interval as a time zone", raises=psycopg.Error, strict=True)
def test_sequelize_sets_its_time_zone(cluster):
    with cluster.connect() as connection:
        connection.execute("SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE")
        rows = connection.execute("SELECT timestamptz '2026-01-01 00:00+00'::text").fetchall()
    assert rows == [("2026-01-01 02:00:00+02",)]


@pytest.mark.xfail(reason="N21: only one IntervalStyle", raises=psycopg.Error, strict=True)
def test_active_record_sets_its_interval_style(cluster):
    with cluster.connect() as connection:
        connection.execute("SET intervalstyle = iso_8601")
        rows = connection.execute("SELECT (interval '1 month 2 days')::text").fetchall()
    assert rows == [("P1M2D",)]


@pytest.mark.xfail(reason="N22: pg_type lacks I/O functions", raises=psycopg.Error, strict=True)
def test_adbc_reads_the_receive_functions(cluster):
    with cluster.connect() as connection:
        rows = connection.execute(
            """SELECT typname::text, typreceive::text FROM pg_catalog.pg_type
            WHERE (typreceive != 0 OR typsend != 0) AND oid = 23"""
        ).fetchall()
    assert rows == [("int4", "int4recv")]


@pytest.mark.xfail(reason="N23: errors name no object", raises=AssertionError, strict=True)
def test_duplicate_key_error_names_its_constraint(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE requests (id text PRIMARY KEY)")
        with expect_error("23505") as raised:
            connection.execute("INSERT INTO requests VALUES ('payment-1'), ('payment-1')")
    fields = raised.value.diag
    assert (fields.schema_name, fields.table_name) == ("public", "requests")
    assert fields.constraint_name == "requests_pkey"
