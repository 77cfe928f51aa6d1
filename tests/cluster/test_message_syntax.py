"""A Query message with a syntax error runs none of its statements, as in PostgreSQL."""

import pytest
from support.compared_sessions import fetch_value
from support.statements import expect_error


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT setval('numbers', 1)",
        "INSERT INTO invoices DEFAULT VALUES",
        "SELECT pg_advisory_lock(2)",
        "SELECT pg_advisory_unlock(1)",
    ],
)
def test_earlier_statement_has_no_effect(cluster, sql):
    with cluster.connect() as client:
        client.execute("""DROP TABLE IF EXISTS invoices; DROP SEQUENCE IF EXISTS numbers;
            CREATE SEQUENCE numbers START 1000;
            CREATE TABLE invoices (id int DEFAULT nextval('numbers'))""")
        client.execute("SELECT pg_advisory_lock(1)")
        with expect_error("42601"):
            client.execute(f"{sql}; TRUNCAT invoices")
        assert fetch_value(client, "SELECT nextval('numbers')") == 1000
        keys = "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"
        assert client.execute(keys).fetchall() == [(1,)]
