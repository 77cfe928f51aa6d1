"""What a statement sees, and which table it writes, after a wait for another transaction."""

import contextlib
import itertools
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.held_commits import hold_commit
from support.protocol_messages import (
    FLUSH,
    SYNC,
    RawClient,
    make_bind,
    make_describe,
    make_execute,
    make_parse,
    make_query,
    make_run,
)
from support.server import fetch_metrics
from support.statements import copy_in, expect_error
from support.transaction_waits import count_transaction_waits, start_blocked_statement
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--lease-period=60s", replicas=0) as running:
        yield running


@pytest.fixture
def executor():
    with ThreadPoolExecutor() as pool:
        yield pool


@pytest.fixture
def schema():
    """Precedes the schema of the tables in the search path."""
    return f"first_{next(numbers)}"


@pytest.fixture
def connect(cluster, executor, schema):
    """Its connections close before `executor` joins the threads that may wait for their locks."""
    with contextlib.ExitStack() as stack:

        def open_connection():
            connection = cluster.connect(options=f"-c search_path={schema},public")
            return stack.enter_context(contextlib.closing(connection))

        open_connection().execute(
            f"""DROP TABLE IF EXISTS parent, child; CREATE TABLE child (id int);
            CREATE TABLE parent (id int PRIMARY KEY, memo text); INSERT INTO parent VALUES (1);
            CREATE SCHEMA {schema}"""
        )
        yield open_connection


def start_until_waiting(cluster, executor, function, *arguments):
    """Returns the future of the call once it waits for a lock or a commit, or has ended."""

    def count_waits():
        url = cluster.http_urls["candidate-1"]
        return count_transaction_waits(url, "lock") + count_transaction_waits(url, "commit")

    wait_count = count_waits()
    future = executor.submit(function, *arguments)
    wait_until(lambda: future.done() or count_waits() > wait_count)
    return future


@pytest.mark.parametrize(
    "locking_sql",
    [
        "SELECT * FROM parent FOR UPDATE",
        "SELECT * FROM parent FOR KEY SHARE",
        "EXPLAIN ANALYZE SELECT * FROM parent WHERE id = 1 FOR UPDATE",
        "LOCK parent IN EXCLUSIVE MODE",
        "INSERT INTO child VALUES (0); SAVEPOINT s; TRUNCATE parent; ROLLBACK TO s",
        "UPDATE parent SET memo = 'changed'",
    ],
)
def test_next_lock_holder_sees_the_commit_of_the_previous_one(
    cluster, connect, executor, locking_sql
):
    first, second = connect(), connect()

    def count_children():
        second.execute("BEGIN; SELECT * FROM parent FOR UPDATE")
        return second.execute("SELECT count(*) FROM child WHERE id = 1").fetchone()

    first.execute(f"BEGIN; {locking_sql}; INSERT INTO child VALUES (1)")
    with hold_commit(cluster.store, first.execute, "COMMIT"):
        count = start_until_waiting(cluster, executor, count_children)
    assert count.result() == (1,)


@pytest.mark.parametrize(
    "change", ["SELECT 1", "UPDATE parent SET memo = 'changed'", "INSERT INTO parent VALUES (2)"]
)
@pytest.mark.parametrize(
    "removal",
    ["DELETE FROM parent WHERE id = 1", "ALTER TABLE parent ALTER id TYPE int USING id + 10"],
)
def test_removal_of_a_key_sees_an_undecided_reference(cluster, connect, executor, change, removal):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent")
    first.execute(f"BEGIN; {change}; INSERT INTO child VALUES (1)")
    with hold_commit(cluster.store, first.execute, "COMMIT"):
        result = start_until_waiting(cluster, executor, second.execute, removal)
    with expect_error("23503"):
        result.result()


def test_new_reference_sees_an_undecided_removal(cluster, connect, executor):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent")
    insertion = "INSERT INTO child VALUES (1)"
    with hold_commit(cluster.store, first.execute, "DELETE FROM parent"):
        result = start_until_waiting(cluster, executor, second.execute, insertion)
    with expect_error("23503"):
        result.result()


def test_lock_that_outlasts_a_rollback_orders_reads_of_other_tables(cluster, connect, executor):
    first, second = connect(), connect()
    second.execute("BEGIN; CREATE TABLE unrelated (id int); SAVEPOINT s")
    first.execute("BEGIN; DELETE FROM parent; INSERT INTO child VALUES (1)")
    with hold_commit(cluster.store, first.execute, "COMMIT"):
        second.execute("INSERT INTO parent VALUES (1); ROLLBACK TO s")
        read = start_until_waiting(cluster, executor, second.execute, "TABLE child")
    assert read.result().fetchall() == [(1,)]


def run_write(connection, sql):
    return copy_in(connection, sql, "2\n") if sql.startswith("COPY") else connection.execute(sql)


@pytest.mark.parametrize(
    ("sql", "expected_ids"),
    [
        ("INSERT INTO parent VALUES (2)", [1, 2]),
        ("UPDATE parent SET id = 2", [2]),
        ("DELETE FROM parent", []),
        ("TRUNCATE parent", []),
        ("COPY parent (id) FROM STDIN", [1, 2]),
    ],
)
def test_write_follows_a_name_that_is_shadowed_during_its_lock_wait(
    cluster, connect, executor, schema, sql, expected_ids
):
    holder = connect()
    holder.execute("BEGIN; LOCK parent")
    write = start_until_waiting(cluster, executor, run_write, connect(), sql)
    holder.execute(f"CREATE TABLE {schema}.parent (id int); INSERT INTO parent VALUES (1); COMMIT")
    write.result()
    assert [row[0] for row in holder.execute("SELECT id FROM parent ORDER BY 1")] == expected_ids
    assert holder.execute("SELECT id FROM public.parent").fetchall() == [(1,)]


def test_write_follows_a_name_that_is_shadowed_during_its_wait_for_a_commit(
    cluster, connect, executor, schema
):
    first, second, creator = connect(), connect(), connect()
    with hold_commit(cluster.store, first.execute, "UPDATE parent SET id = 2", count=1):
        second.execute("BEGIN; INSERT INTO parent VALUES (1)")
        sql = "INSERT INTO parent VALUES (3) RETURNING id; COMMIT"
        write = start_until_waiting(cluster, executor, second.execute, sql)
        creator.execute(f"CREATE TABLE {schema}.parent (id int)")
    assert write.result().fetchall() == [(3,)]
    query = "SELECT id FROM parent UNION ALL SELECT id FROM public.parent ORDER BY 1"
    assert creator.execute(query).fetchall() == [(1,), (2,), (3,)]


@pytest.mark.parametrize(
    "sql",
    [
        "COPY parent (memo) FROM STDIN",
        "INSERT INTO parent (id) VALUES (3); SELECT memo FROM parent",
    ],
)
def test_next_writer_does_not_see_a_definition_whose_commit_fails(cluster, connect, executor, sql):
    first, second = connect(), connect()
    second.execute("BEGIN")
    first.execute("ALTER TABLE parent ALTER id SET DEFAULT 2")

    def run_failing_change():
        fault = cluster.store.add_fault("error", status=400, method="PUT", key="*.table")
        try:
            first.execute("ALTER TABLE parent DROP memo")
        finally:
            cluster.store.remove_fault(fault)

    with hold_commit(cluster.store, run_failing_change) as change:
        write = start_until_waiting(cluster, executor, run_write, second, sql)
    assert change.exception().sqlstate == "40001"
    write.result()


def test_lock_timeout_limits_the_wait_for_the_previous_commit(cluster, connect):
    first, second = connect(), connect()
    second.execute("SET lock_timeout = '50ms'")
    with hold_commit(cluster.store, first.execute, "DELETE FROM parent"), expect_error("55P03"):
        second.execute("SELECT * FROM parent FOR UPDATE")


def test_lock_timeout_limits_a_commit_behind_the_previous_one(cluster, connect):
    first, second = connect(), connect()
    second.execute("SET lock_timeout = '50ms'")
    with ThreadPoolExecutor() as executor:
        with hold_commit(cluster.store, first.execute, "DELETE FROM parent"), expect_error("55P03"):
            executor.submit(second.execute, "INSERT INTO parent VALUES (7)").result(15)
    assert first.execute("TABLE parent").fetchall() == []


def test_writers_with_a_lock_timeout_propose_behind_the_previous_commit(cluster, connect):
    first, second = connect(), connect()
    second.execute("SET lock_timeout = '10min'")
    with ThreadPoolExecutor() as executor:
        with hold_commit(cluster.store, first.execute, "INSERT INTO parent VALUES (6)"):
            insert = executor.submit(second.execute, "INSERT INTO parent VALUES (7)")
            query = "SELECT count(*) FROM fenceline.pending_changes"
            observer = connect()
            wait_until(lambda: observer.execute(query).fetchone() == (2,), timeout_s=15)
        assert insert.result().rowcount == 1


@pytest.mark.parametrize("parameter", [b"8", b"invalid", None])
def test_commit_follows_the_previous_writer_of_a_rolled_back_table(
    cluster, connect, executor, parameter
):
    first, second = connect(), connect()
    second.execute("BEGIN; INSERT INTO child VALUES (1); SAVEPOINT s")

    def commit_and_read_id():
        second.execute("ROLLBACK TO s; COMMIT")
        return second.execute("SELECT id FROM parent").fetchone()

    with hold_commit(cluster.store, first.execute, "UPDATE parent SET id = 6", count=1):
        second.pgconn.prepare(b"add_parent", b"INSERT INTO parent VALUES ($1)")
        if parameter is None:
            with expect_error("42704"):
                second.execute("INSERT INTO parent VALUES (1); SHOW missing")
        else:
            for value in (b"1", parameter):
                result = second.pgconn.exec_prepared(b"add_parent", [value])
                sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
                assert sqlstate == (None if value.isdigit() else b"22P02")
        row = start_until_waiting(cluster, executor, commit_and_read_id)
    assert row.result() == (6,)


CHILD_ROW_COUNT = """SELECT row_count FROM fenceline.tables
    WHERE schema_name = 'public' AND table_name = 'child'"""


@pytest.mark.parametrize(
    ("script", "query"),
    [
        (
            f"""BEGIN; INSERT INTO parent VALUES (1);
            UPDATE parent SET id = 10 + ({CHILD_ROW_COUNT})""",
            "SELECT id - 10 FROM parent",
        ),
        (
            """BEGIN; CREATE TABLE unrelated (id int); SAVEPOINT s;
            INSERT INTO parent VALUES (1); ROLLBACK TO s""",
            CHILD_ROW_COUNT,
        ),
    ],
    ids=["write", "read_after_rollback"],
)
def test_system_view_shows_the_commit_of_the_previous_lock_holder(
    cluster, connect, executor, script, query
):
    first, second = connect(), connect()

    def count_children():
        second.execute(script)
        return second.execute(query).fetchone()

    first.execute("BEGIN; DELETE FROM parent; INSERT INTO child VALUES (1)")
    with hold_commit(cluster.store, first.execute, "COMMIT"):
        row_count = start_until_waiting(cluster, executor, count_children)
    assert row_count.result() == (1,)


@pytest.mark.parametrize("sql", ["DELETE FROM parent", "DROP TABLE parent"])
@pytest.mark.parametrize(
    ("revocation", "sqlstate"), [("DROP USER {}", "28000"), ("ALTER USER {} NOSUPERUSER", "42501")]
)
def test_next_writer_sees_a_change_of_its_user(
    cluster, connect, executor, sql, revocation, sqlstate
):
    holder, user = connect(), f"revoked_{next(numbers)}"
    holder.execute(f"CREATE USER {user} SUPERUSER PASSWORD 'p'")
    with cluster.connect(user=user, password="p") as writer:
        holder.execute("BEGIN; INSERT INTO parent VALUES (2); SELECT * FROM parent FOR SHARE")
        write = start_blocked_statement(cluster, executor, writer, sql)
        with hold_commit(cluster.store, holder.execute, f"{revocation.format(user)}; COMMIT"):
            pass
        with expect_error(sqlstate):
            write.result()
    assert holder.execute("SELECT count(*) FROM parent").fetchone() == (2,)


def test_read_uses_the_current_lock_timeout(cluster, connect):
    first, second = connect(), connect()
    with hold_commit(cluster.store, first.execute, "DELETE FROM parent"):
        second.execute("BEGIN; INSERT INTO parent VALUES (1); SET LOCAL lock_timeout = '50ms'")
        with expect_error("55P03"):
            second.execute("TABLE parent")


def test_revocation_on_all_tables_covers_tables_that_appear_during_its_wait(
    cluster, connect, executor, schema
):
    job = connect()
    creation = "CREATE TABLE {0} (id int); GRANT SELECT ON {0} TO {1}"
    job.execute(f"CREATE USER {schema} PASSWORD 'p'; {creation.format('invoices', schema)}")
    job.execute("BEGIN; ALTER TABLE invoices RENAME TO archive")
    for table in ("invoices", "added"):
        job.execute(creation.format(table, schema))
    sql = f"REVOKE ALL ON ALL TABLES IN SCHEMA {schema} FROM {schema}"
    revocation = start_blocked_statement(cluster, executor, connect(), sql)
    job.execute("COMMIT")
    revocation.result()
    with cluster.connect(user=schema, password="p") as reader:
        for table in ("archive", "invoices", "added"):
            with expect_error("42501"):
                reader.execute(f"TABLE {table}")


def test_transaction_of_a_closed_connection_does_not_commit_after_a_later_one(cluster, connect):
    holder, recovery = connect(), connect()
    url = cluster.http_urls["candidate-1"]
    holder.execute("BEGIN; SELECT * FROM parent FOR UPDATE")
    wait_count = count_transaction_waits(url, "lock")
    with contextlib.closing(RawClient(connect())) as client:
        sql = "BEGIN; DELETE FROM parent; INSERT INTO child VALUES (1); COMMIT"
        client.send_messages([make_query(sql)])
        wait_until(lambda: count_transaction_waits(url, "lock") > wait_count)
        client.socket.shutdown(socket.SHUT_RDWR)
    recovery.execute("INSERT INTO child VALUES (0)")
    holder.execute("COMMIT")
    # This lock request follows that of the closed connection.
    assert recovery.execute("SELECT id FROM parent FOR UPDATE").fetchall() == [(1,)]
    assert recovery.execute("TABLE child").fetchall() == [(0,)]


def test_proposed_commit_of_a_lost_client_does_not_fail_its_successor(cluster, connect, executor):
    recovery, lost = connect(), connect()

    def count_lost_clients():
        return fetch_metrics(cluster.http_urls["candidate-1"]).get(
            "fenceline_lost_clients_total", 0
        )

    lost_count = count_lost_clients()
    with contextlib.closing(RawClient(lost)) as client:
        messages = [make_query("INSERT INTO child VALUES (1)")]
        fault = cluster.store.add_fault("hold_before", method="PUT", key="*.table")
        try:
            client.send_messages(messages)
            wait_until(lambda: recovery.execute("TABLE fenceline.pending_changes").fetchall())
            client.socket.shutdown(socket.SHUT_RDWR)
            successor = executor.submit(recovery.execute, "INSERT INTO child VALUES (2)")
            wait_until(lambda: count_lost_clients() > lost_count)
            # Longer than the delay after which a cancel request would withdraw the commit.
            time.sleep(1.2)
        finally:
            cluster.store.remove_fault(fault)
    successor.result()
    assert recovery.execute("SELECT count(*) FROM child").fetchone() == (2,)


def test_commit_lsn_covers_what_a_write_without_effect_has_read(connect):
    positions = []
    for connection in (connect(), connect()):
        connection.execute("INSERT INTO parent VALUES (2) ON CONFLICT DO NOTHING")
        positions += connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    assert 0 < positions[0] <= positions[1]


def test_commit_lsn_covers_the_row_of_a_duplicate_key(connect):
    first, second = connect(), connect()
    first.execute("INSERT INTO parent VALUES (2)")
    with expect_error("23505"), second.transaction():
        second.execute("INSERT INTO parent VALUES (2)")
    query = "SELECT fenceline_commit_lsn()"
    assert second.execute(query).fetchone() >= first.execute(query).fetchone()


def test_write_does_not_keep_a_parameter_type_of_a_replaced_column(cluster, connect, executor):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    first.execute("BEGIN; ALTER TABLE child DROP paid; ALTER TABLE child ADD paid timestamp")
    arguments = ("INSERT INTO child VALUES (1, %s)", ["2026-01-31 14:30:00"])
    insert = start_until_waiting(cluster, executor, second.execute, *arguments)
    first.execute("COMMIT")
    with expect_error("40001"):
        insert.result()
    second.execute(*arguments)
    assert first.execute("SELECT paid::text FROM child").fetchall() == [("2026-01-31 14:30:00",)]


@pytest.mark.parametrize("returning", ["", "RETURNING *"])
def test_newly_named_statement_does_not_keep_the_types_of_a_cached_plan(
    cluster, connect, executor, returning
):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    arguments = (f"INSERT INTO child VALUES (1, %s) {returning}", ["2026-01-31 14:30:00"])
    second.execute(*arguments)
    second.prepare_threshold = 0
    first.execute("BEGIN; ALTER TABLE child DROP paid; ALTER TABLE child ADD paid timestamp")
    insert = start_until_waiting(cluster, executor, second.execute, *arguments)
    first.execute("COMMIT")
    with expect_error("40001"):
        insert.result()
    # psycopg binds the same named statement again.
    for _ in range(2):
        second.execute(*arguments)
    assert first.execute("SELECT max(paid)::text FROM child").fetchone() == ("2026-01-31 14:30:00",)


def test_outdated_statement_refuses_a_binary_parameter(connect):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD amount bigint")
    second.execute("BEGIN")
    second.pgconn.prepare(b"add_child", b"INSERT INTO child VALUES (1, $1)")
    first.execute("ALTER TABLE child DROP amount, ADD amount numeric(18,2)")
    amount = (1999).to_bytes(8)
    # The execution with NULL does not tell the client the new type.
    for value, expected_sqlstate in [(amount, b"0A000"), (None, None), (amount, b"0A000")]:
        result = second.pgconn.exec_prepared(b"add_child", [value], [1])
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == expected_sqlstate
        second.pgconn.exec_(b"ROLLBACK")


def describe_statement(client, sql, name=""):
    client.send_messages([make_parse(sql, name), make_describe(b"S", name), FLUSH])
    while (kind := client.read_reply()[0]) not in b"Tn":
        assert kind != b"E"


def collect_sqlstates(client, messages):
    client.send_messages([*messages, SYNC])
    return [body for kind, body in client.read_until_ready() if kind == b"E"]


@pytest.mark.parametrize("other_messages", [[], make_run("SELECT 1")])
@pytest.mark.parametrize(
    ("sql", "parameters"), [("INSERT INTO child VALUES ($1)", [bytes(8)]), ("TABLE child", [])]
)
def test_second_parse_does_not_change_the_described_types(connect, sql, parameters, other_messages):
    """asyncpg sends these messages if statement_cache_size is 0."""
    execution = [make_parse(sql), make_bind(parameters=parameters, is_binary=True), make_execute()]
    connect().execute("DROP TABLE child; CREATE TABLE child (id bigint)")
    with contextlib.closing(RawClient(connect())) as client:
        describe_statement(client, sql)
        connect().execute("ALTER TABLE child ADD amount float8; ALTER TABLE child DROP id")
        assert collect_sqlstates(client, other_messages + execution) == [b"40001"]
        describe_statement(client, sql)
        assert collect_sqlstates(client, execution) == []


@pytest.mark.parametrize("statement", ["ALTER TABLE child ADD n int", "SET search_path = public"])
def test_second_parse_needs_a_new_description_after_an_own_change(connect, schema, statement):
    connect().execute(f"CREATE TABLE {schema}.child (id bigint)")
    with contextlib.closing(RawClient(connect())) as client:
        describe_statement(client, "TABLE child")
        assert collect_sqlstates(client, make_run(statement) + make_run("TABLE child")) == [
            b"40001"
        ]
        execution = [make_parse("TABLE child"), make_bind(), make_describe(b"P"), make_execute()]
        assert collect_sqlstates(client, make_run(statement) + execution) == []


@pytest.mark.parametrize(
    ("first_statement", "name", "portal", "expected_sqlstate"),
    [
        ("BEGIN", "", "", b"40001"),
        ("SELECT 1", "", "cursor", b"40001"),
        ("SELECT 1", "", "", b"0A000"),
        ("BEGIN", "named", "", b"40001"),
        ("SELECT 1", "named", "", b"0A000"),
    ],
)
def test_sqlstate_of_result_columns_that_change_between_parse_and_bind(
    connect, first_statement, name, portal, expected_sqlstate
):
    with contextlib.closing(RawClient(connect())) as client:
        collect_sqlstates(client, make_run(first_statement))
        describe_statement(client, "TABLE child", name)
        connect().execute("ALTER TABLE child ADD amount bigint")
        execution = [make_bind(name, portal), make_execute(portal)]
        assert collect_sqlstates(client, execution) == [expected_sqlstate]


def test_newly_named_statement_runs_or_is_retryable_after_a_new_column(connect):
    with contextlib.closing(RawClient(connect())) as client:
        collect_sqlstates(client, make_run("BEGIN"))
        describe_statement(client, "TABLE child", "named")
        connect().execute("ALTER TABLE child ADD amount bigint")
        sqlstates = collect_sqlstates(client, [make_bind("named"), make_execute()])
        # As in PostgreSQL, this makes the driver discard the statement.
        execution = [*make_run("ROLLBACK AND CHAIN"), make_bind("named"), make_execute()]
        assert collect_sqlstates(client, execution) == [b"0A000"]
    assert sqlstates in ([], [b"40001"])


def check_execution_keeps_time(connection, statement_name):
    connection.execute(f"EXECUTE {statement_name}('2026-01-31 14:30:00')")
    rows = connection.execute("SELECT paid::text FROM child").fetchall()
    assert rows == [("2026-01-31 14:30:00",)]


def test_binary_copy_ignores_a_table_of_an_earlier_search_path(connect, schema):
    client = connect()
    client.execute(f"CREATE TABLE {schema}.child (id bigint)")
    client.execute("BEGIN; TABLE child; SET search_path = public")
    with client.cursor().copy("COPY child FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["integer"])
        copy.write_row([7])
    assert client.execute("TABLE child").fetchall() == [(7,)]


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO parent VALUES (2)",
        "CREATE TABLE audit (id int)",
        "SET LOCAL search_path = public",
        "SAVEPOINT s; CREATE TABLE audit (id int); ROLLBACK TO s",
        "SAVEPOINT s; ALTER TABLE child ADD n int; SAVEPOINT t; ROLLBACK TO t; ROLLBACK TO s",
    ],
)
def test_parameter_types_are_checked_until_the_end_of_the_transaction(connect, write):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    second.execute(f"BEGIN; PREPARE add_child AS INSERT INTO child VALUES (1, $1); {write}")
    first.execute("ALTER TABLE child DROP paid, ADD paid timestamp")
    check_execution_keeps_time(second, "add_child")


def test_parameter_types_are_checked_beside_a_table_of_the_same_transaction(connect):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    second.execute("BEGIN; CREATE TABLE staging (id int); INSERT INTO staging VALUES (1)")
    second.execute("PREPARE add_child AS INSERT INTO child SELECT id, $1 FROM staging")
    first.execute("ALTER TABLE child DROP paid, ADD paid timestamp")
    check_execution_keeps_time(second, "add_child")


@pytest.mark.parametrize(
    "statement",
    ["INSERT INTO parent VALUES (2)", "SAVEPOINT s; CREATE TABLE audit (id int); ROLLBACK TO s"],
)
def test_binary_copy_checks_its_types_after_a_query_of_another_table(connect, statement):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD amount bigint")
    second.execute(f"BEGIN; SELECT amount FROM child LIMIT 0; {statement}")
    first.execute("ALTER TABLE child DROP amount, ADD amount numeric(18,2)")
    with (
        contextlib.suppress(psycopg.errors.SerializationFailure),
        second.cursor().copy("COPY child (amount) FROM STDIN (FORMAT binary)") as copy,
    ):
        copy.set_types(["bigint"])
        copy.write_row([1999])
    second.execute("COMMIT")
    assert first.execute("SELECT amount FROM child WHERE amount <> 1999").fetchall() == []


@pytest.mark.parametrize("statement", ["TRUNCATE child", "CREATE INDEX ON child (id)"])
def test_ddl_that_keeps_the_columns_does_not_end_the_check_of_types(connect, statement):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    second.execute("BEGIN; PREPARE add_child AS INSERT INTO child VALUES (1, $1)")
    first.execute("ALTER TABLE child DROP paid, ADD paid timestamp")
    second.execute(statement)
    check_execution_keeps_time(second, "add_child")


REPLACE_AMOUNT = "ALTER TABLE child DROP amount, ADD amount numeric(18,2)"


def copy_binary_row(connection, target, types):
    """Copies one row that has the value 1999 in each field."""
    with connection.cursor().copy(f"COPY {target} FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(types)
        copy.write_row([1999] * len(types))


@pytest.mark.parametrize(
    ("script", "target"),
    [
        ("SAVEPOINT s; CREATE TABLE audit (id int); TABLE child; ROLLBACK TO s; SELECT 1", "child"),
        ("SELECT count(*) FROM child", "child"),
        ("DELETE FROM public.child; SELECT 1", "child (id, amount)"),
        ("SET LOCAL search_path = public; SELECT 1", "child"),
        ("ALTER TABLE child ADD memo text", "child (id, amount)"),
        ("ALTER TABLE child ADD other int; TABLE child", "child (other, amount)"),
        ("ALTER TABLE child ALTER id SET DEFAULT 1", "child"),
        ("ALTER TABLE child RENAME amount TO total", "child (id, total)"),
        ("ALTER TABLE child RENAME TO renamed", "renamed"),
    ],
)
def test_own_statements_do_not_hide_a_replaced_column_from_a_binary_copy(connect, script, target):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD amount bigint")
    second.execute("BEGIN; TABLE child")
    first.execute(REPLACE_AMOUNT)
    second.execute(script)
    with expect_error("40001"):
        copy_binary_row(second, target, ["integer", "bigint"])


@pytest.mark.parametrize(
    "script",
    [
        REPLACE_AMOUNT,
        f"ALTER TABLE child DROP amount, ADD amount text; TABLE child; {REPLACE_AMOUNT}",
        "DROP TABLE child; CREATE TABLE child (id int, amount numeric(18,2))",
        "TABLE staging; DROP TABLE child; ALTER TABLE staging RENAME TO child",
        f"""{REPLACE_AMOUNT}; SAVEPOINT s; ALTER TABLE child DROP amount, ADD amount text;
        TABLE child; ROLLBACK TO s""",
    ],
)
@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_binary_copy_follows_a_migration_of_its_own_transaction(connect, isolation_level, script):
    client = connect()
    client.execute("ALTER TABLE child ADD amount bigint")
    client.execute("CREATE TABLE staging (id int, amount numeric(18,2))")
    client.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; TABLE child; {script}")
    for target in ("child", "child (id, amount)"):
        copy_binary_row(client, target, ["integer", "numeric"])
    assert client.execute("TABLE child").fetchall() == [(1999, 1999)] * 2


def test_binary_copy_can_be_retried_from_a_savepoint_before_its_description(connect):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD amount bigint")
    second.execute("BEGIN; SAVEPOINT s; TABLE child")
    first.execute(REPLACE_AMOUNT)
    for _ in range(2):
        with expect_error("40001"):
            copy_binary_row(second, "child", ["integer", "bigint"])
        second.execute("ROLLBACK TO s")
    types = [column.type_code for column in second.execute("TABLE child").description]
    copy_binary_row(second, "child", types)
    assert second.execute("TABLE child").fetchall() == [(1999, 1999)]


ADD_PAYMENT = "INSERT INTO child (id, paid) VALUES (1, $1)"


@pytest.mark.parametrize("action", ["ADD memo text", "ALTER id SET DEFAULT 1"])
def test_own_change_of_another_column_does_not_end_the_check_of_types(connect, action):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    second.execute(f"BEGIN; PREPARE add_child AS {ADD_PAYMENT}")
    first.execute("ALTER TABLE child DROP paid, ADD paid timestamp")
    second.execute(f"ALTER TABLE child {action}")
    check_execution_keeps_time(second, "add_child")


def test_rolled_back_parse_of_the_same_text_does_not_end_the_check_of_types(connect):
    first, second = connect(), connect()
    first.execute("ALTER TABLE child ADD paid date")
    second.execute(
        f"""BEGIN; PREPARE earlier AS {ADD_PAYMENT}; SAVEPOINT s; CREATE TABLE audit (id int);
        PREPARE later AS {ADD_PAYMENT}; ROLLBACK TO s"""
    )
    first.execute("ALTER TABLE child DROP paid, ADD paid timestamp")
    check_execution_keeps_time(second, "earlier")


def test_statement_keeps_its_parameter_types_between_own_migrations(connect):
    connect().execute(
        """BEGIN; ALTER TABLE child ADD amount int;
        PREPARE add_child AS INSERT INTO child VALUES (1, $1);
        ALTER TABLE child DROP amount, ADD amount bigint; EXECUTE add_child(1);
        ALTER TABLE child DROP amount, ADD amount numeric(18,2); EXECUTE add_child(1)"""
    )


def test_binary_copy_uses_the_latest_description(connect):
    first, second = connect(), connect()
    second.execute("BEGIN; TABLE child")
    first.execute("ALTER TABLE child ADD amount bigint")
    second.execute("TABLE public.child; TABLE parent")
    with second.cursor().copy("COPY child FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["integer", "bigint"])
        copy.write_row([7, 1999])
    assert second.execute("TABLE child").fetchall() == [(7, 1999)]


def test_statement_keeps_its_parameter_types_after_ddl_of_its_own_transaction(connect):
    connect().execute(
        """BEGIN; PREPARE earlier AS INSERT INTO child VALUES ($1); SAVEPOINT s;
        ALTER TABLE child ADD other int; ALTER TABLE child DROP id, ADD id bigint;
        ALTER TABLE child DROP other; EXECUTE earlier(1);
        PREPARE later AS INSERT INTO child (id) VALUES ($1); ROLLBACK TO s; EXECUTE later(1)"""
    )


@pytest.mark.parametrize("has_timeout", [False, True])
@pytest.mark.parametrize("first_statement", ["BEGIN", "SELECT 1"])
def test_named_statement_never_runs_with_a_parameter_type_of_a_replaced_column(
    cluster, connect, executor, first_statement, has_timeout
):
    first, second = connect(), connect()

    def execute_insert():
        with pytest.raises(psycopg.Error) as raised:
            second.execute("EXECUTE add_child('2026-01-31 14:30:00')")
        second.execute("ROLLBACK")
        return raised.value.sqlstate

    first.execute("ALTER TABLE child ADD paid date")
    first.execute("BEGIN; ALTER TABLE child DROP paid; ALTER TABLE child ADD paid timestamp")
    second.execute(f"SET lock_timeout = {50 if has_timeout else 0}")
    second.execute(first_statement)
    second.execute("PREPARE add_child AS INSERT INTO child VALUES (1, $1)")
    insert = start_until_waiting(cluster, executor, execute_insert)
    if has_timeout:
        assert insert.result() == "55P03"
    first.execute("COMMIT")
    assert insert.result() == ("55P03" if has_timeout else "40001")
    check_execution_keeps_time(second, "add_child")


@pytest.mark.parametrize("waits_for_lock", [False, True])
def test_binary_copy_refuses_the_type_of_a_replaced_column(
    cluster, connect, executor, waits_for_lock
):
    first, second = connect(), connect()

    def copy_amount(column_type="bigint"):
        with second.cursor().copy("COPY child (amount) FROM STDIN (FORMAT binary)") as copy:
            copy.set_types([column_type])
            copy.write_row([1999])

    first.execute("ALTER TABLE child ADD amount bigint")
    first.execute("BEGIN; ALTER TABLE child DROP amount, ADD amount numeric(18,2)")
    if waits_for_lock:
        finish_copy = start_until_waiting(cluster, executor, copy_amount).result
    else:
        second.execute("BEGIN; SELECT amount FROM child LIMIT 1")
        finish_copy = copy_amount
    first.execute("COMMIT")
    with expect_error("40001"):
        finish_copy()
    second.execute("ROLLBACK; BEGIN")
    copy_amount(second.execute("SELECT amount FROM child LIMIT 1").description[0].type_code)
    assert second.execute("SELECT amount::text FROM child").fetchall() == [("1999.00",)]


def test_only_reads_of_a_rolled_back_table_wait_for_its_previous_writer(cluster, connect):
    first, second = connect(), connect()
    second.execute("CREATE TABLE locked (id int); SET lock_timeout = '50ms'")
    with hold_commit(cluster.store, first.execute, "DELETE FROM parent", count=1):
        second.execute("BEGIN; SELECT * FROM locked FOR UPDATE; INSERT INTO child VALUES (1)")
        second.execute("SAVEPOINT s")
        for statement in [
            "EXPLAIN ANALYZE SELECT * FROM parent FOR UPDATE",
            "TABLE parent",
            "INSERT INTO child SELECT id FROM parent",
        ]:
            with expect_error("55P03"):
                second.execute(statement)
            second.execute("ROLLBACK TO s")
        second.execute("SELECT 1; UPDATE child SET id = 2; COMMIT")
        assert second.execute("TABLE child").fetchall() == [(2,)]
