"""What drivers and ORMs send when they connect, and the error fields that they read."""

import pytest
from support.statements import copy_in, copy_out, expect_error


def test_sequelize_sets_its_time_zone(cluster):
    with cluster.connect() as connection:
        connection.execute("SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE")
        rows = connection.execute("SELECT timestamptz '2026-01-01 00:00+00'::text").fetchall()
    assert rows == [("2026-01-01 02:00:00+02",)]


def test_active_record_sets_its_interval_style(cluster):
    with cluster.connect() as connection:
        connection.execute("SET intervalstyle = iso_8601")
        rows = connection.execute("SELECT (interval '1 month 2 days')::text").fetchall()
    assert rows == [("P1M2D",)]


def test_adbc_reads_the_receive_functions(cluster):
    with cluster.connect() as connection:
        rows = connection.execute(
            """SELECT typname::text, typreceive::text FROM pg_catalog.pg_type
            WHERE (typreceive != 0 OR typsend != 0) AND oid = 23"""
        ).fetchall()
    assert rows == [("int4", "int4recv")]


def test_duplicate_key_error_names_its_constraint(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE requests (id text PRIMARY KEY)")
        with expect_error("23505") as raised:
            connection.execute("INSERT INTO requests VALUES ('payment-1'), ('payment-1')")
    fields = raised.value.diag
    assert (fields.schema_name, fields.table_name) == ("public", "requests")
    assert fields.constraint_name == "requests_pkey"


# Each query has the catalog columns and joins of the one that its driver sends.
TYPE_QUERIES = {
    "active_record": """SELECT t.oid, t.typname, t.typelem, t.typdelim, t.typinput, r.rngsubtype,
        t.typtype, t.typbasetype FROM pg_type t LEFT JOIN pg_range r ON oid = rngtypid""",
    "npgsql": """SELECT t.oid, t.typnotnull, relkind, proname = 'array_recv', rngmultitypid
        FROM pg_type t LEFT JOIN pg_class c ON c.oid = t.typrelid
        LEFT JOIN pg_proc p ON p.oid = t.typreceive LEFT JOIN pg_range ON rngtypid = t.oid""",
    "postgrex": """SELECT t.oid, t.typname, t.typsend, t.typreceive, t.typoutput, t.typinput,
        coalesce(d.typelem, t.typelem) FROM pg_type t
        LEFT JOIN pg_type d ON t.typbasetype = d.oid""",
}


@pytest.mark.parametrize("driver", TYPE_QUERIES)
def test_type_queries_match_postgres(cluster, postgres, driver):
    with cluster.connect() as connection, postgres.connect() as reference:
        oids = [oid for (oid,) in connection.execute("SELECT oid FROM pg_type")]
        query = f"{TYPE_QUERIES[driver]} WHERE t.oid IN {tuple(oids)} ORDER BY 1"
        assert connection.execute(query).fetchall() == reference.execute(query).fetchall()


@pytest.mark.parametrize("interval", ["'-03:30' HOUR TO MINUTE", "'+00:00'", "'5 hours 20 min'"])
def test_time_zone_intervals_match_postgres(cluster, postgres, interval):
    query = "SELECT current_setting('timezone'), timestamptz '2026-01-01 00:00+00'::text"
    with cluster.connect() as connection, postgres.connect() as reference:
        for session in (connection, reference):
            session.execute(f"SET TIME ZONE INTERVAL {interval}")
        assert connection.execute(query).fetchall() == reference.execute(query).fetchall()


def test_iso_intervals_match_postgres(cluster, postgres):
    query = """COPY (SELECT value, value::text::interval::text, ARRAY[value], to_json(value) FROM (
        SELECT make_interval(months => m, days => d, secs => s) AS value
        FROM unnest(ARRAY[0, -14, 12, 5]) m, unnest(ARRAY[0, -3, 40]) d,
             unnest(ARRAY[0, 10, -0.5, 60, 90000.000001, -3661.25]) s ORDER BY m, d, s) intervals)
        TO STDOUT"""
    with cluster.connect() as connection, postgres.connect() as reference:
        for session in (connection, reference):
            session.execute("SET intervalstyle = iso_8601")
        assert connection.info.parameter_status("IntervalStyle") == "iso_8601"
        assert copy_out(connection, query) == copy_out(reference, query)


def test_null_error_names_its_column(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE amounts (id int PRIMARY KEY, amount int NOT NULL)")
        with expect_error("23502") as inserted:
            connection.execute("INSERT INTO amounts VALUES (1, NULL)")
        with expect_error("23502") as copied:
            copy_in(connection, "COPY amounts FROM STDIN (FORMAT csv)", "1,\n")
    for fields in (inserted.value.diag, copied.value.diag):
        assert (fields.table_name, fields.column_name) == ("amounts", "amount")
