"""JDBC, node-postgres, asyncpg and psycopg2 observe what they observe with PostgreSQL."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

import pytest
from psycopg.conninfo import conninfo_to_dict
from support.client_schema import create_schema
from support.cluster import Cluster
from support.postgres import Postgres
from support.programs import JDBC_DRIVER
from support.transaction_waits import count_transaction_waits
from support.waiting import wait_until

DIRECTORY = Path(__file__).parent
PYTHON = DIRECTORY.parents[1] / ".deps/python-clients/bin/python"
MIGRATED_VALUES = {"2026-01-31 14:30:00", "2026-02-01 14:30:00"}


@pytest.fixture(scope="module")
def servers(cluster, postgres):
    """The connection parameters of Fenceline and PostgreSQL."""
    return [{"password": "", **conninfo_to_dict(dsn)} for dsn in create_schema(cluster, postgres)]


def run_client(command, **variables):
    environment = {**os.environ, "TZ": "Europe/Berlin", **variables}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout.splitlines()


def run_driver(server, command):
    variables = {f"PG{key.upper()}": server[key] for key in ("host", "port", "user", "password")}
    return run_client(command, PGDATABASE=server["dbname"], **variables)


def run_jdbc(server, options, file_name, *arguments):
    query = urlencode({"user": server["user"], "password": server["password"], **options})
    url = "jdbc:postgresql://{host}:{port}/{dbname}?".format(**server) + query
    return run_client(["java", "-cp", JDBC_DRIVER, DIRECTORY / file_name, url, *arguments])


@pytest.mark.parametrize(
    ("scenario", "options"),
    [("metadata", {}), ("rows", {}), ("rows", {"reWriteBatchedInserts": "true"})],
)
def test_jdbc_matches_postgres(servers, scenario, options):
    actual, expected = (
        run_jdbc(server, options, "JdbcClient.java", scenario) for server in servers
    )
    assert actual == expected


@pytest.mark.emulator
@pytest.mark.parametrize("scenario", ["update", "batch", "invalidation"])
def test_jdbc_retry_with_generated_keys_uses_the_migrated_type(tmp_path, scenario):
    with (
        Cluster(tmp_path, "--lease-period=60s", replicas=0) as cluster,
        ThreadPoolExecutor() as executor,
        cluster.connect() as migrator,
    ):
        migrator.execute("CREATE TABLE payments (id int, paid date)")
        migrator.execute("BEGIN; ALTER TABLE payments DROP paid, ADD paid timestamp")
        server = {**migrator.info.get_parameters(), "password": migrator.info.password}
        insert = executor.submit(
            run_jdbc, server, {"prepareThreshold": 1}, "JdbcRetryClient.java", scenario
        )
        url = cluster.http_urls["candidate-1"]
        wait_until(lambda: insert.done() or count_transaction_waits(url, "lock") > 0)
        migrator.execute("COMMIT")
        insert.result()
        assert migrator.execute("SELECT paid::text FROM payments").fetchall() == [
            ("2026-01-31 14:30:00",)
        ]


@pytest.mark.parametrize(
    "command",
    [
        ["node", DIRECTORY / "node_client.mjs"],
        [PYTHON, DIRECTORY / "python_client.py", "asyncpg"],
        [PYTHON, DIRECTORY / "python_client.py", "psycopg2"],
    ],
    ids=["node-postgres", "asyncpg", "psycopg2"],
)
def test_driver_matches_postgres(servers, command):
    assert run_driver(servers[0], command) == run_driver(servers[1], command)


@pytest.mark.parametrize(
    "command",
    [
        [PYTHON, DIRECTORY / "django_client.py"],
        [PYTHON, DIRECTORY / "alembic_client.py"],
        ["node", DIRECTORY / "knex_client.mjs"],
    ],
    ids=["django", "alembic", "knex"],
)
def test_migration_tool_matches_postgres(start_cluster, tmp_path_factory, monkeypatch, command):
    outputs = []
    with Postgres("fsync=off") as reference:
        for dsn in (start_cluster(replicas=0).get_dsn(), reference.dsn):
            monkeypatch.chdir(tmp_path_factory.mktemp("project"))
            outputs.append(run_driver({"password": "", **conninfo_to_dict(dsn)}, command))
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize(
    "options", [{}, {"reWriteBatchedInserts": "true"}, {"prepareThreshold": 0}]
)
def test_jdbc_stores_no_value_in_the_type_before_a_migration(servers, options):
    assert set(run_jdbc(servers[0], options, "JdbcMigrationClient.java")) == MIGRATED_VALUES


@pytest.mark.parametrize(
    "command",
    [
        ["node", DIRECTORY / "node_migration_client.mjs"],
        [PYTHON, DIRECTORY / "asyncpg_migration_client.py"],
    ],
    ids=["node-postgres", "asyncpg"],
)
def test_driver_stores_no_value_in_the_type_before_a_migration(servers, command):
    assert set(run_driver(servers[0], command)) == MIGRATED_VALUES
