"""statement_timeout and cancel requests end every wait that precedes a COMMIT record."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.statements import copy_in, copy_out, expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

# The store's own timeout of 4 s gives 40001 instead of 57014.
MAX_DURATION_S = 3
TABLE_KEYS = "*/objects/*"
LOOKUP = "SELECT note FROM {table} WHERE id = 7"
STATEMENTS = {
    "lookup": LOOKUP,
    "index_lookup": "SELECT id FROM {table} WHERE note = '7'",
    "scan": "SELECT sum(length(note)) FROM {table}",
    "copy_out": "COPY {table} TO STDOUT",
    "copy_in": "COPY {table} FROM STDIN",
    "insert": "INSERT INTO {table} VALUES (15, 'x')",
    "update": "UPDATE {table} SET note = 'x' WHERE id = 7",
    "create_index": "CREATE INDEX ON {table} (id, note)",
}
TABLES = [*STATEMENTS, "definition", "shared"]


@pytest.fixture(scope="module")
def cold_cluster(tmp_path_factory):
    """Its primary has read no block, and no test lets it complete a read of another's table."""
    options = ("--disk-cache=0", "--lease-period=20s")
    with Cluster(tmp_path_factory.mktemp("cluster"), *options, replicas=0) as cluster:
        with cluster.connect() as client:
            for table in TABLES:
                client.execute(
                    f"""CREATE TABLE t_{table} (id int PRIMARY KEY, note text);
                    CREATE INDEX ON t_{table} (note);
                    INSERT INTO t_{table} SELECT g * 7, g::text FROM generate_series(1, 5000) g"""
                )
        cluster.stop()
        cluster.start()
        yield cluster


@contextlib.contextmanager
def hold_requests(cluster, method, key, **selection):
    """Yields a function that returns the number of held requests."""
    fault = cluster.store.add_fault("hold_before", method=method, key=key, **selection)
    try:
        yield lambda: cluster.store.get_fault(fault)["held"]
    finally:
        cluster.store.remove_fault(fault)


def run_statement(client, sql):
    if sql.endswith("STDIN"):
        return copy_in(client, sql, "15\tx\n")
    return copy_out(client, sql) if sql.endswith("STDOUT") else client.execute(sql).fetchall()


def assert_interrupted(client, sql, is_waiting):
    """Interrupts `sql` with a cancel request, and a second execution with statement_timeout."""
    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_statement, client, sql)
        wait_until(lambda: is_waiting() or future.done())
        # The server discards a request that arrives before the statement.
        wait_until(lambda: client.cancel() or future.done(), MAX_DURATION_S)
        with expect_error("57014"):
            future.result()
    client.execute("SET statement_timeout = '200ms'")
    start_time = time.monotonic()
    with expect_error("57014"):
        run_statement(client, sql)
    assert time.monotonic() - start_time < MAX_DURATION_S
    client.execute("RESET statement_timeout")


@pytest.mark.parametrize("name", STATEMENTS)
def test_interrupts_a_wait_for_a_stalled_read(cold_cluster, name):
    table = f"t_{name}"
    with cold_cluster.connect() as client:
        client.execute(f"PREPARE load_definition AS TABLE {table}")
        with hold_requests(cold_cluster, "GET", TABLE_KEYS) as count_held:
            assert_interrupted(client, STATEMENTS[name].format(table=table), count_held)
        query = f"SELECT count(*), count(*) FILTER (WHERE note = 'x') FROM {table}"
        assert client.execute(query).fetchone() == (5000, 0)


def test_interrupts_a_wait_for_a_definition(start_cluster):
    cluster = start_cluster("--disk-cache=0")
    with cluster.connect() as client:
        client.execute("CREATE TABLE items (id int)")
    cluster.send_signal("candidate-1")
    cluster.suspend_planner()
    wait_until(lambda: cluster.get_status()["nodes"][0]["role"] == "down")
    cluster.start_node("candidate-1")
    cluster.wait_for_primary()
    with cluster.connect() as client, hold_requests(cluster, "GET", "*.table") as count_held:
        for sql in ["TABLE items", "DROP TABLE items", "SELECT relname FROM pg_class"]:
            assert_interrupted(client, sql, count_held)


def test_interrupted_statement_leaves_a_shared_read_to_the_other(cold_cluster):
    sql = LOOKUP.format(table="t_shared")
    with cold_cluster.connect() as first, cold_cluster.connect() as second:
        first.execute("PREPARE load_definition AS TABLE t_shared")
        with ThreadPoolExecutor() as executor:
            with hold_requests(cold_cluster, "GET", TABLE_KEYS) as count_held:
                canceled = executor.submit(run_statement, first, sql)
                wait_until(count_held)
                continued = executor.submit(run_statement, second, sql)
                first.cancel()
                with expect_error("57014"):
                    canceled.result()
                assert not continued.done()
            assert continued.result() == [("1",)]


@pytest.mark.parametrize("setting", ["min_lsn = 1000000", "read_consistency = latest"])
def test_interrupts_a_wait_for_a_position(cold_cluster, setting):
    with cold_cluster.connect() as client:
        client.execute(f"SET fenceline.replay_timeout = '10s'; SET fenceline.{setting}")
        with hold_requests(cold_cluster, "GET", "*/log/*"):
            assert_interrupted(client, "SELECT 1", lambda: True)


def test_interrupts_a_wait_for_uploads(cold_cluster):
    """The statement has more blocks than a transaction may upload at once."""
    partitions = ", ".join(f"ADD PARTITION p{n} FOR VALUES IN ({n})" for n in range(300))
    with cold_cluster.connect() as client:
        client.execute("CREATE TABLE parts (id int) PARTITION BY LIST (id)")
        client.execute(f"ALTER TABLE parts {partitions}")
        with hold_requests(cold_cluster, "PUT", TABLE_KEYS) as count_held:
            sql = "INSERT INTO parts SELECT g FROM generate_series(0, 299) g"
            assert_interrupted(client, sql, count_held)
        assert client.execute("SELECT count(*) FROM parts").fetchone() == (0,)


@pytest.mark.parametrize("sql", ["INSERT INTO stalled VALUES (1)", "ALTER TABLE stalled ADD x int"])
def test_interrupts_a_commit_whose_upload_stalls(cold_cluster, sql):
    with cold_cluster.connect() as client, ThreadPoolExecutor() as executor:
        client.execute("DROP TABLE IF EXISTS stalled; CREATE TABLE stalled (id int)")
        with hold_requests(cold_cluster, "PUT", "*.table") as count_held:
            commit = executor.submit(client.execute, sql)
            wait_until(count_held)
            client.cancel()
            with expect_error("57014"):
                commit.result()
        client.execute("INSERT INTO stalled VALUES (2)")
        assert client.execute("TABLE stalled").fetchall() == [(2,)]


@pytest.mark.parametrize("slot_index", [0, 1], ids=["intent", "commit"])
def test_interrupts_a_wait_for_the_previous_commit_but_not_that_commit(cold_cluster, slot_index):
    with cold_cluster.connect() as first, cold_cluster.connect() as second:
        first.execute("DROP TABLE IF EXISTS totals")
        first.execute("CREATE TABLE totals (total int); INSERT INTO totals VALUES (0)")
        with ThreadPoolExecutor() as executor:
            with hold_requests(cold_cluster, "PUT", "*/log/*", skip=slot_index) as count_held:
                proposed = executor.submit(first.execute, "UPDATE totals SET total = total + 1")
                wait_until(count_held)
                # Exceeds the time after which a commit with unfinished uploads is withdrawn.
                time.sleep(1.5)
                first.cancel()
                sql = "UPDATE totals SET total = total + 10 RETURNING total"
                assert_interrupted(second, sql, lambda: True)
            assert proposed.result().rowcount == 1
        assert second.execute("TABLE totals").fetchall() == [(1,)]


def test_interrupts_the_write_of_buffered_rows_at_an_implicit_commit(cold_cluster):
    partitions = ", ".join(f"ADD PARTITION p{n} FOR VALUES IN ({n})" for n in range(300))
    rows = ", ".join(f"({n})" for n in range(300))
    with cold_cluster.connect() as client:
        client.execute("CREATE TABLE buffered (id int) PARTITION BY LIST (id)")
        client.execute(f"ALTER TABLE buffered {partitions}")
        with hold_requests(cold_cluster, "PUT", TABLE_KEYS) as count_held:
            sql = f"INSERT INTO buffered VALUES (0); INSERT INTO buffered VALUES {rows}"
            assert_interrupted(client, sql, lambda: count_held() > 1)
        assert client.execute("SELECT count(*) FROM buffered").fetchone() == (0,)


@pytest.mark.parametrize(
    ("holder_sql", "waiter_sql"),
    [
        ("CREATE USER holder", "CREATE USER waiter"),
        ("CREATE TABLE taken (id int)", "ALTER TABLE t_definition RENAME TO taken"),
    ],
)
def test_lock_timeout_limits_every_lock(cold_cluster, holder_sql, waiter_sql):
    with cold_cluster.connect() as holder, cold_cluster.connect() as waiter:
        holder.execute(f"BEGIN; {holder_sql}")
        waiter.execute("SET lock_timeout = '50ms'; SET statement_timeout = '10s'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            waiter.execute(waiter_sql)
        holder.execute("ROLLBACK")
