"""Stored expressions follow their sequences and types, and keep what PostgreSQL cannot compare."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.statements import expect_error
from support.transaction_waits import start_blocked_statement

RENAME_SEQUENCE = "ALTER SEQUENCE ids RENAME TO former_ids; CREATE SEQUENCE ids START 1000"
RENAME_TYPE = "ALTER TYPE state RENAME TO status"
ADD_VALUE = "ALTER TYPE state ADD VALUE 'paid'"
DETACH = "ALTER TABLE lines DETACH PARTITION t"
PARTITIONED_TABLE = """
    CREATE TABLE lines (id int DEFAULT nextval('ids'), name state) PARTITION BY LIST (id);
    CREATE TABLE t PARTITION OF lines DEFAULT"""
SOURCE_TABLE = (
    "CREATE TABLE source (id int DEFAULT nextval('ids'), name text CHECK (name::state < 'void'))"
)


@pytest.fixture
def connection(cluster):
    with cluster.connect(options="-c search_path=billing") as connection:
        connection.execute(
            """DROP SCHEMA IF EXISTS billing CASCADE; CREATE SCHEMA billing;
            CREATE SEQUENCE ids; CREATE TYPE state AS ENUM ('draft', 'void')"""
        )
        yield connection


def run_after_wait(cluster, connection, first_sql, second_sql):
    """Starts `second_sql` while the transaction of `first_sql` is open."""
    with (
        cluster.connect(options="-c search_path=billing") as other,
        ThreadPoolExecutor(1) as executor,
    ):
        with connection.transaction():
            connection.execute(first_sql)
            statement = start_blocked_statement(cluster, executor, other, second_sql)
        statement.result()


@pytest.mark.parametrize(
    ("setup", "creation", "change"),
    [
        ("", "CREATE TABLE t (id int DEFAULT nextval('ids'), name text)", RENAME_SEQUENCE),
        (
            "CREATE TABLE t (id int, name text)",
            "ALTER TABLE t ALTER id SET DEFAULT nextval('ids')",
            RENAME_SEQUENCE,
        ),
        (SOURCE_TABLE, "CREATE TABLE t (LIKE source INCLUDING ALL)", RENAME_SEQUENCE),
        (SOURCE_TABLE, "CREATE TABLE t (LIKE source INCLUDING ALL)", RENAME_TYPE),
        (PARTITIONED_TABLE, DETACH, RENAME_SEQUENCE),
        (
            "",
            "CREATE TABLE t (id int DEFAULT 1, name text CHECK (name::state < 'void'))",
            RENAME_TYPE,
        ),
        (
            "",
            "CREATE TABLE t (id int DEFAULT ('void'::state = 'void')::int, name text)",
            RENAME_TYPE,
        ),
        (
            "",
            "CREATE TABLE t (id int GENERATED ALWAYS AS (('void'::state = 'void')::int) STORED, "
            "name text)",
            RENAME_TYPE,
        ),
        (
            "",
            "CREATE DOMAIN d AS text CHECK (VALUE::state < 'void'); "
            "CREATE TABLE t (id int DEFAULT 1, name d)",
            RENAME_TYPE,
        ),
    ],
)
def test_rename_reaches_the_expression_of_an_open_transaction(
    cluster, connection, setup, creation, change
):
    connection.execute(setup)
    run_after_wait(cluster, connection, creation, change)
    rows = connection.execute("INSERT INTO t (name) VALUES ('draft') RETURNING id")
    assert rows.fetchall() == [(1,)]


def test_default_that_waits_for_a_rename_is_bound_again(cluster, connection):
    run_after_wait(
        cluster, connection, RENAME_SEQUENCE, "CREATE TABLE t (id int DEFAULT nextval('ids'))"
    )
    with expect_error("2BP01"):
        connection.execute("DROP SEQUENCE ids")
    assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall() == [(1000,)]


def test_drop_of_a_sequence_waits_for_a_new_default(cluster, connection):
    with expect_error("2BP01"):
        run_after_wait(cluster, connection, SOURCE_TABLE, "DROP SEQUENCE ids")


@pytest.mark.parametrize(
    ("setup", "creation"),
    [
        (PARTITIONED_TABLE, DETACH),
        ("CREATE DOMAIN d AS state; CREATE TABLE t (id int)", "ALTER TABLE t ADD name d"),
    ],
)
@pytest.mark.parametrize("change", [ADD_VALUE, "DROP TYPE state CASCADE"])
def test_type_change_reaches_a_use_that_began_during_its_wait(
    cluster, connection, setup, creation, change
):
    connection.execute(setup)
    run_after_wait(cluster, connection, creation, change)
    if change == ADD_VALUE:
        connection.execute("INSERT INTO t VALUES (1, 'paid')")
    else:
        assert [column.name for column in connection.execute("TABLE t").description] == ["id"]


@pytest.mark.parametrize(
    ("parent_default", "default"),
    [
        ("'EUR'", "'USD'"),
        ("NULL", "'USD'"),
        ("current_user", "session_user"),
        ("'1'", "nextval('ids')"),
    ],
)
def test_attach_refuses_another_default(connection, parent_default, default):
    connection.execute(
        f"""CREATE TABLE lines (id int, currency text DEFAULT {parent_default})
        PARTITION BY LIST (id);
        CREATE TABLE t (id int, currency text DEFAULT {default})"""
    )
    with expect_error("0A000"):
        connection.execute("ALTER TABLE lines ATTACH PARTITION t DEFAULT")
    connection.execute("ALTER TABLE t ALTER currency DROP DEFAULT")
    connection.execute("ALTER TABLE lines ATTACH PARTITION t DEFAULT")


def test_type_change_keeps_the_text_of_a_check_whose_casts_stay(connection):
    connection.execute(
        """CREATE TABLE t (total numeric(9,2), code varchar(3), CHECK (total > 0 AND code <> ''));
        ALTER TABLE t ALTER total TYPE numeric(20,2), ALTER code TYPE text;
        CREATE TABLE lines (LIKE t, id int, CHECK (total > 0 AND code <> ''))
        PARTITION BY LIST (id);
        ALTER TABLE t ADD id int; ALTER TABLE lines ATTACH PARTITION t DEFAULT"""
    )
    with expect_error("23514"):
        connection.execute("INSERT INTO t VALUES (0)")


def test_shown_query_of_a_view_has_the_columns_of_its_join(connection):
    connection.execute(
        """CREATE TABLE a AS SELECT 1 AS id, 2 AS memo;
        CREATE TABLE b AS SELECT 1 AS id, 500 AS total;
        CREATE VIEW report AS SELECT j.z FROM (a JOIN b USING (id)) j (x, y, z);
        ALTER TABLE a DROP memo, ADD pin int, ADD card int"""
    )
    (query,) = connection.execute("SELECT pg_get_viewdef('report')").fetchone()
    connection.execute(f"CREATE VIEW restored AS {query}")
    assert connection.execute("TABLE restored").fetchall() == [(500,)]


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE TABLE t (id int DEFAULT nextval(coalesce('ids'::regclass)))",
        "CREATE TABLE t (name text CHECK (name <> CAST(('ids') AS pg_catalog.regclass)::text))",
        "CREATE VIEW v AS SELECT (regclass 'ids')::text",
        "CREATE VIEW v AS SELECT ('ids')::regclass::text",
    ],
)
def test_refuses_a_regclass_constant_that_would_not_follow_its_relation(connection, sql):
    with expect_error("0A000"):
        connection.execute(sql)


def test_view_can_cast_a_computed_name(connection):
    connection.execute("CREATE VIEW v AS SELECT lower('IDS')::regclass::text")
    assert connection.execute("TABLE v").fetchall() == [("ids",)]
