"""Only fenceline.keep_snapshot lets a transaction read a definition that has been replaced."""

import subprocess

import pytest
from psycopg.conninfo import make_conninfo
from support.programs import REFERENCE_BIN_DIRECTORY
from support.rewriting_proxy import start_rewriting_proxy
from support.statements import copy_out, expect_error

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
CHANGE = """DROP SCHEMA staging CASCADE; REVOKE CREATE ON SCHEMA billing FROM contractor;
    INSERT INTO billing.lines VALUES (2, 'cleanup')"""
# Parts of pg_dump's queries, in their order.
DUMP_QUERIES = [b"FROM pg_namespace n", b"FROM pg_class c\nLEFT JOIN pg_depend", b"FROM pg_proc p"]


@pytest.fixture
def writer(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """DROP SCHEMA IF EXISTS staging, billing CASCADE; DROP USER IF EXISTS contractor;
            CREATE SCHEMA staging; CREATE SCHEMA billing; CREATE USER contractor;
            GRANT CREATE ON SCHEMA billing TO contractor; CREATE TABLE staging.lines (id int);
            CREATE TABLE billing.lines AS SELECT 1 AS id, 'old' AS memo"""
        )
        yield connection


@pytest.mark.parametrize("name", ["candidate-1", "replica-1"])
def test_ordinary_lock_never_returns_a_former_definition(cluster, writer, name):
    with cluster.connect_after(writer, name) as reader:
        reader.execute(f"{BEGIN}; LOCK billing.lines IN ACCESS SHARE MODE; TABLE billing.lines")
        writer.execute("ALTER TABLE billing.lines DROP memo")
        cluster.connect_after(writer, name).close()
        for sql in ("TABLE billing.lines", "SELECT attname FROM pg_attribute"):
            with expect_error("40001") as raised, reader.transaction():
                reader.execute(sql)
            assert "fenceline.keep_snapshot" in str(raised.value)
        with expect_error("40001"):
            copy_out(reader, "COPY billing.lines TO STDOUT")


def dump_with_change(cluster, writer, query, options):
    """Commits CHANGE before the server receives `query`."""
    changes = [CHANGE]

    def commit_change(data):
        if query in data and changes:
            writer.execute(changes.pop())
        return data

    with start_rewriting_proxy(cluster.get_dsn(), commit_change) as dsn:
        dsn = make_conninfo(dsn, sslmode="disable", options=options)
        result = subprocess.run(
            [REFERENCE_BIN_DIRECTORY / "pg_dump", dsn], capture_output=True, text=True
        )
    assert not changes, result.stderr
    return result


@pytest.mark.parametrize("query", DUMP_QUERIES)
def test_dump_has_the_schemas_of_its_snapshot(cluster, writer, query):
    result = dump_with_change(cluster, writer, query, "-c fenceline.keep_snapshot=on")
    assert result.returncode == 0, result.stderr
    assert "cleanup" not in result.stdout
    for text in ("CREATE SCHEMA staging", "CREATE TABLE staging.lines", "billing TO contractor"):
        assert text in result.stdout


@pytest.mark.parametrize("query", DUMP_QUERIES)
def test_dump_without_the_parameter_fails_after_a_change(cluster, writer, query):
    result = dump_with_change(cluster, writer, query, "")
    assert result.returncode != 0
    assert "fenceline.keep_snapshot" in result.stderr
