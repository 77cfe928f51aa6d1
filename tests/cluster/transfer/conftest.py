"""Fixtures for tests that import into a table of their own."""

import pytest
from support.object_source import ObjectSource
from support.transfer import run_transfer_command


@pytest.fixture
def database(cluster):
    with cluster.connect() as connection:
        connection.execute("DROP TABLE IF EXISTS source, target")
        yield connection


@pytest.fixture
def run_import(cluster, database, tmp_path):
    """Returns the rows of the new table `target`, or the error message."""

    def run(columns, *arguments):
        database.execute(f"DROP TABLE IF EXISTS target; CREATE TABLE target ({columns})")
        command = ["import", "--table=target", *arguments]
        result = run_transfer_command(cluster.primary_dsn, tmp_path, *command)
        rows = database.execute("TABLE target ORDER BY 1").fetchall()
        assert result.returncode == 0 or (result.returncode, rows) == (1, [])
        return result.stderr if result.returncode else rows

    return run


@pytest.fixture
def source(cluster, database):
    if cluster.store:
        cluster.store.set_listing_delay(0)
    # Without a primary key, nothing else prevents a duplicate.
    database.execute(
        "CREATE TABLE target (month int, id int) PARTITION BY LIST (month);"
        + "".join(f"ALTER TABLE target ADD PARTITION p{n} FOR VALUES IN ({n});" for n in (1, 2, 3))
    )
    return ObjectSource(cluster, database)
