"""Views, user types and foreign keys together with each other and with the history."""

import uuid

import pytest
from support.statements import expect_error


@pytest.fixture
def connection(cluster):
    with cluster.connect() as opened:
        opened.schema = f"s{uuid.uuid4().hex}"
        opened.execute(f"CREATE SCHEMA {opened.schema}; SET search_path = {opened.schema}")
        yield opened


def commit_changes(connection, sql):
    """Returns the AS OF clause for the commit of `sql`."""
    connection.execute(sql)
    (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    return f"FOR SYSTEM_VERSION AS OF {lsn}"


def test_outer_view_does_not_show_a_replaced_query(connection):
    past = commit_changes(
        connection,
        """CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
        CREATE VIEW inner_view AS TABLE notes; CREATE VIEW outer_view AS TABLE inner_view;
        CREATE ROLE reader; GRANT SELECT ON outer_view TO reader; SET ROLE reader""",
    )
    sql = f"SELECT id FROM outer_view {past} WHERE id = %s"
    assert connection.execute(sql, [1], prepare=True).fetchall() == [(1,)]
    connection.execute(
        """RESET ROLE; CREATE OR REPLACE VIEW inner_view AS SELECT id FROM notes WHERE id > 1;
        SET ROLE reader"""
    )
    for _ in range(2):
        with expect_error("42501"):
            connection.execute(sql, [1], prepare=True)
        with connection.transaction():
            connection.execute("SET LOCAL ROLE NONE")
            assert connection.execute(sql, [1], prepare=True).fetchall() == [(1,)]


def test_past_view_casts_to_the_types_of_its_position(connection):
    past = commit_changes(
        connection, "CREATE TYPE e AS ENUM ('a', 'b'); CREATE VIEW v AS SELECT 'a'::e < 'b' AS less"
    )
    connection.execute("ALTER TYPE e RENAME TO former; CREATE TYPE e AS ENUM ('b', 'a')")
    assert connection.execute(f"SELECT less FROM v {past}").fetchall() == [(True,)]


def test_view_does_not_depend_on_the_schemas_of_columns(connection):
    column = f"{connection.schema}.t.id"
    connection.execute(f"CREATE TABLE t AS SELECT 1 AS id; CREATE VIEW v AS SELECT {column} FROM t")
    with expect_error("0A000"):
        connection.execute(f"CREATE VIEW w AS SELECT (SELECT {column} FROM v t) FROM t")
    connection.execute("ALTER TABLE t RENAME TO renamed")
    (query,) = connection.execute("SELECT pg_get_viewdef('v'::regclass)").fetchone()
    assert column not in query
    assert connection.execute(query).fetchall() == [(1,)]


@pytest.mark.parametrize(("clause", "table"), [("", "t"), ("INTO clone", "clone")])
def test_restored_expressions_follow_their_types(connection, clause, table):
    past = commit_changes(
        connection,
        """CREATE DOMAIN coarse AS numeric(4,0); CREATE DOMAIN fine AS numeric(4,1);
        CREATE TABLE t (a text DEFAULT 1.26::coarse, n numeric DEFAULT 1.26 CHECK (n::fine > 1),
            g text GENERATED ALWAYS AS (n::fine) STORED)""",
    )
    connection.execute(
        """ALTER DOMAIN coarse RENAME TO swapped; ALTER DOMAIN fine RENAME TO coarse;
        ALTER DOMAIN swapped RENAME TO fine"""
    )
    restore = f"RESTORE TABLE t {past} {clause}"
    with connection.transaction(force_rollback=True):
        connection.execute(restore)
        insert = f"INSERT INTO {table} DEFAULT VALUES RETURNING a, g"
        assert connection.execute(insert).fetchall() == [("1", "1.3")]
    connection.execute("DROP DOMAIN fine CASCADE")
    with expect_error("42704"):
        connection.execute(restore)


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE parent SET id = id + 1",
        """MERGE INTO parent USING (VALUES (1), (2)) s (key) ON id = key
        WHEN MATCHED AND id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 1""",
    ],
    ids=["update", "merge"],
)
def test_second_action_does_not_take_cascaded_rows(connection, change):
    connection.execute(
        """CREATE TABLE parent (id int PRIMARY KEY, tenant int, UNIQUE (id, tenant));
        CREATE TABLE child (id int REFERENCES parent ON UPDATE CASCADE ON DELETE CASCADE,
            tenant int, FOREIGN KEY (id, tenant) REFERENCES parent (id, tenant)
            ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO parent VALUES (1, 0), (2, 0); INSERT INTO child TABLE parent"""
    )
    with expect_error("0A000"):
        connection.execute(change)
    connection.execute("UPDATE parent SET id = id + 10")
    assert connection.execute("SELECT id FROM child ORDER BY id").fetchall() == [(11,), (12,)]


def test_domain_refuses_a_sequence_in_its_default(connection):
    with expect_error("0A000"):
        connection.execute("CREATE SEQUENCE s; CREATE DOMAIN d AS int DEFAULT nextval('s')")


def test_own_default_survives_a_domain_with_the_same_default(connection):
    connection.execute(
        """CREATE DOMAIN d AS int DEFAULT 3;
        CREATE TABLE t (a d DEFAULT 3, b d, c int DEFAULT 3, inherited d);
        ALTER TABLE t ALTER b SET DEFAULT 3, ALTER c TYPE d"""
    )
    for column in ("a", "b", "c", "inherited"):
        connection.execute(f"ALTER TABLE t ALTER {column} TYPE int")
    insert = "INSERT INTO t DEFAULT VALUES RETURNING *"
    assert connection.execute(insert).fetchall() == [(3, 3, 3, None)]


def test_table_from_query_keeps_the_domain_of_a_cast(connection):
    connection.execute("CREATE DOMAIN d AS int DEFAULT 3; CREATE TABLE t AS SELECT 1::d AS n")
    assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING n").fetchall() == [(3,)]


def test_restored_rows_satisfy_the_domain_of_a_newer_column(connection):
    past = commit_changes(
        connection,
        """CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TABLE t (id int) PARTITION BY LIST (id); ALTER TABLE t ADD PARTITION p DEFAULT;
        INSERT INTO t VALUES (1)""",
    )
    restore = f"RESTORE TABLE t PARTITION p {past}"
    connection.execute(f"ALTER TABLE t ADD valid positive DEFAULT 1; {restore}")
    connection.execute(
        "ALTER TABLE t ADD n int DEFAULT 0; UPDATE t SET n = 5; ALTER TABLE t ALTER n TYPE positive"
    )
    with expect_error("23514"):
        connection.execute(restore)
