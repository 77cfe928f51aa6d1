"""JDBC, node-postgres, asyncpg and psycopg2 observe what they observe with PostgreSQL."""

import os
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import pytest
from psycopg.conninfo import conninfo_to_dict
from support.client_schema import create_schema

DIRECTORY = Path(__file__).parent
PYTHON = DIRECTORY.parents[1] / ".deps/python-clients/bin/python"
JDBC_DRIVER = os.environ.get("JDBC_DRIVER", "/usr/share/java/postgresql.jar")


@pytest.fixture(scope="module")
def servers(cluster, postgres):
    """The connection parameters of Fenceline and PostgreSQL."""
    return [{"password": "", **conninfo_to_dict(dsn)} for dsn in create_schema(cluster, postgres)]


def run_client(command, **variables):
    environment = {**os.environ, "TZ": "Europe/Berlin", **variables}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout.splitlines()


@pytest.mark.parametrize(
    ("scenario", "options"),
    [("metadata", {}), ("rows", {}), ("rows", {"reWriteBatchedInserts": "true"})],
)
def test_jdbc_matches_postgres(servers, scenario, options):
    def run_jdbc(server):
        query = urlencode({"user": server["user"], "password": server["password"], **options})
        url = "jdbc:postgresql://{host}:{port}/{dbname}?".format(**server) + query
        return run_client(
            ["java", "-cp", JDBC_DRIVER, DIRECTORY / "JdbcClient.java", url, scenario]
        )

    assert run_jdbc(servers[0]) == run_jdbc(servers[1])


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
    def run_driver(server):
        variables = {
            f"PG{key.upper()}": server[key] for key in ("host", "port", "user", "password")
        }
        return run_client(command, PGDATABASE=server["dbname"], **variables)

    assert run_driver(servers[0]) == run_driver(servers[1])
