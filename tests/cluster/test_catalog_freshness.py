"""In a REPEATABLE READ transaction, no catalog shows a definition that the server has replaced."""

import pytest
from support.statements import copy_in, expect_error

BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
SETUP = """
    CREATE TABLE altered (id int PRIMARY KEY, old_note text); CREATE TABLE dropped (id int);
    CREATE TABLE renamed (id int); CREATE USER old_user; CREATE SCHEMA old_schema;
    CREATE TABLE months (month int) PARTITION BY LIST (month);
    ALTER TABLE months ADD PARTITION first FOR VALUES IN (1)"""
CHANGES = """
    ALTER TABLE altered ADD note text DEFAULT 'x', DROP old_note; CREATE INDEX ON altered (note);
    DROP TABLE dropped; ALTER TABLE renamed RENAME TO moved;
    CREATE TABLE renamed (key text PRIMARY KEY);
    DROP USER old_user; CREATE USER new_user; DROP SCHEMA old_schema; CREATE SCHEMA new_schema;
    GRANT SELECT ON altered TO new_user; ALTER TABLE moved OWNER TO new_user;
    ALTER TABLE months ADD PARTITION second FOR VALUES IN (2)"""
FUNCTION_CALLS = [
    "SELECT to_regclass('dropped'), 'renamed'::regclass::oid",
    "SELECT pg_get_indexdef('altered_note_idx'::regclass)",
    "SELECT has_table_privilege('new_user', 'altered', 'SELECT')",
    "SELECT * FROM fenceline.partitions WHERE table_name = 'months'",
]
# Their rows depend on the connection or on the time, and on no definition.
VOLATILE_VIEWS = (
    {"pg_catalog.pg_settings", "fenceline.replicas", "fenceline.pending_changes"}
    | {
        f"pg_catalog.pg_stat_{name}"
        for name in ["activity", "database", "replication", "statements"]
    }
    | {"pg_catalog.pg_locks", "fenceline.store_requests", "fenceline.cache_sizing"}
)


def read_results(connection, queries):
    return {query: sorted(map(repr, connection.execute(query))) for query in queries}


@pytest.mark.parametrize("server_name", ["candidate-1", "replica-1"])
def test_every_catalog_shows_the_replayed_definitions(start_cluster, server_name):
    cluster = start_cluster()
    with cluster.connect() as writer:
        writer.execute(SETUP)
        with cluster.connect_after(writer, server_name) as reader:
            views = reader.execute(
                """SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace n
                ON n.oid = relnamespace WHERE relkind <> 'i' AND nspname <> 'public'"""
            )
            queries = [
                f"SELECT t.* FROM {name} t" for (name,) in views if name not in VOLATILE_VIEWS
            ]
            reader.execute(BEGIN_SNAPSHOT)
            before = read_results(reader, queries)
            writer.execute(CHANGES)
            with cluster.connect_after(writer, server_name) as observer:
                after = read_results(reader, queries + FUNCTION_CALLS)
                assert after == read_results(observer, queries + FUNCTION_CALLS)
    assert sum(before[query] != after[query] for query in queries) >= 15


def test_row_counts_agree_with_the_rows_of_the_snapshot(cluster):
    query = """SELECT row_count, (SELECT count(*) FROM counted) FROM fenceline.tables
        WHERE table_name = 'counted'"""
    with cluster.connect() as writer, cluster.connect() as reader:
        writer.execute("CREATE TABLE counted (id int); INSERT INTO counted VALUES (1)")
        reader.execute(BEGIN_SNAPSHOT)
        writer.execute("INSERT INTO counted VALUES (2); CREATE TABLE unrelated (id int)")
        assert writer.execute(query).fetchall() == [(2, 2)]
        assert reader.execute(query).fetchall() == [(1, 1)]


def test_statements_do_not_resolve_names_in_a_replaced_catalog(cluster):
    with cluster.connect() as writer, cluster.connect() as reader:
        writer.execute("CREATE SCHEMA first; CREATE TABLE shadowed (id int)")
        reader.execute(f"SET search_path = first, public; COMMIT; {BEGIN_SNAPSHOT}; SAVEPOINT s")
        writer.execute("CREATE TABLE first.shadowed (id int); CREATE TABLE added (id int)")
        for statement in ["TABLE shadowed", "DELETE FROM shadowed", "DROP TABLE IF EXISTS added"]:
            with expect_error("40001"):
                reader.execute(statement)
            reader.execute("ROLLBACK TO s")
        with expect_error("40001"):
            copy_in(reader, "COPY added FROM STDIN", "1\n")
