"""Names, privileges, parameters and sequences in a read of the past."""

import uuid

import pytest
from support.server import fetch_metrics
from support.statements import expect_error
from support.waiting import wait_until


@pytest.fixture
def writer(cluster):
    schema = f"test_{uuid.uuid4().hex}"
    with cluster.connect(options=f"-c search_path={schema}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}; GRANT ALL ON SCHEMA {schema} TO PUBLIC")
        yield connection


def commit(connection, script):
    connection.execute(script)
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def read_past(connection, columns, table, lsn):
    """Returns the rows, which must be equal with the clause and with the setting."""
    query = f"SELECT {columns} FROM {table}"
    rows = connection.execute(f"{query} FOR SYSTEM_VERSION AS OF {lsn}").fetchall()
    connection.execute(f"SET fenceline.as_of = {lsn}")
    assert connection.execute(query).fetchall() == rows
    connection.execute("RESET fenceline.as_of")
    return rows


def become_new_user(connection):
    user = f"user_{uuid.uuid4().hex}"
    connection.execute(f"CREATE USER {user}")
    connection.execute(f"SET ROLE {user}")


@pytest.mark.parametrize("name", ["invoices_2026", "year_2026"])
def test_name_of_a_former_partition_precedes_that_of_a_present_table(writer, name):
    lsn = commit(
        writer,
        f"""CREATE TABLE invoices (year int, amount int) PARTITION BY LIST (year);
        CREATE TABLE {name} PARTITION OF invoices FOR VALUES IN (2026);
        INSERT INTO invoices VALUES (2026, 100);
        CREATE TABLE corrected AS SELECT 2026 AS year, 999 AS amount""",
    )
    writer.execute(f"DROP TABLE {name}; ALTER TABLE corrected RENAME TO {name}")
    assert read_past(writer, "amount", name, lsn) == [(100,)]
    with expect_error("42809" if name.startswith("invoices") else "42P01"):
        writer.execute(f"RESTORE TABLE {name} FOR SYSTEM_VERSION AS OF {lsn}")
    writer.execute(f"ALTER TABLE {name} RENAME TO invoices_2027")
    assert read_past(writer, "amount", "invoices_2027", lsn) == [(999,)]


def test_history_of_a_former_name_is_visible_to_the_owner(writer):
    become_new_user(writer)
    for statement in ("CREATE TABLE lines (id int)", "ALTER TABLE lines RENAME TO renamed"):
        writer.execute(statement)
    query = "SELECT operation FROM fenceline.history WHERE table_name = %s"
    assert writer.execute(query, ["lines"]).fetchall() == [("CREATE TABLE",)]
    writer.execute("RESET ROLE")
    become_new_user(writer)
    assert writer.execute(query, ["lines"]).fetchall() == []


def test_sequence_has_its_former_position(writer):
    writer.execute("CREATE SEQUENCE numbers")
    writer.execute("SELECT setval('numbers', 100)")
    lsn = commit(writer, "CREATE TABLE t (id int)")
    for change in ("SELECT setval('numbers', 5000)", "ALTER SEQUENCE numbers RESTART 7"):
        writer.execute(change)
        assert read_past(writer, "last_value, is_called", "numbers", lsn) == [(100, True)]


def test_only_a_superuser_reads_a_dropped_view(writer):
    lsn = commit(
        writer,
        """CREATE TABLE t AS SELECT 100 AS amount; CREATE VIEW inner_view AS TABLE t;
        CREATE VIEW outer_view AS TABLE inner_view; GRANT SELECT ON outer_view TO PUBLIC""",
    )
    writer.execute("DROP VIEW inner_view CASCADE")
    assert read_past(writer, "amount", "outer_view", lsn) == [(100,)]
    writer.execute("GRANT SELECT ON t TO PUBLIC")
    become_new_user(writer)
    with expect_error("42501"):
        read_past(writer, "amount", "outer_view", lsn)


@pytest.mark.parametrize("prepares", [False, True])
def test_parameter_keeps_its_type_at_a_position_before_a_type_change(writer, prepares):
    lsn = commit(
        writer, "CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'a')"
    )
    later_lsn = commit(writer, "ALTER TABLE t ALTER id TYPE bigint; UPDATE t SET name = 'b'")
    query = "SELECT name FROM t FOR SYSTEM_VERSION AS OF %s WHERE id = %s"
    for position, name in [(lsn, "a"), (later_lsn, "b"), (lsn, "a")]:
        assert writer.execute(query, [position, "1"], prepare=prepares).fetchall() == [(name,)]


def test_cursor_on_the_past_defers_the_garbage_of_an_expiry(start_cluster):
    cluster = start_cluster()
    query = "SELECT replay_lsn, oldest_pinned_lsn FROM fenceline.replicas"
    with cluster.connect() as writer:
        lsn = commit(writer, "CREATE TABLE t AS SELECT generate_series(1, 100000) AS id")
        last_lsn = commit(writer, "TRUNCATE t")
        wait_until(lambda: writer.execute(query).fetchall() == [(last_lsn, last_lsn)])
        with cluster.connect("replica-1") as reader:
            past = f"t FOR SYSTEM_VERSION AS OF {lsn}"
            reader.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM {past}; FETCH 1 FROM c")
            # The garbage of an expiry has the position of the last commit.
            wait_until(lambda: writer.execute(query).fetchone()[1] < last_lsn)
        wait_until(lambda: writer.execute(query).fetchone()[1] == last_lsn)


def test_positions_of_open_cursors_are_shared_and_charged(start_cluster):
    cluster = start_cluster("--query-memory=128MiB", replicas=0)

    def fetch_reserved_size():
        return fetch_metrics(cluster.http_urls["candidate-1"])["fenceline_query_memory_bytes"]

    with cluster.connect() as writer:
        writer.execute(";".join(f"CREATE TABLE t{index} (id int)" for index in range(300)))
        positions = [commit(writer, "INSERT INTO t0 VALUES (1)") for _ in range(32)]
        query = " UNION ALL ".join(
            f"SELECT * FROM t0 FOR SYSTEM_VERSION AS OF {lsn}" for lsn in positions
        )
        writer.execute(f"BEGIN; DECLARE first CURSOR FOR {query}")
        # A table takes over 256 bytes at each position.
        wait_until(lambda: fetch_reserved_size() > 32 * 300 * 256)
        for index in range(40):
            writer.execute(f"DECLARE c{index} CURSOR FOR {query}")
        assert len(writer.execute("FETCH ALL FROM c39").fetchall()) == sum(range(33))


def test_name_of_a_partition_in_a_dropped_schema_precedes_that_of_a_later_schema(cluster):
    with cluster.connect(options="-c search_path=dropped_schema,kept_schema") as connection:
        connection.execute(
            """CREATE SCHEMA dropped_schema; CREATE SCHEMA kept_schema;
            CREATE TABLE lines (id int) PARTITION BY LIST (id);
            CREATE TABLE lines_1 PARTITION OF lines DEFAULT; INSERT INTO lines VALUES (1);
            CREATE TABLE kept_schema.lines_1 AS SELECT 2 AS id"""
        )
        (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
        connection.execute("DROP SCHEMA dropped_schema CASCADE")
        query = f"SELECT id FROM lines_1 FOR SYSTEM_VERSION AS OF {lsn}"
        assert connection.execute(query).fetchall() == [(1,)]
