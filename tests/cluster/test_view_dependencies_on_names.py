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


@pytest.mark.parametrize(
    "query",
    [
        "SELECT d FROM (t JOIN LATERAL (SELECT to_json(t) d) l ON true) j",
        "SELECT c FROM (t JOIN LATERAL (SELECT to_json(t) d) l ON true) j (a, b, c)",
    ],
)
def test_text_of_a_view_keeps_the_whole_row_within_an_aliased_join(connection, query):
    connection.execute(f"CREATE VIEW v AS {query}; ALTER TABLE t DROP note, ADD total int")
    text = connection.execute("SELECT pg_get_viewdef('v')").fetchone()[0]
    connection.execute(f"CREATE VIEW restored AS {text} ALTER TABLE t ADD code text")
    for view in ("v", "restored"):
        rows = connection.execute(f"TABLE {view}").fetchall()
        assert rows == [({"id": 1, "total": None, "code": None},)]


def test_view_cannot_depend_on_a_primary_key_behind_column_aliases(connection):
    connection.execute("CREATE TABLE k (key int PRIMARY KEY, name text)")
    with expect_error("0A000"):
        connection.execute("CREATE VIEW v AS SELECT b FROM (k CROSS JOIN t) j (a, b) GROUP BY a")
