"""A database of each released storage format opens, whole, and accepts changes."""

import subprocess

import psycopg
import pytest
from support.cluster import ENVIRONMENT
from support.format_fixture import (
    get_store_arguments,
    restore_fixture,
    run_fixture_script,
    start_candidate,
)
from support.programs import BIN_DIRECTORY
from support.store_emulator import StoreEmulator

pytestmark = pytest.mark.emulator
ROW_COUNTS = {"all_types": 3, "lines": 13915, "staging": 2000, "days": 3, "sales.regions": 3}
QUERIES = [
    *(f"SELECT * FROM {table} ORDER BY 1, 2" for table in ROW_COUNTS if table != "days"),
    "SELECT * FROM days WHERE day >= 200 ORDER BY day",
    "SELECT * FROM lines WHERE invoice = 5 ORDER BY id, month",
    "SELECT * FROM lines WHERE id = 5000",
]


def dump_rows(dsn):
    with psycopg.connect(dsn) as connection:
        results = [connection.execute(query).pgresult for query in QUERIES]
        return [
            [result.get_value(row, column) for column in range(result.nfields)]
            for result in results
            for row in range(result.ntuples)
        ]


def test_opens_format_1(cluster, tmp_path):
    run_fixture_script("format_1", cluster.primary_dsn)
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("format_1", store)
        for command in ("verify", "reincarnate"):
            subprocess.run(
                [BIN_DIRECTORY / "fenceline", command, *get_store_arguments(store)],
                env=ENVIRONMENT,
                check=True,
            )
        with start_candidate(store, tmp_path / "server") as server:
            server.wait_until_ready()
            assert dump_rows(server.dsn) == dump_rows(cluster.primary_dsn)
            with psycopg.connect(server.dsn, autocommit=True) as admin:
                for table, row_count in ROW_COUNTS.items():
                    assert admin.execute(f"SELECT count(*) FROM {table}").fetchone() == (row_count,)
                assert admin.execute("DELETE FROM lines WHERE month = 0").rowcount == 1988
            with psycopg.connect(server.dsn, user="auditor", password="auditor-password") as user:
                assert user.execute("SELECT count(*) FROM lines").fetchone() == (13915 - 1988,)
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    user.execute("SELECT * FROM days")
