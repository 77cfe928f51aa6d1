"""A transaction that names a sequence in a default delays only its rename and its drop."""

import pytest
from support.statements import expect_error


@pytest.fixture
def connections(cluster):
    options = "-c search_path=name_locks -c lock_timeout=1s"
    with cluster.connect(options=options) as first, cluster.connect(options=options) as second:
        first.execute("CREATE SCHEMA name_locks; CREATE TABLE lines (id serial, note text)")
        first.execute("INSERT INTO lines DEFAULT VALUES")
        yield first, second
        first.execute("DROP SCHEMA name_locks CASCADE")


@pytest.mark.parametrize(
    "restart", ["TRUNCATE lines RESTART IDENTITY", "ALTER SEQUENCE lines_id_seq RESTART"]
)
def test_open_copy_of_a_default_does_not_delay_a_restart(connections, restart):
    loader, other = connections
    with loader.transaction():
        loader.execute("CREATE TABLE staging (LIKE lines INCLUDING ALL)")
        other.execute(restart)
        assert loader.execute("INSERT INTO staging DEFAULT VALUES RETURNING id").fetchone() == (1,)
        for change in ("DROP TABLE lines", "ALTER TABLE lines DROP id"):
            with expect_error("55P03"):
                other.execute(change)


def test_default_of_a_former_snapshot_does_not_name_a_renamed_sequence(connections):
    loader, other = connections
    loader.execute("CREATE TABLE notes (id int)")
    with loader.transaction():
        loader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE notes")
        other.execute("ALTER SEQUENCE lines_id_seq RENAME TO ids")
        loader.execute("CREATE TABLE staging (LIKE lines INCLUDING DEFAULTS)")
    assert loader.execute("INSERT INTO staging DEFAULT VALUES RETURNING id").fetchone() == (2,)
