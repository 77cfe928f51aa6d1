"""A sequence value belongs to the row for which it was generated, on every path."""

import pytest
from support.compared_sessions import fetch_value
from support.statements import copy_in, expect_error


@pytest.fixture
def connections(cluster, postgres):
    """Both have an empty schema of their own."""
    with cluster.connect() as connection, postgres.connect() as reference:
        for session in (connection, reference):
            session.execute("DROP SCHEMA IF EXISTS s CASCADE")
            session.execute("CREATE SCHEMA s; SET search_path = s")
        yield connection, reference


@pytest.mark.parametrize(
    "default",
    [
        "currval('invoices_id_seq')",
        "lastval()",
        "currval(pg_get_serial_sequence('invoices', 'id'))",
        "nextval('numbers') || '-' || currval('numbers')",
        "currval('numbers')",
    ],
)
@pytest.mark.parametrize("id_type", ["serial", "int GENERATED ALWAYS AS IDENTITY"])
def test_copy_evaluates_the_defaults_row_by_row(connections, id_type, default):
    results = []
    for connection in connections:
        connection.execute(
            f"""CREATE TABLE invoices (previous text, id {id_type}, number text, total int);
            CREATE SEQUENCE numbers; SELECT nextval('numbers'), nextval('invoices_id_seq');
            ALTER TABLE invoices ALTER number SET DEFAULT 'INV-' || {default},
              ALTER previous SET DEFAULT 'INV-' || {default}"""
        )
        copy_in(connection, "COPY invoices (total) FROM STDIN", "10\n20\n30\n")
        results.append(connection.execute("SELECT * FROM invoices ORDER BY id").fetchall())
    assert results[0] == results[1]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT nextval('numbers') FROM generate_series(1, 9000)",
        "SELECT nextval('numbers') + 0 FROM generate_series(1, 9000) n ORDER BY -n",
        "SELECT n FROM (SELECT nextval('numbers') n FROM generate_series(1, 9000)) t",
    ],
)
@pytest.mark.parametrize("option", ["", "WITH HOLD"])
def test_cursor_gives_the_session_only_the_values_of_fetched_rows(connections, query, option):
    for connection in connections:
        connection.execute("CREATE SEQUENCE numbers START 101; CREATE TABLE invoices (id serial)")
        with connection.transaction():
            connection.execute(f"DECLARE numbering NO SCROLL CURSOR {option} FOR {query}")
            for row_count in (1, 3, 5000, 1):
                number = connection.execute(f"FETCH {row_count} FROM numbering").fetchall()[-1][0]
                values = connection.execute("SELECT currval('numbers'), lastval()").fetchone()
                assert values == (number, number)
                row_id = fetch_value(connection, "INSERT INTO invoices DEFAULT VALUES RETURNING id")
                assert fetch_value(connection, "SELECT lastval()") == row_id
        assert fetch_value(connection, "SELECT currval('numbers')") == (9100 if option else number)


def test_failed_query_keeps_its_sequence_values(connections):
    for connection in connections:
        connection.execute("CREATE SEQUENCE numbers")
        with expect_error("22012"):
            connection.execute("SELECT 1 / (nextval('numbers') - 1)")
        assert fetch_value(connection, "SELECT currval('numbers')") == 1


@pytest.mark.parametrize("ending", ["ROLLBACK", "ROLLBACK TO start; COMMIT", "COMMIT"])
@pytest.mark.parametrize(
    "migration",
    [
        "ALTER TABLE t ALTER id TYPE bigint;"
        "SELECT setval(pg_get_serial_sequence('t', 'id'), 5e9::int8)",
        "ALTER TABLE t ALTER id TYPE bigint;"
        "INSERT INTO t (n) SELECT 0 * setval('t_id_seq', 5e9::int8)",
        "ALTER SEQUENCE t_id_seq RENAME TO renamed; SELECT setval('renamed', 70)",
    ],
)
def test_setval_beyond_the_committed_bounds_belongs_to_the_transaction(
    connections, migration, ending
):
    results = []
    for connection in connections:
        connection.execute(
            """CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int);
            INSERT INTO t (n) SELECT generate_series(1, 10)"""
        )
        connection.execute(f"BEGIN; SAVEPOINT start; {migration}; INSERT INTO t (n) VALUES (0)")
        connection.execute(ending)
        connection.execute("INSERT INTO t (n) VALUES (0)")
        results.append(connection.execute("SELECT * FROM t ORDER BY id, n").fetchall())
    assert results[0] == results[1]


@pytest.mark.parametrize("ending", ["ROLLBACK", "ROLLBACK TO step; COMMIT", "COMMIT"])
def test_setval_after_alter_sequence_repeats_no_value_of_another_session(
    cluster, connections, ending
):
    migration = connections[0]
    migration.execute("CREATE SEQUENCE numbers")
    migration.execute("BEGIN; ALTER SEQUENCE numbers CACHE 20; SAVEPOINT step")
    migration.execute("SELECT setval('numbers', 10); SELECT setval('numbers', nextval('numbers'))")
    with cluster.connect() as other:
        assert fetch_value(other, "SELECT nextval('s.numbers')") == 12
    migration.execute(ending)
    assert fetch_value(migration, "SELECT nextval('numbers')") == 13


@pytest.mark.parametrize("position", ["2", "10, false"])
def test_setval_after_alter_sequence_cannot_move_back(connections, position):
    connection = connections[0]
    connection.execute("CREATE SEQUENCE numbers; SELECT setval('numbers', 10)")
    with expect_error("0A000"), connection.transaction():
        connection.execute(f"ALTER SEQUENCE numbers CACHE 20; SELECT setval('numbers', {position})")
    assert fetch_value(connection, "SELECT nextval('numbers')") == 11


def test_setval_ignores_the_failure_of_a_reservation(connections):
    """nextval() starts a reservation beyond the maximum, which setval() then awaits."""
    for connection in connections:
        connection.execute("CREATE SEQUENCE tickets MAXVALUE 10")
        for _ in range(20):
            connection.execute("SELECT nextval('tickets'), setval('tickets', 1)")


@pytest.mark.parametrize("call", ["nextval('numbers')", "setval('numbers', 1)"])
def test_session_that_reads_the_past_cannot_change_a_sequence(start_cluster, call):
    with start_cluster("--history-retention=168h", replicas=0).connect() as connection:
        connection.execute("CREATE SEQUENCE numbers; SELECT setval('numbers', 10)")
        lsn = fetch_value(connection, "SELECT fenceline_commit_lsn()")
        connection.execute(f"SET fenceline.as_of = {lsn}")
        with expect_error("25006"):
            connection.execute(f"SELECT {call}")
        connection.execute("RESET fenceline.as_of")
        assert fetch_value(connection, "SELECT nextval('numbers')") == 11


@pytest.mark.parametrize(
    "installation",
    [
        "ADD PARTITION p2 FOR VALUES IN (2), EXCHANGE PARTITION p2 WITH TABLE staging",
        "ATTACH PARTITION staging FOR VALUES IN (2)",
    ],
)
@pytest.mark.parametrize("row_id", ["DEFAULT", "100"])
def test_staging_table_may_not_bring_its_own_identity_values(connections, installation, row_id):
    connection = connections[0]
    connection.execute(
        f"""CREATE TABLE invoices (id int GENERATED ALWAYS AS IDENTITY, month int,
                                   PRIMARY KEY (id, month)) PARTITION BY LIST (month);
        ALTER TABLE invoices ADD PARTITION p1 FOR VALUES IN (1);
        INSERT INTO invoices (month) VALUES (1);
        CREATE TABLE staging (LIKE invoices INCLUDING ALL);
        INSERT INTO staging OVERRIDING SYSTEM VALUE VALUES ({row_id}, 2)"""
    )
    if row_id == "DEFAULT":
        with expect_error("55000"):
            connection.execute(f"ALTER TABLE invoices {installation}")
    else:
        connection.execute(f"ALTER TABLE invoices {installation}")
    ids = fetch_value(connection, "SELECT array_agg(id ORDER BY id) FROM invoices")
    assert ids == ([1] if row_id == "DEFAULT" else [1, 100])


@pytest.mark.parametrize(
    "columns",
    [
        "id serial, root_id int DEFAULT currval('t_id_seq')",
        "first_id int NOT NULL DEFAULT nextval('s.t_id_seq'), id int GENERATED ALWAYS AS IDENTITY",
    ],
)
def test_default_can_name_the_sequence_of_its_new_table(connections, columns):
    for connection in connections:
        with expect_error("42P01"):
            connection.execute(f"CREATE TABLE other ({columns})")
        connection.execute(f"CREATE TABLE t ({columns})")
        row = connection.execute("INSERT INTO t DEFAULT VALUES RETURNING *").fetchone()
        assert row == ((1, 1) if "currval" in columns else (1, 2))


@pytest.mark.xfail(reason="H701: the wrong savepoint owns it", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    "steps",
    [
        "ALTER SEQUENCE n MAXVALUE 999; SAVEPOINT step",
        "ALTER SEQUENCE n RESTART 50; SAVEPOINT step; ALTER SEQUENCE n MAXVALUE 999",
    ],
)
def test_setval_belongs_to_the_savepoint_of_the_last_alter_sequence(connections, steps):
    values = []
    for connection in connections:
        connection.execute("CREATE SEQUENCE n MAXVALUE 100 CYCLE")
        connection.execute(f"BEGIN; {steps}; SELECT setval('n', 500); ROLLBACK TO step; COMMIT")
        values.append(fetch_value(connection, "SELECT nextval('n')"))
    assert values[0] == values[1]
