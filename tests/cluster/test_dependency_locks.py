"""DROP SCHEMA and DROP USER exclude the transactions that make a table depend on their object."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.statements import expect_error

# The user who runs the statement, the statement, the conflicting DROP, and the statement's SQLSTATE
# once that DROP is committed.
CONFLICTS = {
    "table_in_schema": ("admin", "CREATE TABLE sales.t (id int)", "DROP SCHEMA sales", "3F000"),
    "table_of_user": ("clerk", "CREATE TABLE sales.t (id int)", "DROP USER clerk", "28000"),
    "grant": ("admin", "GRANT SELECT ON items TO clerk", "DROP USER clerk", "42704"),
    "owner": ("admin", "ALTER TABLE items OWNER TO clerk", "DROP USER clerk", "42704"),
}


@pytest.fixture
def connect(cluster):
    with cluster.connect() as admin:
        admin.execute(
            """DROP TABLE IF EXISTS items; DROP SCHEMA IF EXISTS sales CASCADE;
            DROP USER IF EXISTS clerk; CREATE USER clerk PASSWORD 'secret';
            CREATE SCHEMA sales; GRANT CREATE ON SCHEMA sales TO PUBLIC;
            CREATE TABLE items (id int)"""
        )
    logins = {"admin": {}, "clerk": {"user": "clerk", "password": "secret"}}
    with contextlib.ExitStack() as stack:
        yield lambda user="admin": stack.enter_context(cluster.connect(**logins[user]))


def run_after_commit(holder, waiter, sql):
    """Requires `sql` to wait for the transaction of `holder`, and commits that during the wait."""
    with expect_error("55P03"):
        waiter.execute(f"SET LOCAL lock_timeout = 100; {sql}")
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(waiter.execute, sql)
        with pytest.raises(TimeoutError):
            result.result(timeout=0.1)
        holder.execute("COMMIT")
        result.result()


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("conflict", CONFLICTS)
def test_drop_waits_for_an_uncommitted_dependency(connect, conflict, isolation):
    user, statement, drop, _ = CONFLICTS[conflict]
    holder, waiter = connect(user), connect()
    holder.execute(f"BEGIN; {statement}")
    waiter.execute(f"SET default_transaction_isolation = '{isolation}'")
    with expect_error("2BP01"):
        run_after_commit(holder, waiter, drop)


@pytest.mark.parametrize("conflict", CONFLICTS)
def test_dependency_waits_for_an_uncommitted_drop(connect, conflict):
    user, statement, drop, sqlstate = CONFLICTS[conflict]
    holder, waiter = connect(), connect(user)
    holder.execute(f"BEGIN; {drop}")
    with expect_error(sqlstate):
        run_after_commit(holder, waiter, statement)


@pytest.mark.parametrize("conflict", CONFLICTS)
def test_old_snapshot_cannot_depend_on_a_dropped_object(connect, conflict):
    user, statement, drop, sqlstate = CONFLICTS[conflict]
    client = connect(user)
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    connect().execute(drop)
    with expect_error(sqlstate):
        client.execute(statement)


@pytest.mark.parametrize(
    "statement", ["CREATE TABLE sales.new (id int)", "ALTER TABLE sales.old RENAME TO new"]
)
def test_cascade_drops_a_table_that_appears_during_its_wait(connect, statement):
    holder, waiter = connect(), connect()
    holder.execute("CREATE TABLE sales.old (id int)")
    holder.execute(f"BEGIN; {statement}")
    run_after_commit(holder, waiter, "DROP SCHEMA sales CASCADE")
    with expect_error("42P01"):
        waiter.execute("TABLE sales.new")


def test_creators_share_a_schema_and_deadlock_when_both_drop_it(connect):
    clients = [connect(), connect()]
    for index, client in enumerate(clients):
        client.execute(f"BEGIN; CREATE TABLE sales.t{index} (id int)")
    with ThreadPoolExecutor(2) as pool:
        drops = [pool.submit(client.execute, "DROP SCHEMA sales CASCADE") for client in clients]
    assert [drop.exception().sqlstate for drop in drops if drop.exception()] == ["40P01"]
