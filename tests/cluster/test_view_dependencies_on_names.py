"""A view follows the relation in a constant, and never shows a dropped column."""

import pytest
from support.statements import expect_error


@pytest.fixture
def connection(cluster):
    with cluster.connect(options="-c search_path=named") as connection:
        connection.execute("CREATE SCHEMA named; CREATE TABLE t AS SELECT 1 AS id, 'a' AS note")
        yield connection
        connection.execute("DROP SCHEMA named CASCADE")


@pytest.mark.parametrize("is_prepared", [False, True])
def test_cached_plan_follows_the_rename_of_a_named_table(connection, is_prepared):
    connection.execute("CREATE VIEW v AS SELECT pg_relation_size('t') > 0 AS has_rows")
    for change in ("SELECT 1", "ALTER TABLE t RENAME TO u", "CREATE TABLE t (id int)"):
        connection.execute(change)
        for _ in range(3):
            assert connection.execute("TABLE v", prepare=is_prepared).fetchall() == [(True,)]


def test_whole_row_within_an_aliased_join_needs_its_columns(connection):
    connection.execute(
        "CREATE VIEW v AS SELECT d FROM (t JOIN LATERAL (SELECT to_json(t) d) l ON true) j"
    )
    with expect_error("2BP01"):
        connection.execute("ALTER TABLE t DROP note")
