"""A change of users or privileges applies to the sessions and transactions that are open."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.conninfo import make_conninfo
from psycopg.pq import DiagnosticField
from support import raw_client
from support.protocol_messages import (
    SYNC,
    RawClient,
    make_bind,
    make_execute,
    make_parse,
    make_query,
)
from support.statements import copy_in, copy_out, expect_error
from support.transaction_waits import start_blocked_statement

BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
STATEMENTS = [
    "SELECT * FROM {table} WHERE id = 1",
    "SELECT sum(id + 1) FROM {table}",
    "EXECUTE prepared",
    "DECLARE rows CURSOR FOR SELECT * FROM {table}",
    "COPY {table} TO STDOUT",
    "COPY (SELECT * FROM {table}) TO STDOUT",
    "COPY {table} FROM STDIN",
    "INSERT INTO {table} VALUES (2)",
    "DELETE FROM {table}",
    "TRUNCATE {table}",
    "DROP TABLE {table}",
    "ALTER TABLE {table} ADD note text",
    "CREATE INDEX ON {table} (id)",
    "GRANT SELECT ON {table} TO PUBLIC",
    "CREATE TABLE {table}_copy (LIKE {table})",
    "CREATE USER {user}_other",
]
# The statements that give access, and those that withdraw it.
WITHDRAWALS = {
    "superuser": ("ALTER USER {user} SUPERUSER", "ALTER USER {user} NOSUPERUSER"),
    "grant": ("GRANT ALL ON {table} TO {user}", "REVOKE ALL ON {table} FROM {user}"),
    "public": ("GRANT ALL ON {table} TO PUBLIC", "REVOKE ALL ON {table} FROM PUBLIC"),
    "owner": ("ALTER TABLE {table} OWNER TO {user}", "ALTER TABLE {table} OWNER TO {admin}"),
}
RECREATION = "DROP USER {user}; CREATE USER {user} SUPERUSER PASSWORD 'secret'"
numbers = itertools.count()


class Scenario:
    """A new user and a new table on `server`. Statements are templates of their names."""

    def __init__(self, server, stack):
        self.server, self.stack = server, stack
        self.admin = stack.enter_context(server.connect())
        number = next(numbers)
        self.names = {"user": f"u{number}", "table": f"t{number}", "admin": self.admin.info.user}
        self.run_as_admin(
            """CREATE USER {user} PASSWORD 'secret';
            CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)"""
        )

    def format_sql(self, template):
        return template.format(**self.names)

    def run_as_admin(self, template):
        self.admin.execute(self.format_sql(template))

    def connect_user(self, *server_name):
        connection = self.server.connect(*server_name, user=self.names["user"], password="secret")
        return self.stack.enter_context(contextlib.closing(connection))

    def get_sqlstate(self, connection, template):
        sql = self.format_sql(template)
        try:
            if sql.endswith("STDIN"):
                copy_in(connection, sql, "2\n")
            elif sql.endswith("STDOUT"):
                copy_out(connection, sql)
            else:
                connection.execute(sql, prepare=False)
        except psycopg.Error as error:
            return error.sqlstate
        return "00000"


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def scenario(cluster, stack):
    return Scenario(cluster, stack)


@pytest.mark.parametrize("withdrawal", WITHDRAWALS)
@pytest.mark.parametrize("server", ["postgres", "cluster"])
def test_repeatable_read_loses_withdrawn_access(request, stack, server, withdrawal):
    scenario = Scenario(request.getfixturevalue(server), stack)
    grant, revocation = WITHDRAWALS[withdrawal]
    scenario.run_as_admin(grant)
    user = scenario.connect_user()
    user.execute(scenario.format_sql("PREPARE prepared AS SELECT * FROM {table}"))
    user.execute(f"EXECUTE prepared; COMMIT; {BEGIN_SNAPSHOT}; SAVEPOINT start")
    scenario.run_as_admin(revocation)
    for statement in STATEMENTS:
        assert scenario.get_sqlstate(user, statement) == "42501", statement
        user.execute("ROLLBACK TO start")
    check = "SELECT has_table_privilege('{table}', 'SELECT')"
    assert user.execute(scenario.format_sql(check)).fetchone() == (False,)


@pytest.mark.parametrize("change", ["DROP USER {user}", RECREATION])
@pytest.mark.parametrize("server_name", ["candidate-1", "replica-1"])
def test_repeatable_read_of_a_dropped_superuser_runs_nothing(
    cluster, scenario, server_name, change
):
    scenario.run_as_admin("ALTER USER {user} SUPERUSER")
    cluster.connect_after(scenario.admin).close()
    user = scenario.connect_user(server_name)
    user.execute(scenario.format_sql("PREPARE prepared AS SELECT * FROM {table}"))
    user.execute(f"{BEGIN_SNAPSHOT}; SAVEPOINT start")
    scenario.run_as_admin(change)
    cluster.connect_after(scenario.admin).close()
    expected = {"28000", "25006"} if server_name == "replica-1" else {"28000"}
    for statement in STATEMENTS:
        assert scenario.get_sqlstate(user, statement) in expected, statement
        user.execute("ROLLBACK TO start")


def test_repeatable_read_retries_to_use_a_new_grant(scenario):
    user = scenario.connect_user()
    user.execute(f"{BEGIN_SNAPSHOT}; SAVEPOINT start")
    scenario.run_as_admin("GRANT ALL ON {table} TO {user}")
    for statement in ["TABLE {table}", "DELETE FROM {table}", "COPY {table} FROM STDIN"]:
        assert scenario.get_sqlstate(user, statement) == "40001", statement
        user.execute("ROLLBACK TO start")


def test_session_without_a_statement_does_not_become_a_recreated_user(scenario):
    user = scenario.connect_user()
    scenario.run_as_admin(RECREATION)
    assert scenario.get_sqlstate(user, "TABLE {table}") == "28000"


@pytest.mark.parametrize("begin", ["BEGIN", BEGIN_SNAPSHOT])
def test_bound_write_is_authorized_when_it_executes(scenario, begin):
    scenario.run_as_admin("ALTER USER {user} SUPERUSER")
    client = scenario.stack.enter_context(contextlib.closing(RawClient(scenario.connect_user())))
    deletion = scenario.format_sql("DELETE FROM {table}")
    client.send_messages([make_query(begin), make_parse(deletion), make_bind("", "portal"), SYNC])
    assert [client.read_until_ready()[-1] for _ in range(2)] == [(b"Z", b"T")] * 2
    scenario.run_as_admin("ALTER USER {user} NOSUPERUSER")
    client.send_messages([make_execute("portal"), SYNC])
    assert client.read_reply() == (b"E", b"42501")


@pytest.mark.parametrize("statement", ["DELETE FROM {table}", "DROP TABLE {table}"])
def test_statement_is_authorized_after_its_wait_for_a_lock(cluster, scenario, statement):
    scenario.run_as_admin("ALTER USER {user} SUPERUSER")
    user = scenario.connect_user()
    with ThreadPoolExecutor() as executor, cluster.connect() as holder:
        holder.execute(scenario.format_sql("BEGIN; DELETE FROM {table}"))
        blocked = start_blocked_statement(cluster, executor, user, scenario.format_sql(statement))
        scenario.run_as_admin("ALTER USER {user} NOSUPERUSER")
        holder.execute("ROLLBACK")
        with expect_error("42501"):
            blocked.result()


@pytest.mark.parametrize("statement", ["ALTER USER {user} PASSWORD 'x'", "CREATE USER {user}_x"])
def test_waiting_statement_does_not_act_as_a_recreated_user(cluster, scenario, statement):
    scenario.run_as_admin("ALTER USER {user} SUPERUSER")
    user = scenario.connect_user()
    scenario.run_as_admin(f"BEGIN; {RECREATION}")
    with ThreadPoolExecutor() as executor:
        blocked = start_blocked_statement(cluster, executor, user, scenario.format_sql(statement))
        scenario.run_as_admin("COMMIT")
        with expect_error("28000"):
            blocked.result()


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("ALTER TABLE {table} RENAME TO {table}_new", "40001"),
        ("CREATE TABLE {table}_new (id int)", "42501"),
    ],
)
def test_statement_is_authorized_after_its_wait_for_a_new_name(
    cluster, scenario, statement, sqlstate
):
    scenario.run_as_admin("ALTER USER {user} SUPERUSER")
    user = scenario.connect_user()
    with ThreadPoolExecutor() as executor, cluster.connect() as holder:
        holder.execute(scenario.format_sql("BEGIN; CREATE TABLE {table}_new (id int)"))
        blocked = start_blocked_statement(cluster, executor, user, scenario.format_sql(statement))
        scenario.run_as_admin("ALTER USER {user} NOSUPERUSER")
        holder.execute("ROLLBACK")
        with expect_error(sqlstate):
            blocked.result()


@pytest.mark.parametrize(
    ("change", "sqlstate"), [("ALTER USER {user} NOLOGIN", "00000"), (RECREATION, "28000")]
)
def test_open_password_change_does_not_block_administration(cluster, scenario, change, sqlstate):
    user = scenario.connect_user()
    user.execute(scenario.format_sql("BEGIN; ALTER USER {user} PASSWORD 'chosen'"))
    scenario.run_as_admin(f"SET lock_timeout = '5s'; {change}")
    assert scenario.get_sqlstate(user, "COMMIT") == sqlstate
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(user=scenario.names["user"], password="chosen")


def test_own_password_change_follows_savepoints(cluster, scenario):
    sql = """BEGIN; ALTER USER {user} PASSWORD 'kept'; SAVEPOINT s;
        ALTER USER {user} PASSWORD 'undone'; ROLLBACK TO s; COMMIT"""
    scenario.connect_user().execute(scenario.format_sql(sql))
    cluster.connect(user=scenario.names["user"], password="kept").close()


@pytest.mark.parametrize("attribute", ["NOLOGIN", "PASSWORD 'other'"])
def test_login_fails_if_its_user_changes_during_the_exchange(
    cluster, scenario, monkeypatch, attribute
):
    compute_proof = raw_client.compute_proof

    def change_user_and_compute_proof(*arguments):
        scenario.run_as_admin(f"ALTER USER {{user}} {attribute}")
        return compute_proof(*arguments)

    monkeypatch.setattr(raw_client, "compute_proof", change_user_and_compute_proof)
    dsn = make_conninfo(cluster.dsns["candidate-1"], user=scenario.names["user"], password="secret")
    with pytest.raises(AssertionError, match="C28000"):
        raw_client.open_session(dsn)


def test_revocation_on_all_tables_does_not_skip_a_table_newer_than_the_snapshot(cluster, scenario):
    scenario.run_as_admin("CREATE SCHEMA {user}")
    scenario.run_as_admin(BEGIN_SNAPSHOT)
    with cluster.connect() as other:
        creation = "CREATE TABLE {user}.new (id int); GRANT SELECT ON {user}.new TO PUBLIC"
        other.execute(scenario.format_sql(creation))
    with expect_error("40001"):
        scenario.run_as_admin("REVOKE ALL ON ALL TABLES IN SCHEMA {user} FROM PUBLIC")


SECRET = "987654"
WRITES = [
    "UPDATE {table} SET part = 1",
    "UPDATE {table} SET part = 5",
    "UPDATE {table} SET part = NULL",
    f"INSERT INTO {{table}} VALUES (1, {SECRET})",
    f"INSERT INTO {{table}} VALUES (1, 7); INSERT INTO {{table}} VALUES (1, {SECRET})",
    "INSERT INTO {table} VALUES (5, 1)",
    "INSERT INTO {table} SELECT 1, g FROM generate_series(985000, 990000) g",
    "MERGE INTO {table} USING (VALUES (1)) s ON true WHEN MATCHED THEN UPDATE SET part = 1",
    # Each of these reads a column, and its error or its result would show the value.
    "UPDATE {table} SET part = (id || 'x')::int",
    "DELETE FROM {table} WHERE (id || 'x')::int = 1",
    "DELETE FROM {table} WHERE ({table}::text)::int = 1",
    "DELETE FROM {table} WHERE EXISTS (SELECT 1 WHERE (id || 'x')::int = 1)",
    "DELETE FROM {table} RETURNING old.id",
    "UPDATE {table} SET note = '' RETURNING *",
    "INSERT INTO {table} VALUES (1, 1) ON CONFLICT (part, id) DO UPDATE SET note = {table}.note",
    "MERGE INTO {table} t USING (VALUES (1)) s ON true WHEN MATCHED AND t.id > 1 THEN DELETE",
]


def describe_write_errors(scenario, privileges, partitions):
    """Returns the SQLSTATE of each write, and whether its error has a detail or a stored value."""
    scenario.run_as_admin(
        f"""DROP TABLE {{table}};
        CREATE TABLE {{table}} (part int, id int, note text, PRIMARY KEY (part, id))
          PARTITION BY LIST (part);
        {partitions}; INSERT INTO {{table}} VALUES (1, {SECRET}), (2, {SECRET});
        GRANT {privileges} ON {{table}} TO {{user}}"""
    )
    user = scenario.connect_user()
    descriptions = {}
    for write in WRITES:
        result = user.pgconn.exec_(scenario.format_sql(f"BEGIN; {write}").encode())
        user.execute("ROLLBACK")
        has_detail = result.error_field(DiagnosticField.MESSAGE_DETAIL) is not None
        sqlstate = result.error_field(DiagnosticField.SQLSTATE)
        descriptions[write] = (sqlstate, has_detail, SECRET.encode() in result.error_message)
    for row in (f"1,{SECRET}", "5,1"):
        with pytest.raises(psycopg.errors.IntegrityError) as raised:
            copy_in(user, scenario.format_sql("COPY {table} (part, id) FROM STDIN CSV"), row)
        detail = raised.value.diag.message_detail or ""
        descriptions[row] = (raised.value.sqlstate.encode(), bool(detail), SECRET in detail)
    return descriptions


PARTITIONS = "ALTER TABLE {table} ADD PARTITION p FOR VALUES IN (1, 2)"
REFERENCE_PARTITIONS = "CREATE TABLE {table}_p PARTITION OF {table} FOR VALUES IN (1, 2)"


def test_errors_show_no_values_without_the_select_privilege(scenario, postgres, stack):
    privileges = "INSERT, UPDATE, DELETE"
    errors = describe_write_errors(scenario, privileges, PARTITIONS)
    expected = describe_write_errors(Scenario(postgres, stack), privileges, REFERENCE_PARTITIONS)
    for write, (sqlstate, has_detail, has_value) in errors.items():
        assert sqlstate is not None and not has_detail and not has_value, write
        # A NULL partition key violates NOT NULL here, and finds no partition in PostgreSQL.
        assert sqlstate in {expected[write][0], b"0A000", b"23502"}, write


def test_errors_show_the_key_with_the_select_privilege(scenario):
    errors = describe_write_errors(scenario, "ALL", PARTITIONS)
    assert errors[WRITES[0]] == errors[f"1,{SECRET}"] == (b"23505", True, True)
    assert errors[WRITES[1]] == errors["5,1"] == (b"23514", True, False)


@pytest.mark.parametrize("call", ["fenceline_drain_replica('none')", "fenceline_set_refill(true)"])
def test_former_superuser_cannot_execute_a_prepared_pool_function(scenario, call):
    scenario.run_as_admin("ALTER USER {user} SUPERUSER")
    with contextlib.closing(RawClient(scenario.connect_user())) as client:
        client.send_messages([make_parse(f"SELECT {call}"), SYNC])
        client.read_until_ready()
        scenario.run_as_admin("ALTER USER {user} NOSUPERUSER")
        client.send_messages([make_bind(), make_execute(), SYNC])
        assert (b"E", b"42501") in client.read_until_ready()
