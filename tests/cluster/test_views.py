"""Views on replicas, on the lookup path, in the past, and beside concurrent DDL."""

import concurrent.futures

import pytest
from support.statements import copy_out, expect_error
from support.transaction_waits import start_blocked_statement

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, name text, is_active bool);
    CREATE TABLE lines (account_id int, number int, amount numeric(8,2),
        PRIMARY KEY (account_id, number));
    INSERT INTO accounts SELECT n, 'account ' || n, n % 2 = 1 FROM generate_series(1, 4) n;
    INSERT INTO lines SELECT n / 4, n % 4, n - 9 FROM generate_series(4, 15) n;
    CREATE VIEW active AS SELECT id AS key, name FROM accounts WHERE is_active;
    CREATE VIEW charges AS SELECT *, amount * 2 AS doubled, 3 AS constant FROM lines
        WHERE amount > 0;
    CREATE VIEW statements AS SELECT * FROM active JOIN charges ON account_id = key"""
LOOKUPS = [
    "SELECT * FROM active WHERE key = {}",
    "SELECT * FROM charges WHERE account_id = {} ORDER BY number DESC LIMIT 2",
    "SELECT * FROM statements WHERE key = {} ORDER BY doubled",
    "SELECT constant, sum(doubled), count(*) FILTER (WHERE doubled > 6) FROM charges"
    " WHERE account_id = {} GROUP BY constant",
    "SELECT sum(doubled) OVER (ORDER BY doubled) FROM charges WHERE account_id = {} ORDER BY 1",
    "SELECT * FROM lines LEFT JOIN active ON key = account_id WHERE account_id = {} ORDER BY 2",
    "SELECT * FROM active RIGHT JOIN charges ON key = account_id WHERE account_id = {} ORDER BY 4",
    "SELECT * FROM charges JOIN active ON key = constant WHERE account_id = {} ORDER BY 2",
    "SELECT (SELECT max(doubled) FROM charges WHERE account_id = key) FROM active WHERE key = {}",
    "SELECT number, (SELECT name FROM active WHERE key = constant) FROM charges"
    " WHERE account_id = {} ORDER BY 1",
    "WITH own AS (SELECT * FROM active WHERE key = {}) SELECT * FROM own a, own b",
]


@pytest.fixture
def connection(cluster):
    with cluster.connect() as opened:
        yield opened


def fetch_rows(connection, sql, *parameters):
    return connection.execute(sql, parameters or None, prepare=True).fetchall()


def test_lookups_through_simple_views_stay_lookups(connection, postgres):
    with postgres.connect() as reference:
        connection.execute(SCHEMA)
        reference.execute(SCHEMA)
        for sql in (lookup.format(key) for lookup in LOOKUPS for key in range(1, 5)):
            assert fetch_rows(connection, sql) == fetch_rows(reference, sql), sql
            assert fetch_rows(connection, f"EXPLAIN {sql}")[0] != ("General path",), sql


def test_shared_plan_on_replica_follows_replaced_view(cluster, connection):
    connection.execute(
        "CREATE TABLE rates (id int PRIMARY KEY, rate int); INSERT INTO rates VALUES (1, 5)"
    )
    sql = "SELECT rate FROM offered WHERE id = %s"
    with cluster.connect("replica-1") as reader:
        reader.execute("SET fenceline.read_consistency = latest")
        reader.execute("SET fenceline.replay_timeout = '60s'")
        for factor in (1, 2):
            connection.execute(
                f"CREATE OR REPLACE VIEW offered AS SELECT id, rate * {factor} AS rate FROM rates"
            )
            with cluster.connect_after(connection) as new_reader:
                assert fetch_rows(new_reader, sql, 1) == [(5 * factor,)]
            assert fetch_rows(reader, sql, 1) == [(5 * factor,)]


def test_past_view_needs_ownership_after_its_replacement(cluster, connection):
    connection.execute(
        """CREATE TABLE notes AS SELECT 1 AS id, 'secret' AS note;
        CREATE VIEW published AS SELECT note FROM notes; CREATE USER reader PASSWORD 'reader';
        GRANT SELECT ON published TO reader"""
    )
    [(lsn,)] = fetch_rows(connection, "SELECT fenceline_commit_lsn()")
    sql = f"SELECT * FROM published FOR SYSTEM_VERSION AS OF {lsn}"
    connection.execute("UPDATE notes SET note = 'new'; ALTER TABLE notes RENAME note TO text")
    with cluster.connect(user="reader", password="reader") as reader:
        assert fetch_rows(reader, sql) == [("secret",)]
        connection.execute(
            "CREATE OR REPLACE VIEW published AS SELECT text AS note FROM notes WHERE id > 1"
        )
        with expect_error("42501"):
            fetch_rows(reader, sql)
    assert fetch_rows(connection, sql) == [("secret",)]
    with expect_error("2BP01"):
        connection.execute(f"RESTORE TABLE notes FOR SYSTEM_VERSION AS OF {lsn}")
    with expect_error("42809"):
        connection.execute(f"RESTORE TABLE published FOR SYSTEM_VERSION AS OF {lsn}")


def test_drop_sees_the_view_that_it_waited_for(cluster, connection):
    connection.execute("CREATE TABLE contested (id int)")
    with concurrent.futures.ThreadPoolExecutor() as executor, cluster.connect() as creator:
        creator.execute("BEGIN; CREATE VIEW late AS TABLE contested")
        drop = start_blocked_statement(cluster, executor, connection, "DROP TABLE contested")
        creator.execute("COMMIT")
        with expect_error("2BP01"):
            drop.result()


def test_dependencies_survive_a_restart(start_cluster):
    cluster = start_cluster(replicas=0)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS id; CREATE VIEW v AS TABLE t")
    cluster.stop()
    cluster.start()
    with cluster.connect() as connection:
        assert fetch_rows(connection, "TABLE v") == [(1,)]
        with expect_error("2BP01"):
            connection.execute("DROP TABLE t")


def test_refuses_exponential_expansion(connection):
    with expect_error("54001"), connection.transaction():
        connection.execute("CREATE TABLE level_0 (id int)")
        for level in range(2):
            inputs = " UNION ALL ".join([f"TABLE level_{level}"] * 70)
            connection.execute(f"CREATE VIEW level_{level + 1} AS {inputs}")


def test_three_part_names_accept_only_the_own_database(connection):
    name = f'"{connection.info.dbname}".public.qualified'
    connection.execute(
        f"""CREATE TABLE {name} (id int); INSERT INTO {name} VALUES (1);
        CREATE VIEW {name}_view AS TABLE {name}; COMMENT ON COLUMN {name}.id IS 'Key'"""
    )
    connection.execute(f"CREATE TABLE {name}_copy AS SELECT id + %s AS id FROM {name}_view", [1])
    assert copy_out(connection, f"COPY {name}_copy TO STDOUT") == b"2\n"
    for sql in ("TABLE other.public.qualified", "DROP TABLE IF EXISTS other.public.qualified"):
        with expect_error("0A000"):
            connection.execute(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO v VALUES (1)",
        "SELECT * FROM v FOR UPDATE",
        "LOCK TABLE v",
        "CREATE VIEW w AS TABLE t WITH CHECK OPTION",
        "CREATE VIEW w WITH (security_barrier) AS TABLE t",
        "CREATE VIEW w AS TABLE t_1",
        "CREATE VIEW w AS SELECT nextval('t_id_seq')",
        "CREATE VIEW w AS SELECT 't'::regclass",
        "CREATE VIEW w AS SELECT * FROM t FOR SYSTEM_VERSION AS OF 1",
        "CREATE VIEW w (a, b) AS SELECT * FROM (SELECT 1, 2) s",
        "CREATE SCHEMA s; SET search_path = s, public; CREATE TABLE t AS TABLE t",
    ],
)
def test_refuses_unsupported_form(connection, sql):
    with connection.transaction(force_rollback=True):
        connection.execute(
            """CREATE TABLE t (id serial) PARTITION BY LIST (id); CREATE VIEW v AS TABLE t;
            CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1)"""
        )
        with expect_error("0A000"):
            connection.execute(sql)
