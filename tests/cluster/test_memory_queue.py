"""Statements that each fit the memory budget wait for each other, and no user holds all of it."""

import contextlib
import functools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.protocol_messages import COPY_DONE, RawClient, make_query
from support.server import fetch_metrics
from support.waiting import wait_until

BUDGET = 64 << 20
VALUE_SIZE = 1000
ROW_COUNT = 24_000
WAITING = "fenceline_query_memory_waiting"
WAITS = "fenceline_query_memory_waits_total"
RESERVED = "fenceline_query_memory_bytes"


def make_large_query(row_count=ROW_COUNT, sleep_s=0):
    """Holds about VALUE_SIZE for each row, also while it sleeps."""
    return f"""
        WITH r AS MATERIALIZED (
            SELECT g, lpad(g::text, {VALUE_SIZE}) AS text FROM generate_series(1, {row_count}) g)
        SELECT count(*), count(CASE WHEN g = 1 THEN pg_sleep({sleep_s})::text END) FROM r
        WHERE length(text) > (SELECT min(length(text)) - 1 FROM r)"""


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with Cluster(directory, f"--query-memory={BUDGET}", replicas=0) as running:
        yield running


@pytest.fixture(autouse=True)
def wait_for_release(server):
    yield
    wait_until(lambda: read_metric(server, RESERVED) < 1 << 20)


def read_metric(server, name):
    return fetch_metrics(server.http_urls["candidate-1"]).get(name, 0)


def run_concurrently(server, count, function):
    """Calls `function(connection, index)` on `count` connections at once."""
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(count) as executor:
        connections = [stack.enter_context(server.connect()) for _ in range(count)]
        return list(executor.map(function, connections, range(count)))


@contextlib.contextmanager
def hold_memory(server, query=None):
    """Runs a statement that holds more than a third of the budget until the block ends."""
    with contextlib.closing(server.connect()) as holder:
        holder.pgconn.send_query((query or make_large_query(sleep_s=600)).encode())
        wait_until(lambda: read_metric(server, RESERVED) > ROW_COUNT * VALUE_SIZE)
        yield holder
        holder.cancel()


def test_runs_large_queries_in_turn(server):
    query = make_large_query()
    with ThreadPoolExecutor() as executor:
        with hold_memory(server):
            results = executor.submit(
                run_concurrently, server, 6, lambda client, _: client.execute(query).fetchone()[0]
            )
            wait_until(lambda: read_metric(server, WAITING) == 6)
        assert results.result() == [ROW_COUNT] * 6


def test_restarts_write_without_repeating_its_changes(server):
    """The first branch of the union is written before the second one is refused memory."""
    with server.connect() as client, ThreadPoolExecutor() as executor:
        client.execute("CREATE TABLE restarted (n bigint)")
        client.execute("BEGIN; INSERT INTO restarted VALUES (1)")
        insert = f"""INSERT INTO restarted SELECT 2 FROM generate_series(1, 400000)
                     UNION ALL SELECT a FROM ({make_large_query()}) q(a, b)"""
        with hold_memory(server):
            result = executor.submit(client.execute, insert)
            wait_until(lambda: read_metric(server, WAITING) == 1)
        assert result.result().rowcount == 400_001
        client.execute("COMMIT")
        counts = client.execute("SELECT n, count(*) FROM restarted GROUP BY n ORDER BY n")
        assert counts.fetchall() == [(1, 1), (2, 400_000), (ROW_COUNT, 1)]


def test_restarts_read_of_own_changes(server):
    query = f"SELECT a, (SELECT count(*) FROM own_rows) FROM ({make_large_query()}) q(a, b)"
    with contextlib.closing(server.connect()) as client, ThreadPoolExecutor() as executor:
        client.execute("BEGIN; CREATE TABLE own_rows (n int); INSERT INTO own_rows VALUES (1)")
        with hold_memory(server):
            client.execute(f"SAVEPOINT s; DECLARE c CURSOR FOR {query}")
            client.execute("INSERT INTO own_rows VALUES (2)")
            # A restart would count the second row.
            with contextlib.suppress(psycopg.errors.OutOfMemory):
                assert client.execute("FETCH c").fetchall() == [(ROW_COUNT, 1)]
            client.execute("ROLLBACK TO s")
            result = executor.submit(client.execute, query)
            wait_until(lambda: read_metric(server, WAITING) == 1 or result.done())
        assert result.result().fetchall() == [(ROW_COUNT, 1)]


@pytest.mark.parametrize(
    "script",
    [
        "BEGIN; DECLARE c CURSOR FOR {}",
        "DECLARE c CURSOR WITH HOLD FOR {}",
        "BEGIN; CREATE TABLE before_cursor (n int); DECLARE c CURSOR WITH HOLD FOR {}; COMMIT",
    ],
    ids=["plain", "held", "held_after_write"],
)
def test_restarted_cursor_retains_rows_within_its_grant(server, script):
    """`repeat` reserves over half of the user's limit, so the restart is granted all of it."""
    row_count, value_size = 10_000, 200
    query = f"""
        SELECT lpad(g::text, {value_size}) FROM generate_series(1, {row_count}) g
        WHERE g < (SELECT max(length(repeat('x', n * {BUDGET // 7})))
                   FROM generate_series(1, 1) n)
        ORDER BY g"""
    with contextlib.closing(server.connect()) as client, ThreadPoolExecutor() as executor:
        with hold_memory(server):
            result = executor.submit(client.execute, script.format(query) + "; MOVE 1 c")
            wait_until(lambda: read_metric(server, WAITING) == 1 or result.done())
        result.result()
        rows = client.execute("FETCH ALL c").fetchall()
        assert rows == [(str(n).rjust(value_size),) for n in range(2, row_count + 1)]


def load_table(data, client, index):
    client.execute(f"CREATE TABLE loaded_{index} (id integer PRIMARY KEY, note text)")
    with client.cursor().copy(f"COPY loaded_{index} FROM STDIN") as copy:
        copy.write(data)
    return client.execute(f"SELECT count(*) FROM loaded_{index}").fetchone()[0]


def test_runs_copies_in_turn(server):
    copy_count, row_count = 16, 60_000
    data = "".join(f"{n * 7919 % row_count}\t{n:0100}\n" for n in range(row_count)).encode()
    load = functools.partial(load_table, data)
    with ThreadPoolExecutor() as executor:
        with hold_memory(server):
            results = executor.submit(run_concurrently, server, copy_count, load)
            wait_until(lambda: read_metric(server, WAITING) == copy_count or results.done())
        assert results.result() == [row_count] * copy_count


@pytest.mark.uninstrumented(reason="loads 240 MB")
@pytest.mark.parametrize("stride", [1, 7919], ids=["sorted", "shuffled"])
def test_keeps_pipelined_loads_within_their_grants(start_cluster, stride):
    """With this budget, a COPY that runs alone has several buffers in progress."""
    cluster = start_cluster("--query-memory=256MiB", replicas=0, compute_thread_count=4)
    row_count = 180_000
    data = "".join(f"{n * stride % row_count}\t{n:0100}\n" for n in range(row_count)).encode()
    counts = run_concurrently(cluster, 12, functools.partial(load_table, data))
    assert counts == [row_count] * 12


def test_copies_message_that_exceeds_the_budget(server):
    row = b"x" * 999 + b"\n"
    row_count = BUDGET * 7 // 8 // len(row)
    with server.connect() as client, contextlib.closing(RawClient(client)) as raw:
        client.execute("CREATE TABLE one_message (line text)")
        copy = make_query("COPY one_message FROM STDIN")
        raw.send_messages([copy, (b"d", row * row_count), COPY_DONE])
        assert (b"C", b"COPY %d\0" % row_count) in raw.read_until_ready()


def test_ends_wait_at_timeout_and_at_cancel_request(server):
    with hold_memory(server), server.connect() as client, ThreadPoolExecutor() as executor:
        result = executor.submit(client.execute, make_large_query())
        wait_until(lambda: read_metric(server, WAITING) == 1)
        with server.connect() as other:
            assert other.execute("SELECT count(*) FROM generate_series(1, 9)").fetchone() == (9,)
        client.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
            result.result()
        client.execute("SET statement_timeout = '500ms'")
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            client.execute(make_large_query())
        assert read_metric(server, WAITING) == 0


def test_does_not_wait_for_memory_of_session_that_waits_for_its_lock(server):
    rows = f"SELECT lpad(g::text, {VALUE_SIZE}) FROM generate_series(1, {ROW_COUNT // 2}) g"
    with server.connect() as locker, server.connect() as holder, ThreadPoolExecutor() as executor:
        locker.execute("CREATE TABLE locked (n integer)")
        locker.execute("BEGIN; INSERT INTO locked VALUES (1)")
        holder.execute("BEGIN")
        for index in range(3):
            holder.execute(f"PREPARE s{index} AS SELECT '{'x' * (2 << 20)}'")
        holder.execute(f"DECLARE c CURSOR FOR {rows} ORDER BY g DESC; MOVE 1 c")
        insert = executor.submit(holder.execute, "INSERT INTO locked VALUES (2)")
        with pytest.raises(psycopg.errors.OutOfMemory):
            locker.execute(make_large_query())
        insert.result()


def fill_budget(connection):
    with pytest.raises(psycopg.errors.OutOfMemory):
        for index in range(5000):
            connection.execute(f"PREPARE s{index} AS SELECT '{'x' * 20_000}'")


def test_ends_statement_whose_cleanup_exceeds_the_budget(server):
    """DuckDB allocates while it destroys the state of max(text)."""
    # Only the outer concatenation of the last row reaches the size that `hold_memory` waits for.
    # It is the last allocation before the sleep, so only the cleanup meets the exhausted budget.
    query = f"""
        SELECT max(lpad(g::text, 100)),
               count(pg_sleep(length((part || part) || (part || part)))::text)
        FROM (SELECT g, repeat('x', g / 4097 * {ROW_COUNT * VALUE_SIZE // 6}) AS part
              FROM generate_series(1, 4097) g) parts"""
    with contextlib.ExitStack() as stack, hold_memory(server, query) as holder:
        # The small reservations of new sessions fill what large ones leave.
        reserved_size = 0
        while reserved_size < (reserved_size := read_metric(server, RESERVED)):
            fill_budget(stack.enter_context(server.connect()))
        holder.cancel()
        wait_until(lambda: holder.pgconn.consume_input() or not holder.pgconn.is_busy())
        sqlstate = holder.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        assert sqlstate == b"57014"


def test_releases_buffers_of_idle_connections(server):
    query = f"SELECT note FROM notes WHERE id <= 1200 -- {'x' * 100_000}".encode()
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(server.connect()) for _ in range(40)]
        connections[0].execute(
            """CREATE TABLE notes (id integer PRIMARY KEY, note text);
               INSERT INTO notes SELECT g, lpad('', 100) FROM generate_series(1, 2000) g"""
        )
        for connection in connections:
            assert connection.pgconn.exec_(query).ntuples == 1200
        wait_until(lambda: read_metric(server, RESERVED) < 1 << 20, timeout_s=20)


def test_leaves_memory_to_other_users(server):
    with server.connect() as admin:
        admin.execute("CREATE USER greedy PASSWORD 'secret'")
        with contextlib.closing(server.connect(user="greedy", password="secret")) as greedy:
            fill_budget(greedy)
            assert read_metric(server, RESERVED) > BUDGET * 0.7
            row_count = BUDGET // 16 // VALUE_SIZE
            assert admin.execute(make_large_query(row_count)).fetchone()[0] == row_count
