"""Which partitions are tables, and who may take their names."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.format_fixture import restore_fixture, start_candidate
from support.programs import BIN_DIRECTORY
from support.statements import expect_error
from support.store_emulator import StoreEmulator
from support.transaction_waits import start_blocked_statement
from support.waiting import wait_until


@pytest.fixture(scope="module")
def loader(cluster):
    with cluster.connect() as administrator:
        administrator.execute("CREATE USER loader PASSWORD 'loader'")
    options = "-c search_path=billing"
    with cluster.connect(user="loader", password="loader", options=options) as connection:
        yield connection


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """DROP SCHEMA IF EXISTS billing CASCADE; CREATE SCHEMA billing;
            SET search_path = billing;
            CREATE TABLE lines (month int, id int) PARTITION BY LIST (month)"""
        )
        yield connection


def format_last_commit(connection):
    (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    return f"FOR SYSTEM_VERSION AS OF {lsn}"


@pytest.mark.parametrize(
    "script",
    [
        "",
        "ALTER TABLE lines RENAME TO entries",
        "ALTER TABLE lines RENAME TO line; CREATE TABLE line_4 PARTITION OF line DEFAULT",
        "RESTORE TABLE lines {}",
        "DROP TABLE lines; RESTORE TABLE lines {}",
        "ALTER TABLE lines DROP PARTITION lines_1; RESTORE TABLE lines PARTITION lines_1 {}",
    ],
)
def test_add_partition_never_creates_a_table(connection, script):
    connection.execute(
        """ALTER TABLE lines ADD PARTITION lines_1 FOR VALUES IN (1);
        CREATE TABLE lines_2 PARTITION OF lines FOR VALUES IN (2);
        ALTER TABLE lines ADD PARTITION lines_3 FOR VALUES IN (3);
        INSERT INTO lines VALUES (1, 1), (2, 2), (3, 3)"""
    )
    connection.execute(script.format(format_last_commit(connection)))
    for name in ("lines_1", "lines_3"):
        with expect_error("42P01"):
            connection.execute(f"DROP TABLE {name}")
        connection.execute(f"CREATE TABLE {name} (id int); DROP TABLE {name}")
    assert connection.execute("TABLE lines_2").fetchall() == [(2, 2)]


@pytest.mark.parametrize(
    "script",
    [
        "ALTER TABLE lin RENAME TO renamed",
        "ALTER TABLE lin RENAME TO lines_",
        "RESTORE TABLE lin {}",
        "RESTORE TABLE lin PARTITION lines_1 {}",
    ],
)
def test_partition_of_another_table_does_not_take_the_name(connection, script):
    connection.execute(
        """CREATE TABLE lin (LIKE lines) PARTITION BY LIST (month);
        CREATE TABLE lines_1 PARTITION OF lin FOR VALUES IN (1)"""
    )
    past = format_last_commit(connection)
    connection.execute(
        """DROP TABLE lines_1; CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
        ALTER TABLE lin ADD PARTITION lines_1 FOR VALUES IN (1)"""
    )
    with expect_error("42P07"):
        connection.execute("ALTER TABLE lin DETACH PARTITION lines_1")
    connection.execute(script.format(past))
    connection.execute("INSERT INTO lines_1 VALUES (1, 7)")
    assert connection.execute("TABLE lines").fetchall() == [(1, 7)]


def test_catalogs_show_only_the_partition_that_has_the_name(connection):
    connection.execute(
        """CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
        CREATE TABLE lines_eu (LIKE lines) PARTITION BY LIST (month);
        CREATE TABLE lines_eu_2 PARTITION OF lines_eu FOR VALUES IN (2);
        ALTER TABLE lines ADD PARTITION lines_eu_2 FOR VALUES IN (2)"""
    )
    parents = connection.execute(
        "SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = 'lines_eu_2'::regclass"
    )
    assert parents.fetchall() == [("lines_eu",)]


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE INDEX lines_1 ON other (id)",
        "ALTER TABLE other ADD CONSTRAINT lines_1 PRIMARY KEY (id)",
        "ALTER INDEX other_id_key RENAME TO lines_1",
        "ALTER TABLE other RENAME CONSTRAINT other_id_key TO lines_1",
        "ALTER TABLE other ADD n int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME lines_1)",
    ],
)
def test_index_or_sequence_does_not_take_the_name(connection, sql):
    connection.execute(
        """CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
        CREATE TABLE other (id int UNIQUE)"""
    )
    with expect_error("42P07"):
        connection.execute(sql)


def test_generated_name_avoids_a_partition(connection):
    connection.execute(
        """CREATE TABLE lines_n_seq PARTITION OF lines FOR VALUES IN (1);
        CREATE TABLE lines_id_idx PARTITION OF lines FOR VALUES IN (2);
        ALTER TABLE lines ADD n serial; CREATE INDEX ON lines (id);
        INSERT INTO lines (month) VALUES (1); ALTER TABLE lines DETACH PARTITION lines_id_idx"""
    )
    assert connection.execute("SELECT month, n FROM lines_n_seq").fetchall() == [(1, 1)]


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE lines ADD PARTITION cards DEFAULT, DETACH PARTITION cards",
        "ALTER TABLE lines RENAME TO cards",
        "ALTER INDEX lines_id_idx RENAME TO cards",
        "ALTER SEQUENCE ids RENAME TO cards",
        "ALTER VIEW report RENAME TO cards",
        "ALTER TYPE state RENAME TO cards",
    ],
)
def test_new_name_requires_create_on_the_schema(connection, loader, sql):
    connection.execute(
        """CREATE INDEX ON lines (id); CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
        CREATE SEQUENCE ids; CREATE VIEW report AS SELECT 1; CREATE TYPE state AS ENUM ();
        ALTER TABLE lines OWNER TO loader; ALTER SEQUENCE ids OWNER TO loader;
        ALTER VIEW report OWNER TO loader; ALTER TYPE state OWNER TO loader"""
    )
    with expect_error("42501"):
        loader.execute(sql)
    loader.execute("ALTER TABLE lines DETACH PARTITION lines_1")
    connection.execute("GRANT CREATE ON SCHEMA billing TO loader")
    loader.execute(sql)


def test_detach_keeps_included_columns(connection):
    connection.execute(
        """CREATE INDEX ON lines (id) INCLUDE (month);
        CREATE TABLE lines_1 PARTITION OF lines DEFAULT;
        ALTER TABLE lines DETACH PARTITION lines_1"""
    )
    (definition,) = connection.execute(
        "SELECT pg_get_indexdef('lines_1_id_idx'::regclass)"
    ).fetchone()
    assert definition.endswith("(id) INCLUDE (month)")


@pytest.mark.parametrize("name", ["lines_1", "january"])
@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO billing.{} VALUES (1, 1)",
        "UPDATE billing.{} SET id = 2",
        "TRUNCATE billing.{}",
        "BEGIN; LOCK TABLE billing.{}",
        "DROP TABLE IF EXISTS billing.{}",
    ],
)
def test_statement_that_waits_for_attach_can_be_retried(cluster, connection, name, sql):
    connection.execute(f"CREATE TABLE {name} (LIKE lines)")
    with cluster.connect() as client, ThreadPoolExecutor(1) as executor:
        with connection.transaction():
            connection.execute(f"ALTER TABLE lines ATTACH PARTITION {name} FOR VALUES IN (1)")
            statement = start_blocked_statement(cluster, executor, client, sql.format(name))
        with expect_error("40001"):
            statement.result()


@pytest.mark.emulator
def test_partitions_of_release_3_keep_their_kind(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("release_3", store)
        with start_candidate(store, tmp_path / "server") as server:
            server.wait_until_ready()
            wait_until(lambda: "role=primary" in server.read_log())
            with psycopg.connect(server.dsn, autocommit=True) as connection:
                connection.execute(
                    """CREATE TABLE refunds_9 PARTITION OF refunds FOR VALUES IN (9);
                    ALTER TABLE payments ADD PARTITION payments_9 FOR VALUES IN (9);
                    ALTER TABLE payments RENAME TO receipts"""
                )
                connection.execute("TABLE payments_1; TABLE february; TABLE refunds_9")
                for name in ("refunds_1", "payments_9"):
                    with expect_error("42P01"):
                        connection.execute(f"TABLE {name}")


@pytest.mark.parametrize("partition", ["", "PARTITION lines_1"])
@pytest.mark.parametrize("is_attached", [False, True])
def test_restore_leaves_the_name_to_the_detached_table(connection, partition, is_attached):
    connection.execute(
        """CREATE TABLE lines_1 PARTITION OF lines DEFAULT; INSERT INTO lines VALUES (1, 1);
        CREATE TABLE archive (LIKE lines) PARTITION BY LIST (month)"""
    )
    past = format_last_commit(connection)
    connection.execute("ALTER TABLE lines DETACH PARTITION lines_1")
    if is_attached:
        connection.execute("ALTER TABLE archive ATTACH PARTITION lines_1 DEFAULT")
    connection.execute(f"RESTORE TABLE lines {partition} {past}")
    children = connection.execute("SELECT 1 FROM pg_inherits WHERE inhparent = 'lines'::regclass")
    assert children.fetchall() == []
    connection.execute("DROP TABLE IF EXISTS lines_1; DROP TABLE IF EXISTS lines_1")
    assert connection.execute("TABLE lines").fetchall() == [(1, 1)]


def test_rename_checks_create_after_its_wait(cluster, connection, loader):
    connection.execute(
        "ALTER TABLE lines OWNER TO loader; GRANT CREATE ON SCHEMA billing TO loader"
    )
    with cluster.connect() as holder, ThreadPoolExecutor(1) as executor:
        with holder.transaction(force_rollback=True):
            holder.execute("CREATE TABLE billing.cards (id int)")
            rename = start_blocked_statement(
                cluster, executor, loader, "ALTER TABLE lines RENAME TO cards"
            )
            connection.execute("REVOKE CREATE ON SCHEMA billing FROM loader")
        with expect_error("42501"):
            rename.result()
