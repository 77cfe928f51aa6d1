"""Names, privileges, parameters and sequences in a read of the past."""

import uuid

import pytest
from support.statements import expect_error


@pytest.fixture
def writer(cluster):
    schema = f"test_{uuid.uuid4().hex}"
    with cluster.connect(options=f"-c search_path={schema}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}; GRANT ALL ON SCHEMA {schema} TO PUBLIC")
        yield connection


def commit(connection, script):
    connection.execute(script)
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def read_past(connection, columns, table, lsn):
    """Returns the rows, which must be equal with the clause and with the setting."""
    query = f"SELECT {columns} FROM {table}"
    rows = connection.execute(f"{query} FOR SYSTEM_VERSION AS OF {lsn}").fetchall()
    connection.execute(f"SET fenceline.as_of = {lsn}")
    assert connection.execute(query).fetchall() == rows
    connection.execute("RESET fenceline.as_of")
    return rows


def become_new_user(connection):
    user = f"user_{uuid.uuid4().hex}"
    connection.execute(f"CREATE USER {user}")
    connection.execute(f"SET ROLE {user}")


def test_history_of_a_former_name_is_visible_to_the_owner(writer):
    become_new_user(writer)
    for statement in ("CREATE TABLE lines (id int)", "ALTER TABLE lines RENAME TO renamed"):
        writer.execute(statement)
    query = "SELECT operation FROM fenceline.history WHERE table_name = %s"
    assert writer.execute(query, ["lines"]).fetchall() == [("CREATE TABLE",)]
    writer.execute("RESET ROLE")
    become_new_user(writer)
    assert writer.execute(query, ["lines"]).fetchall() == []


def test_only_a_superuser_reads_a_dropped_view(writer):
    lsn = commit(
        writer,
        """CREATE TABLE t AS SELECT 100 AS amount; CREATE VIEW inner_view AS TABLE t;
        CREATE VIEW outer_view AS TABLE inner_view; GRANT SELECT ON t, outer_view TO PUBLIC""",
    )
    writer.execute("DROP VIEW inner_view CASCADE")
    assert read_past(writer, "amount", "outer_view", lsn) == [(100,)]
    become_new_user(writer)
    with expect_error("42501"):
        read_past(writer, "amount", "outer_view", lsn)
