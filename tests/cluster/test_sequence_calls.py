"""A sequence value belongs to the row for which it was generated, on every path."""

import psycopg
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


def run_script(connection, script):
    """Returns the rows or the SQLSTATE of each statement."""
    outcomes = []
    for statement in script.split(";"):
        try:
            cursor = connection.execute(statement)
            outcomes.append(cursor.fetchall() if cursor.description else None)
        except psycopg.Error as error:
            outcomes.append(error.sqlstate)
    return outcomes


def compare_script(connections, script):
    connection, reference = connections
    assert run_script(connection, script) == run_script(reference, script)


@pytest.mark.parametrize("call", ["setval('n', 500)", "setval('n', 500) / 0"])
@pytest.mark.parametrize(
    "steps",
    [
        "ALTER SEQUENCE n MAXVALUE 999; SAVEPOINT step",
        "ALTER SEQUENCE n MAXVALUE 999; SAVEPOINT step; SAVEPOINT inner_step",
        "ALTER SEQUENCE n MAXVALUE 999; SAVEPOINT step; ALTER SEQUENCE n OWNED BY NONE",
        "ALTER SEQUENCE n MAXVALUE 999; SAVEPOINT step; ALTER SEQUENCE n MAXVALUE 9999",
        "ALTER SEQUENCE n RESTART 50; SAVEPOINT step; ALTER SEQUENCE n MAXVALUE 999",
        """ALTER SEQUENCE n MAXVALUE 999; SELECT setval('n', 200); SAVEPOINT step;
        ALTER SEQUENCE n MAXVALUE 9999""",
        """ALTER SEQUENCE n MAXVALUE 999; SAVEPOINT step; SELECT setval('n', 200);
        ALTER SEQUENCE n RESTART 300""",
        """ALTER SEQUENCE n RESTART 50; SELECT nextval('n'); SAVEPOINT step;
        ALTER SEQUENCE n INCREMENT -1 MINVALUE 1 MAXVALUE 999; SELECT nextval('n')""",
        "SAVEPOINT step; ALTER SEQUENCE n MAXVALUE 999",
        """ALTER SEQUENCE n MAXVALUE 999; SELECT setval('n', 700); ROLLBACK; BEGIN;
        ALTER SEQUENCE n MAXVALUE 999; SELECT nextval('n'); SAVEPOINT step""",
    ],
)
def test_setval_belongs_to_the_savepoint_of_the_last_alter_sequence(connections, steps, call):
    compare_script(
        connections,
        f"""CREATE SEQUENCE n MAXVALUE 100 CYCLE; BEGIN; {steps}; SELECT {call}; ROLLBACK TO step;
        SELECT last_value, is_called FROM n; ROLLBACK TO step; COMMIT; SELECT nextval('n')""",
    )


def test_alter_sequence_repeats_no_value_of_an_open_cursor(connections):
    connection = connections[0]
    connection.execute(
        """BEGIN; CREATE SEQUENCE n;
        DECLARE c CURSOR FOR SELECT nextval('n') FROM generate_series(1, 400000)"""
    )
    values = connection.execute("FETCH 1 FROM c").fetchall()
    connection.execute("ALTER SEQUENCE n CACHE 5")
    values += connection.execute("SELECT nextval('n')").fetchall()
    values += connection.execute("FETCH ALL FROM c").fetchall()
    values += connection.execute("SELECT nextval('n')").fetchall()
    connection.execute("ROLLBACK")
    assert len(set(values)) == 400002


@pytest.mark.parametrize("step", ["SELECT 1", "ALTER SEQUENCE n CACHE 5"])
def test_second_setval_cannot_return_to_the_values_of_other_sessions(connections, step):
    connection = connections[0]
    connection.execute("CREATE SEQUENCE n MAXVALUE 100")
    with expect_error("0A000"), connection.transaction():
        connection.execute(f"ALTER SEQUENCE n MAXVALUE 999; SELECT setval('n', 500); {step}")
        assert fetch_value(connection, "SELECT setval('n', 101)") == 101
        connection.execute("SELECT setval('n', 100)")
    with connection.transaction():
        connection.execute("ALTER SEQUENCE n MAXVALUE 999; SELECT setval('n', 500)")
        connection.execute("ALTER SEQUENCE n RESTART 7; SELECT setval('n', 3)")
    assert fetch_value(connection, "SELECT nextval('n')") == 4


@pytest.mark.parametrize(
    "change",
    [
        "DROP SEQUENCE n",
        "DROP SEQUENCE n; CREATE SEQUENCE n",
        "BEGIN; CREATE SEQUENCE m; SELECT nextval('m'); SELECT lastval(); ROLLBACK",
        "BEGIN; DROP SEQUENCE n; ROLLBACK",
        "ALTER SEQUENCE n RENAME TO m",
        "SET ROLE clerk",
        "GRANT UPDATE ON n TO clerk; SET ROLE clerk",
        "GRANT SELECT ON n TO clerk; SET ROLE clerk",
        "GRANT USAGE ON n TO clerk; SET ROLE clerk",
    ],
)
def test_lastval_needs_its_sequence_and_a_privilege(connections, change):
    for connection in connections:
        connection.execute("DROP ROLE IF EXISTS clerk; CREATE ROLE clerk")
    compare_script(
        connections, f"CREATE SEQUENCE n; SELECT nextval('n'); {change}; SELECT lastval()"
    )


INVOICE_SETUP = """CREATE TABLE settings AS SELECT 'INV-' AS prefix; CREATE SEQUENCE n;
    CREATE VIEW ids AS SELECT generate_series(1, 2) g;
    CREATE TABLE invoices (id serial PRIMARY KEY, number bigint, label text);
    INSERT INTO invoices (number) VALUES (nextval('n'))"""
LABEL = "(SELECT prefix || currval('n') FROM settings)"


@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE invoices SET number = nextval('n'), label = {LABEL}",
        "UPDATE invoices SET number = nextval('n'), label = (SELECT lastval() FROM settings)",
        "UPDATE invoices SET number = currval('n'), label = (SELECT nextval('n'))",
        f"INSERT INTO invoices (number) VALUES (nextval('n')) RETURNING {LABEL}",
        f"SELECT nextval('n'), {LABEL} FROM invoices LIMIT 1",
        "SELECT nextval((ARRAY['n', 'invoices_id_seq'])[g]), (SELECT lastval()) FROM ids",
        "SELECT nextval('n'), unnest(ARRAY[currval('n')])",
        "SELECT (SELECT currval('n')), max(nextval('n')) FROM invoices",
        "WITH w AS (SELECT currval('n') v) SELECT nextval('n') UNION ALL SELECT v FROM w",
        "SELECT nextval('n'), (SELECT currval('n')) FROM invoices ORDER BY id",
        "SELECT nextval('n'), (SELECT currval('n')) FROM generate_series(1, 2)",
        "SELECT CASE g WHEN 2 THEN (SELECT currval('n')) ELSE nextval('n') END FROM ids",
        "SELECT CASE g WHEN 1 THEN nextval('n') ELSE (SELECT currval('n')) END FROM ids ORDER BY g",
        "SELECT (SELECT currval('n') + g), CASE g WHEN 1 THEN nextval('n') END FROM ids",
        f"""INSERT INTO invoices (id) VALUES (1)
        ON CONFLICT (id) DO UPDATE SET number = nextval('n'), label = {LABEL}""",
        f"SELECT nextval('n') || {LABEL}",
        "UPDATE invoices SET id = nextval('n'), (number, label) = (SELECT currval('n'), 'b')",
        "WITH w AS (SELECT currval('n') v) SELECT nextval('n'), (SELECT v FROM w)",
    ],
)
def test_subquery_that_would_overtake_a_sequence_call_is_refused(connections, statement):
    connection = connections[0]
    connection.execute(INVOICE_SETUP)
    with expect_error("0A000"):
        connection.execute(statement)


@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE invoices SET label = {LABEL}",
        "UPDATE invoices SET number = (SELECT currval('n')), label = nextval('n')",
        "UPDATE invoices SET number = nextval('n'), label = (SELECT currval('invoices_id_seq'))",
        "UPDATE invoices SET number = nextval('n') WHERE id = (SELECT currval('n'))",
        f"INSERT INTO invoices (label) SELECT {LABEL} FROM generate_series(1, 3)",
        f"INSERT INTO invoices (number, label) VALUES (nextval('n'), {LABEL})",
        "INSERT INTO invoices (number) VALUES ((SELECT lastval()))",
        """INSERT INTO invoices (label)
        SELECT label FROM invoices WHERE id = (SELECT currval('invoices_id_seq'))""",
        "SELECT setval('n', (SELECT currval('n') + 10))",
        "SELECT (SELECT nextval('n')), currval('n')",
        "UPDATE invoices SET (id, number) = (SELECT 5, currval('n')), label = nextval('n')",
        "SELECT nextval('n') FROM invoices HAVING count(*) >= (SELECT currval('n'))",
        "WITH w AS (SELECT nextval('n') v) SELECT (SELECT v FROM w), currval('n')",
        "WITH w AS (SELECT currval('n') v) SELECT v, nextval('n'), (SELECT v FROM w) FROM w",
        """WITH w AS (SELECT nextval('n') v FROM invoices)
        SELECT v, (SELECT currval('n') FROM invoices) FROM w LIMIT 1""",
        "SELECT CASE id WHEN 1 THEN nextval('n') ELSE (SELECT currval('n')) END FROM invoices",
        "UPDATE invoices SET number = nextval('n'), label = (SELECT lastval())",
        "SELECT unnest(ARRAY[currval('n')]), nextval('n')",
        "WITH w AS (SELECT nextval('n') v) SELECT v FROM w UNION ALL SELECT currval('n')",
        "WITH v AS (SELECT nextval('n')), w AS (SELECT currval('n') FROM v) SELECT * FROM v, w",
        "INSERT INTO invoices (number) VALUES (0) RETURNING (SELECT currval('invoices_id_seq'))",
        "SELECT nextval('n'), (SELECT 'INV-' || currval('n')) FROM invoices LIMIT 1",
        "SELECT nextval('n') + (SELECT currval('n')) FROM invoices ORDER BY id",
        """INSERT INTO invoices (id) VALUES (1)
        ON CONFLICT (id) DO UPDATE SET number = nextval('n'), label = (SELECT currval('n'))""",
        "SELECT CASE g WHEN 1 THEN (SELECT currval('n')) ELSE nextval('n') END FROM ids",
        "SELECT (SELECT currval('n')), CASE g WHEN 1 THEN nextval('n') END FROM ids",
    ],
)
def test_subquery_reads_a_sequence_in_the_order_of_postgresql(connections, statement):
    compare_script(connections, f"{INVOICE_SETUP}; {statement}; TABLE invoices ORDER BY id")


@pytest.mark.parametrize(
    "subquery",
    [
        "(SELECT currval('n'))",
        "(SELECT lastval())",
        "(SELECT currval('n') FROM settings)",
        "(SELECT currval('n') + g)",
        "(SELECT currval('unused'))",
    ],
)
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT CASE WHEN g > 0 THEN nextval('n') ELSE {} END FROM ids",
        "SELECT CASE WHEN g < 0 THEN {} ELSE nextval('n') END FROM ids ORDER BY g LIMIT 1",
        "UPDATE invoices SET number = coalesce(nextval('n'), {}) FROM ids WHERE g = id",
        """INSERT INTO invoices VALUES (5, nextval('n'))
        ON CONFLICT (id) DO UPDATE SET number = (SELECT max({}) FROM ids)""",
        """MERGE INTO invoices USING ids ON id = g + 5
        WHEN NOT MATCHED THEN INSERT (id, number) VALUES (5 + g, 0 * nextval('n'))
        WHEN MATCHED THEN UPDATE SET number = {}""",
    ],
)
def test_subquery_in_an_unused_branch_does_not_fail(connections, statement, subquery):
    compare_script(
        connections,
        f"""{INVOICE_SETUP}; CREATE SEQUENCE unused; {statement.format(subquery)};
        TABLE invoices ORDER BY id; SELECT {subquery}, 1 FROM ids""",
    )


@pytest.mark.parametrize("read", ["currval('n')", "lastval()"])
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT CASE g WHEN 2 THEN nextval('n') ELSE {} END FROM ids",
        "SELECT CASE g WHEN 2 THEN {} ELSE nextval('n') END FROM ids",
        "SELECT {}, coalesce(nullif(g, 1), nextval('n')) FROM ids",
        "SELECT g = 1 OR nextval('n') > 0, {} FROM ids",
        "SELECT nextval(CASE g WHEN 2 THEN 'n' END), {} FROM ids",
        "SELECT setval('n', nullif(g, 1) * 10), {} FROM ids",
        """INSERT INTO invoices (id, number)
        SELECT 5 + g, CASE g WHEN 2 THEN nextval('n') END FROM ids RETURNING {}""",
    ],
)
def test_write_for_one_row_is_ordered_with_the_reads_of_other_rows(connections, statement, read):
    compare_script(connections, f"{INVOICE_SETUP}; {statement.format(read)}")


def make_conditional_write(row_number):
    return f"SELECT g + 5 id, CASE g WHEN {row_number} THEN nextval('n') END FROM ids"


# The first row of each reads the sequence only after the second has been computed.
BUFFERED_READS = [
    "INSERT INTO invoices (id, number) {rows} RETURNING (SELECT {read} WHERE id > 0)",
    "INSERT INTO invoices (id, number) {rows} RETURNING {read}, (SELECT 1 WHERE id > 0)",
    "INSERT INTO invoices (id, number) {rows} ON CONFLICT DO NOTHING RETURNING {read}",
    "SELECT id, (SELECT {read} + id) FROM ({rows}) q ORDER BY id",
    "SELECT * FROM ({rows}) q, LATERAL (SELECT {read} + id) l ORDER BY id",
    "WITH q AS ({rows}) SELECT {read} FROM q",
    "SELECT id, {read} FROM ({rows}) q ORDER BY id DESC",
]


@pytest.mark.parametrize("read", ["currval('n')", "lastval()"])
@pytest.mark.parametrize("statement", BUFFERED_READS)
def test_read_after_the_write_for_a_later_row_is_refused(connections, statement, read):
    connection = connections[0]
    connection.execute(INVOICE_SETUP)
    for rows in (make_conditional_write(2), "SELECT 6 id, 0 UNION ALL SELECT 7, nextval('n')"):
        with expect_error("0A000"):
            connection.execute(statement.format(rows=rows, read=read))


@pytest.mark.parametrize("row_number", [1, 3])
@pytest.mark.parametrize("statement", BUFFERED_READS)
def test_read_after_a_write_for_no_later_row_is_answered(connections, statement, row_number):
    statement = statement.format(rows=make_conditional_write(row_number), read="currval('n')")
    compare_script(connections, f"{INVOICE_SETUP}; {statement}")


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO invoices VALUES (6, 0), (7, nextval('n')) RETURNING currval('n')",
        "INSERT INTO invoices VALUES (6, nextval('n')), (7, nextval('n')) RETURNING lastval()",
        "INSERT INTO invoices (number) VALUES (0), (lastval())",
        "INSERT INTO invoices (number) VALUES ((SELECT lastval())), ((SELECT lastval()))",
        "INSERT INTO invoices (number) SELECT lastval() FROM ids",
        "INSERT INTO invoices (number) SELECT (SELECT lastval() + g) FROM ids",
        "INSERT INTO invoices (number) SELECT lastval() FROM ids ORDER BY g DESC",
        """WITH q AS (SELECT g, lastval() FROM ids ORDER BY g DESC LIMIT 2)
        SELECT *, CASE g WHEN 2 THEN nextval('invoices_id_seq') END FROM q""",
        "INSERT INTO invoices (number) SELECT lastval() FROM ids ORDER BY g DESC LIMIT 2",
        "SELECT lastval(), nextval('invoices_id_seq') FROM ids",
        "SELECT (SELECT nextval((ARRAY['n', 'invoices_id_seq'])[g])), lastval() FROM ids",
        "SELECT (SELECT nextval('n') WHERE g = 2), currval('n') FROM ids",
        "SELECT currval('n'), (SELECT nextval('n')) FROM ids LIMIT 2",
        "SELECT * FROM (SELECT nextval('n'), (SELECT currval('n')) FROM ids LIMIT 1) q",
        """INSERT INTO invoices SELECT g + 5, currval('n') FROM ids
        RETURNING CASE id WHEN 6 THEN nextval('n') END, (SELECT 1 WHERE id > 0)""",
    ],
)
def test_read_whose_value_changes_between_rows_is_refused(connections, statement):
    connection = connections[0]
    connection.execute(f"{INVOICE_SETUP}; SELECT nextval('n')")
    with expect_error("0A000"):
        connection.execute(statement)
    assert fetch_value(connection, "SELECT count(*) FROM invoices") == 1


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO invoices VALUES (6, nextval('n')), (7, 0) RETURNING currval('n')",
        "INSERT INTO invoices (number) VALUES (lastval()), (0)",
        "INSERT INTO invoices (number) VALUES (currval('n')), ((SELECT currval('n')))",
        """INSERT INTO invoices (number, label)
        VALUES (nextval('n'), currval('n')), (nextval('n'), currval('n'))""",
        "INSERT INTO invoices (number) SELECT (SELECT lastval()) FROM ids",
        "INSERT INTO invoices (number) SELECT (SELECT lastval()) + (SELECT g) FROM ids ORDER BY g",
        "INSERT INTO invoices (number) SELECT g FROM ids WHERE g = lastval() - 1",
        "INSERT INTO invoices (number) SELECT v FROM (SELECT lastval() v) q, ids",
        "WITH w AS (SELECT lastval() v) INSERT INTO invoices (number) SELECT v FROM w, ids",
        "INSERT INTO invoices (number) SELECT currval('n') FROM ids ON CONFLICT DO NOTHING",
        "SELECT (SELECT nextval('n') + id), (SELECT currval('n') + id) FROM invoices ORDER BY id",
        "INSERT INTO invoices (number) SELECT g FROM ids WHERE g <= lastval() ORDER BY g DESC",
        "INSERT INTO invoices (number) SELECT lastval() + g FROM ids ORDER BY g DESC LIMIT 1",
        "SELECT g, currval('n'), sum(g) OVER () FROM ids GROUP BY g ORDER BY -g LIMIT 1 OFFSET 1",
        "SELECT DISTINCT ON (g % 1) g, lastval() FROM ids ORDER BY g % 1, 2, g DESC",
        "SELECT id, lastval() FROM invoices ORDER BY id LIMIT 1 FOR UPDATE",
        "SELECT g, lastval() FROM ids ORDER BY g DESC FETCH FIRST 1 ROW WITH TIES",
        f"SELECT count(*), currval('n') FROM ({make_conditional_write(2)}) q",
    ],
)
def test_read_with_one_value_for_all_rows_is_answered(connections, statement):
    compare_script(
        connections,
        f"{INVOICE_SETUP}; SELECT nextval('n'); {statement}; TABLE invoices ORDER BY id",
    )


@pytest.mark.parametrize(
    "action",
    [
        "NOTHING RETURNING id, nextval('n')",
        "NOTHING RETURNING id, CASE id WHEN 41 THEN nextval('n') END, currval('n')",
        "UPDATE SET number = nextval('n')",
        "UPDATE SET number = nextval('n'), label = (SELECT sum(g) FROM ids WHERE g = excluded.id)",
        """UPDATE SET label = nextval('n') + excluded.number,
        number = (SELECT sum(i.id) FROM invoices i WHERE i.id = excluded.id + 2)
        WHERE invoices.id % 4 = 0 RETURNING *""",
        "UPDATE SET number = nextval('n') + excluded.number WHERE invoices.id % 4 = 0 RETURNING *",
        "UPDATE SET number = CASE invoices.id WHEN 40 THEN nextval('n') END RETURNING currval('n')",
        "UPDATE SET id = -nextval('n') RETURNING id, nextval('invoices_id_seq')",
    ],
)
def test_calls_after_on_conflict_follow_the_proposed_rows(connections, action):
    compare_script(
        connections,
        f"""{INVOICE_SETUP}; INSERT INTO invoices SELECT generate_series(2, 60, 2);
        INSERT INTO invoices SELECT g, g FROM generate_series(80, 2, -1) g
        ON CONFLICT (id) DO {action}; TABLE invoices ORDER BY id""",
    )


@pytest.mark.parametrize("call", ["random() < 2", "gen_random_uuid() IS NULL", "currval('n')"])
def test_query_after_nextval_can_sort_by_a_set_returning_call(connections, call):
    compare_script(
        connections,
        f"""CREATE SEQUENCE n; WITH w AS (SELECT nextval('n') id)
        SELECT id, unnest(ARRAY[20, 10]) amount, {call} FROM w ORDER BY amount""",
    )


@pytest.mark.parametrize("items", ["to_jsonb(n), '2'", "to_jsonb(n), '2', '5'"])
@pytest.mark.parametrize(
    "query",
    ["SELECT {} FROM generate_series(1, 9) n", "SELECT n FROM generate_series(1, 9) n WHERE {}"],
)
def test_volatile_operand_of_in_is_compared_row_by_row(connections, query, items):
    condition = f"to_jsonb(nextval('s') / 2) IN ({items})"
    compare_script(
        connections, f"CREATE SEQUENCE s; {query.format(condition)}; SELECT currval('s')"
    )


@pytest.mark.parametrize("row", ["2", "3"])
@pytest.mark.parametrize("items", ["n, 1, 7", "1, n"])
def test_volatile_operand_of_in_is_compared_in_the_order_of_postgresql(connections, items, row):
    compare_script(
        connections,
        f"""CREATE SEQUENCE s; SELECT nextval('s') IN ({items})
        FROM generate_series({row}, {row}) n; SELECT currval('s')""",
    )


NUMBERS = "SELECT nextval('s') v, n FROM generate_series(1, 5000) n"


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT * FROM ({NUMBERS}) q LIMIT 1",
        f"SELECT * FROM ({NUMBERS}) q LIMIT 3 OFFSET 2500",
        f"SELECT * FROM ({NUMBERS}) q LIMIT (SELECT 2)",
        f"SELECT * FROM ({NUMBERS}) q WHERE v % 7 = 0 LIMIT 3",
        f"SELECT * FROM ({NUMBERS} ORDER BY n DESC) q LIMIT 2",
        f"SELECT * FROM ({NUMBERS}) q ORDER BY n DESC LIMIT 2",
        f"SELECT v, row_number() OVER () FROM ({NUMBERS}) q LIMIT 3",
        f"SELECT EXISTS (SELECT FROM ({NUMBERS}) q WHERE v > 2)",
        "SELECT EXISTS (SELECT FROM generate_series(1, 50) WHERE nextval('s') > 2)",
        f"WITH w AS ({NUMBERS}) SELECT v, v FROM w LIMIT 2",
        f"WITH w AS ({NUMBERS}) SELECT * FROM w WHERE n > 3 LIMIT 2",
        f"WITH w AS MATERIALIZED ({NUMBERS} ORDER BY n DESC) SELECT * FROM w LIMIT 2",
        f"WITH w AS ({NUMBERS}) SELECT count(*) FROM w LIMIT 2",
        f"{NUMBERS} UNION ALL {NUMBERS} UNION ALL {NUMBERS} LIMIT 2",
        f"{NUMBERS} UNION ALL {NUMBERS} UNION ALL {NUMBERS} LIMIT 2 OFFSET 4999",
        f"SELECT * FROM (({NUMBERS} LIMIT 2) UNION ALL ({NUMBERS} LIMIT 2)) q LIMIT 2",
        "SELECT 7 UNION ALL SELECT nextval('s') LIMIT 1",
        "SELECT EXISTS (SELECT UNION ALL SELECT WHERE nextval('s') > 0)",
    ],
)
def test_limit_ends_the_calls_of_nextval(connections, query):
    compare_script(connections, f"CREATE SEQUENCE s; {query}; SELECT nextval('s')")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT EXISTS (SELECT FROM jobs WHERE pg_try_advisory_xact_lock(id))",
        "SELECT count(*) FROM (SELECT * FROM (SELECT id FROM jobs WHERE {0}) q LIMIT 2) l",
        "WITH w AS (SELECT id, {0} AS is_locked FROM jobs ORDER BY id) "
        "SELECT id FROM w WHERE is_locked LIMIT 2",
        "SELECT id FROM jobs WHERE id = 7 AND {0} UNION ALL SELECT id FROM jobs WHERE {0} LIMIT 1",
        "DELETE FROM jobs WHERE id IN (SELECT * FROM (SELECT id FROM jobs WHERE {0}) q LIMIT 2)",
    ],
)
def test_limit_ends_the_calls_of_advisory_lock_functions(connections, statement):
    compare_script(
        connections,
        f"""CREATE TABLE jobs AS SELECT generate_series(1, 500) id; BEGIN;
        {statement.format("pg_try_advisory_xact_lock(id)")};
        SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'; ROLLBACK""",
    )


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t ORDER BY id {}",
        "SELECT id FROM t ORDER BY id {} FOR UPDATE",
        "WITH w AS (TABLE t) SELECT id FROM w UNION ALL SELECT 0 ORDER BY id {}",
        "SELECT id, (SELECT sum(id) FROM (SELECT id FROM t ORDER BY id {}) q) FROM t ORDER BY id",
    ],
)
@pytest.mark.parametrize(
    "limits",
    [
        "LIMIT 1 OFFSET nextval('s')",
        "OFFSET (SELECT nextval('s') + count(*) FROM t WHERE id < 3)",
        "LIMIT nextval('s') OFFSET nextval('s')",
        "FETCH FIRST (nextval('s')) ROWS WITH TIES",
        "OFFSET (nextval('s')) FETCH FIRST 2 ROWS WITH TIES",
    ],
)
def test_limit_and_offset_are_evaluated_once(connections, query, limits):
    compare_script(
        connections,
        f"""CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20);
        CREATE SEQUENCE s START 2; {query.format(limits)}; SELECT nextval('s')""",
    )


@pytest.mark.parametrize(
    "subquery",
    [
        "WITH w AS (SELECT n * 100 + nextval('s') v) SELECT v + v FROM w",
        "WITH w AS (SELECT g, nextval('s') v FROM generate_series(0, n) g) "
        "SELECT sum(v) FROM w WHERE g > 0",
    ],
)
def test_correlated_with_query_runs_once_for_each_outer_row(connections, subquery):
    compare_script(
        connections,
        f"""CREATE SEQUENCE s; SELECT ({subquery}) FROM unnest(ARRAY[0, 1, 1]) n;
        SELECT currval('s')""",
    )


@pytest.mark.parametrize(
    "rows",
    [
        "((SELECT nextval('n'))), ((SELECT nextval('n'))), ((SELECT nextval('n') + 10))",
        "(nextval('n')), (1 + (SELECT nextval('n')))",
        "((SELECT setval('n', 50))), ((SELECT nextval('n')))",
        "((SELECT currval('n'))), ((SELECT currval('n') FROM settings))",
        "(0), (CASE WHEN random() < 0 THEN (SELECT nextval('n')) END), (nextval('n'))",
    ],
)
def test_subqueries_of_values_follow_their_rows(connections, rows):
    insertion = f"INSERT INTO invoices (number) VALUES {rows}"
    compare_script(connections, f"{INVOICE_SETUP}; {insertion}; TABLE invoices ORDER BY id")


def test_subquery_of_values_in_a_recursive_term_is_refused(connections):
    connection = connections[0]
    connection.execute(INVOICE_SETUP)
    with expect_error("0A000"):
        connection.execute(
            """WITH RECURSIVE r (depth, number) AS (SELECT 0, 0::bigint UNION ALL
            SELECT depth + 1, v FROM r, (VALUES ((SELECT nextval('n'))), (0)) q (v) WHERE depth < 2)
            TABLE r"""
        )


def test_subquery_of_values_reads_the_write_of_an_earlier_row(connections):
    query = "SELECT * FROM (VALUES (0, nextval('n')), ((SELECT currval('n')), 0)) q"
    compare_script(connections, f"{INVOICE_SETUP}; {query}")


@pytest.mark.parametrize("source", ["", "FROM settings"])
@pytest.mark.parametrize(
    "statement",
    [
        """INSERT INTO invoices (number) VALUES ((SELECT nextval('n') {0})),
        ((SELECT nextval('n') {0})) RETURNING currval('n')""",
        "SELECT v, nextval('n') FROM (VALUES (0), ((SELECT lastval() {0}))) q (v)",
        "SELECT v, nextval('n') FROM (VALUES (0), ((SELECT currval('n') {0}))) q (v)",
        "SELECT v, currval('n') FROM (VALUES (0), ((SELECT nextval('n') {0}))) q (v)",
        "VALUES ((SELECT nextval('n') {0})), ((SELECT currval('n') FROM settings))",
    ],
)
def test_subquery_of_values_that_runs_out_of_order_is_refused(connections, statement, source):
    connection = connections[0]
    connection.execute(INVOICE_SETUP)
    with expect_error("0A000"):
        connection.execute(statement.format(source))
