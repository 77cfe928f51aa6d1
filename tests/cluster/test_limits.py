"""A server under a memory cap refuses what exceeds a limit, and keeps serving other clients."""

import contextlib
import os
import resource
import signal
import socket
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict
from psycopg.pq import DiagnosticField, ExecStatus
from support.cluster import Cluster
from support.raw_client import exchange_messages, open_session
from support.server import REPLICA_KEYS, Server, fetch_metrics, fetch_url, get_store_arguments
from support.waiting import wait_until

pytestmark = pytest.mark.uninstrumented(reason="sanitizers multiply the resident memory")

MEMORY_CAP = 3 << 29
DEFAULT_CONNECTION_LIMIT = 10_000
_, FILE_LIMIT = resource.getrlimit(resource.RLIMIT_NOFILE)
CONNECTION_LIMIT = min(DEFAULT_CONNECTION_LIMIT, FILE_LIMIT // 2)
SERIES = "FROM generate_series(1, 100000) g"
LARGE_QUERY = "SELECT length(repeat(repeat('x', 1000), 20000 + g)) FROM generate_series(1, 2) g"


def join_items(template, count, separator=", "):
    return separator.join(template.format(index) for index in range(count))


# The optimizer substitutes each level's expression for both operands of the next.
EXPONENTIAL_FILTER = (
    f"SELECT a FROM {'(SELECT greatest(a, a) AS a FROM ' * 40}"
    f"(SELECT g AS a {SERIES}) s{') s' * 40} WHERE a > 0"
)
LONG_LIST = f"SELECT count(*) {SERIES} WHERE g IN ({join_items('{}', 900_000)})"
LOOKUP = "SELECT name FROM items WHERE name = '1'"

# Each entry has the expected SQLSTATE and the statement.
REFUSED_STATEMENTS = {
    "statement_length": ("54000", f"SELECT '{'x' * (16 << 20)}'"),
    "token_count": ("54000", f"SELECT 1 IN ({'1,' * 1_000_000}1)"),
    "parentheses": ("54001", f"SELECT {'(' * 100_000}1{')' * 100_000}"),
    "operators": ("54001", f"SELECT {'1 + ' * 100_000}1"),
    "negations": ("54001", f"SELECT {'NOT ' * 100_000}true"),
    "set_operations": ("54001", join_items("SELECT {}", 5000, " UNION ")),
    "subqueries": ("54001", f"SELECT {'(SELECT ' * 11}1{')' * 11}"),
    "conditions": ("54001", f"SELECT {join_items('{} = 0', 10_001, ' OR ')}"),
    "from_items": ("54001", f"SELECT 1 FROM {join_items('items t{}', 129)}"),
    "settings": ("54000", join_items(f"SET app.p{{}} = '{'x' * 8000}'", 3, "; ")),
    "added_default": ("54000", f"ALTER TABLE items ADD note text DEFAULT '{'x' * 1025}'"),
    "added_columns": ("54011", f"ALTER TABLE items {join_items('ADD c{} integer', 1600)}"),
    "statement_count": ("54000", "SELECT 1;" * 1_000_001),
    "planning_memory": ("53200", LONG_LIST),
    "exponential_plan": ("53200", EXPONENTIAL_FILTER),
    "changed_rows": ("53200", "UPDATE items SET name = name RETURNING repeat(name, 2000)"),
    "result_columns": ("54011", f"SELECT {join_items('{}', 1665)}"),
    "sort_keys": ("54011", f"SELECT g {SERIES} ORDER BY {join_items('g + {}', 1665)}"),
    "table_columns": ("54011", f"CREATE TABLE wide ({join_items('c{} integer', 1601)})"),
    "key_size": ("54000", "INSERT INTO items VALUES (repeat('x', 9000))"),
    "repeat": ("54000", "SELECT repeat('xy', 2000000000)"),
    "lpad": ("54000", "SELECT lpad('x', 2000000000)"),
    "replace": ("54000", "SELECT replace(repeat('a', 1000000), 'a', repeat('b', 1000000))"),
    "array_memory": ("53200", f"SELECT string_to_array(repeat(',', 8000000 + g), ',') {SERIES}"),
    "series_in_select_list": ("54000", "SELECT generate_series(1, 4000000000)"),
    "numeric_power": ("22003", "SELECT 9::numeric ^ 9999999999"),
    "long_values": ("53200", f"SELECT lpad(g::text, 30000000) {SERIES}"),
    "concatenation": ("53200", f"SELECT max(repeat('x', 10000000) || g) {SERIES}"),
    "string_agg": ("53200", f"SELECT string_agg(repeat('x', 100000) || g, ',') {SERIES}"),
    "array_agg": ("53200", f"SELECT array_agg(repeat('x', 100000) || g) {SERIES}"),
    "group_states": ("53200", f"SELECT max(repeat('x', 100000) || g) {SERIES} GROUP BY g"),
    "extremum_states": (
        "53200",
        f"SELECT min(m) FROM (SELECT max(repeat('x', 4000) || g) m {SERIES} GROUP BY g) s",
    ),
    "constants": ("53200", "SELECT " + join_items("repeat(repeat('x', 1000), 20000) || {}", 120)),
    "recursion": (
        "53200",
        "WITH RECURSIVE r(a) AS (SELECT ARRAY[1] UNION ALL SELECT a || a FROM r) "
        "SELECT max(cardinality(a)) FROM r",
    ),
}

# Each needs hours.
SLOW_STATEMENTS = {
    "join": f"SELECT count(*) {SERIES}, generate_series(1, 1e9::int) h WHERE g % h = -1",
    "like": "SELECT repeat('a', 20000000) LIKE '%' || repeat('a', 1000000) || 'b'",
    "regexp_replace": "SELECT regexp_replace(repeat('a', 10000000), 'a*b|a', 'x', 'g')",
    "trim": "SELECT ltrim(repeat('a', 20000000), repeat('b', 20000000) || 'a')",
    "numeric_power": "SELECT max((g % 9 + 9)::numeric ^ 99999) FROM generate_series(1, 1e9::int) g",
}


# One session stays far below each limit with these. Each leaves its memory in use.
MEMORY_CONSUMERS = {
    "prepared_statements": join_items(f"PREPARE s{{}} AS SELECT '{'x' * 10_000}'", 500, "; "),
    "cursors": "BEGIN; " + join_items("DECLARE c{0} CURSOR FOR TABLE items; MOVE 1 c{0}", 20, "; "),
    "cursor_plans": "BEGIN; DECLARE c CURSOR FOR "
    + join_items("SELECT g + {} FROM generate_series(1, 9) g", 300, " UNION ALL ")
    + "; MOVE 1 c",
    "cursor_rows": f"BEGIN; DECLARE c CURSOR FOR SELECT lpad(g::text, 5000) {SERIES}; MOVE 1 c",
    "savepoints": "BEGIN; " + join_items(f"SET app.a = '{{}}{'x' * 8000}'; SAVEPOINT s", 500, "; "),
}


def read_peak_memory(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


@pytest.fixture
def server(tmp_path, request):
    """Is killed when its resident memory exceeds MEMORY_CAP, as in a control group.

    A resource limit would count the address space that the allocators reserve instead. Each test
    has its own server, since the allocators retain memory that earlier statements have freed.
    """
    options = [f"--query-memory={getattr(request, 'param', '256MiB')}"]
    if CONNECTION_LIMIT < DEFAULT_CONNECTION_LIMIT:
        options.append(f"--max-connections={CONNECTION_LIMIT}")
    with Cluster(tmp_path / "cluster", *options, replicas=0) as server:
        process_id = server.get_status()["nodes"][0]["pid"]
        is_stopped = threading.Event()

        def enforce_cap():
            while not is_stopped.wait(0.01):
                if read_peak_memory(process_id) > MEMORY_CAP:
                    os.kill(process_id, signal.SIGKILL)
                    raise MemoryError(f"the server exceeded MEMORY_CAP={MEMORY_CAP}")

        with server.connect() as client:
            client.execute("CREATE TABLE items (name text PRIMARY KEY)")
            client.execute(f"INSERT INTO items SELECT g::text {SERIES}")
        # The memory of an ended statement is released in the background.
        wait_until(lambda: read_metric(server, "fenceline_query_memory_bytes") < 1 << 20)
        with ThreadPoolExecutor() as executor:
            enforcement = executor.submit(enforce_cap)
            yield server
            is_stopped.set()
            enforcement.result()


def read_metric(server, name):
    metrics = fetch_url(server.http_urls["candidate-1"] + "/metrics")
    return float(metrics.partition(f"\n{name} ")[2].split()[0])


def assert_serves_small_queries(server):
    with server.connect() as client:
        assert client.execute(LOOKUP).fetchall() == [("1",)]
        assert client.execute("SELECT 1 + 1").fetchall() == [(2,)]


@contextlib.contextmanager
def open_connections(server):
    """Yields a function that connects. Afterwards, all memory must return to the budget."""
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(server.connect()))
        assert_serves_small_queries(server)
    wait_until(lambda: read_metric(server, "fenceline_query_memory_bytes") < 1 << 20)
    assert_serves_queries(server)


def assert_serves_queries(server):
    with server.connect() as client:
        # The memory of an ended statement is released in the background.
        wait_until(lambda: get_sqlstate(client, LARGE_QUERY) == "00000")
        assert client.execute("SELECT count(DISTINCT name) FROM items").fetchone() == (100_000,)


@pytest.fixture
def client(server):
    with server.connect() as connection:
        yield connection
    assert_serves_queries(server)


def get_result_sqlstate(result):
    return (result.error_field(DiagnosticField.SQLSTATE) or b"00000").decode()


def get_sqlstate(client, sql):
    return get_result_sqlstate(client.pgconn.exec_(sql.encode()))


def open_socket(client):
    raw = socket.socket(fileno=os.dup(client.fileno()))
    raw.settimeout(120)
    return raw


@pytest.mark.parametrize("name", REFUSED_STATEMENTS)
def test_refuses_statement_beyond_limit(client, name):
    expected, sql = REFUSED_STATEMENTS[name]
    assert get_sqlstate(client, sql) == expected
    assert get_sqlstate(client, "SELECT 1") == "00000"


@pytest.mark.parametrize("name", SLOW_STATEMENTS)
def test_cancels_slow_statement(client, name):
    client.execute("SET statement_timeout = '500ms'")
    assert get_sqlstate(client, SLOW_STATEMENTS[name]) == "57014"


@pytest.mark.parametrize("sql", [EXPONENTIAL_FILTER, LONG_LIST], ids=["optimizer", "long_list"])
def test_cancels_planning(client, sql):
    """Planning that ignored the timeout would go on until it is refused memory."""
    client.execute("SET statement_timeout = '20ms'")
    assert get_sqlstate(client, sql) == "57014"


@pytest.mark.parametrize("name", MEMORY_CONSUMERS)
def test_limits_memory_across_sessions(server, name):
    with open_connections(server) as connect:
        sqlstates = (get_sqlstate(connect(), MEMORY_CONSUMERS[name]) for _ in range(500))
        assert next(filter("00000".__ne__, sqlstates), None) == "53200"


def test_limits_portals_across_sessions(server):
    def bind_portal():
        client = connect()
        client.execute("BEGIN")
        return get_result_sqlstate(client.pgconn.exec_params(b"SELECT length($1)", [value]))

    value = b"x" * (10 << 20)
    with open_connections(server) as connect:
        assert "53200" in (bind_portal() for _ in range(200))


def test_refuses_message_beside_incomplete_ones_and_continues(server):
    with open_connections(server) as connect:
        for _ in range(40):
            with open_socket(connect()) as raw:
                raw.sendall(b"Q" + struct.pack(">I", 60 << 20) + b" " * (50 << 20))
        client = connect()
        assert get_sqlstate(client, "SELECT 1" + " " * (60 << 20)) == "53200"
        assert client.execute(LOOKUP).fetchall() == [("1",)]


def test_limits_unread_results_across_sessions(server):
    with open_connections(server) as connect:
        for _ in range(60):
            client = connect()
            client.pgconn.send_query(f"SELECT lpad(g::text, 8000) {SERIES}".encode())
            with open_socket(client) as raw:
                assert raw.recv(1)


def test_limits_copy_buffers_across_sessions(server):
    """Together they receive more than MEMORY_CAP, and none ends before all have their rows."""
    rows = (b"x" * 1000 + b"\n") * 30_000
    with open_connections(server) as connect:
        clients = [connect() for _ in range(60)]
        assert len(clients) * len(rows) > MEMORY_CAP
        for index, client in enumerate(clients):
            script = f"BEGIN; CREATE TABLE t{index} (line text); COPY t{index} FROM STDIN"
            result = client.pgconn.exec_(script.encode())
            assert result.status == ExecStatus.COPY_IN or get_result_sqlstate(result) == "53200"
            with open_socket(client) as raw:
                raw.sendall(b"d" + struct.pack(">I", len(rows) + 4) + rows)
        refusals = 'fenceline_errors_total{sqlstate="53200"}'
        wait_until(lambda: fetch_metrics(server.http_urls["candidate-1"]).get(refusals))


def test_limits_open_write_transactions_across_sessions(server):
    """Together they hold twice MEMORY_CAP, unless they are flushed or refused."""
    rows = "SELECT g, repeat('x', 20000) FROM generate_series(1, 1500) g"
    with open_connections(server) as connect:
        for index in range(100):
            table = f"t{index} (id integer PRIMARY KEY, note text)"
            script = f"BEGIN; CREATE TABLE {table}; INSERT INTO t{index} {rows}"
            assert get_sqlstate(connect(), script) in {"00000", "53200"}


@pytest.mark.emulator
def test_answers_lookups_with_a_minimal_budget(server, tmp_path):
    arguments = ["--role=replica", "--query-memory=1MiB", *get_store_arguments(server)]
    with Server(tmp_path / "replica", *arguments, **REPLICA_KEYS) as replica:
        replica.wait_until_ready()
        with server.connect(host=replica.host, port=15433, target_session_attrs="any") as client:
            assert get_sqlstate(client, "SELECT count(DISTINCT name) FROM items") == "53200"
            wait_until(lambda: client.execute(LOOKUP).fetchall() == [("1",)])


def test_limits_concurrent_planning(server):
    with open_connections(server) as connect, ThreadPoolExecutor(12) as executor:
        clients = [connect() for _ in range(12)]
        assert set(executor.map(lambda c: get_sqlstate(c, LONG_LIST), clients)) == {"53200"}


def test_serves_others_beside_more_slow_statements_than_threads(server):
    with contextlib.ExitStack() as stack:
        for _ in range(12):
            client = stack.enter_context(contextlib.closing(server.connect()))
            stack.callback(client.cancel)
            client.pgconn.send_query(SLOW_STATEMENTS["join"].encode())
        assert_serves_small_queries(server)


@pytest.mark.parametrize(
    "condition",
    [
        "repeat('a', 1000) NOT LIKE repeat('%a_', 50) || 'b'",
        "repeat('a', 1000000) LIKE repeat('%a', 500000)",
        f"repeat('0', 100) NOT LIKE '{'%0' * 10}_1'",
        "repeat('a', 100000) !~ '(a*)*b'",
        "strpos(repeat('a', 20000000), repeat('a', 5000000) || 'b') = 0",
    ],
)
def test_matches_patterns_without_exponential_backtracking(client, condition):
    assert client.pgconn.exec_(f"SELECT {condition}".encode()).get_value(0, 0) == b"t"


@pytest.mark.parametrize(
    ("template", "limit"),
    [
        ("PREPARE s{} AS SELECT name FROM items WHERE name = $1", 100_000),
        ("DECLARE c{} CURSOR FOR SELECT upper(name) FROM items", 1000),
        ("SAVEPOINT s{}", 10_000),
    ],
)
@pytest.mark.parametrize("server", ["512MiB"], indirect=True)
def test_limits_objects_of_session(client, template, limit):
    """The user's share of the budget must hold all objects."""
    assert get_sqlstate(client, "BEGIN; " + join_items(template, limit, "; ")) == "00000"
    assert get_sqlstate(client, template.format(limit)) == "54000"


@pytest.mark.emulator
@pytest.mark.timeout(900)
@pytest.mark.parametrize("kind", ["USER", "SCHEMA"])
def test_limits_users_and_schemas(client, kind):
    """Slow, because each statement rewrites and uploads the whole list."""
    # The user admin and the schema public already exist.
    assert get_sqlstate(client, join_items(f"CREATE {kind} n{{}}", 9999, "; ")) == "00000"
    assert get_sqlstate(client, f"CREATE {kind} excess") == "54000"
    assert get_sqlstate(client, f"DROP {kind} n0; CREATE {kind} excess") == "00000"


def test_limits_partitions(client):
    client.execute("CREATE TABLE parts (id integer) PARTITION BY LIST (id)")
    additions = join_items("ADD PARTITION p{0} FOR VALUES IN ({0})", 100_001)
    assert get_sqlstate(client, f"ALTER TABLE parts {additions}") == "54000"


def test_counts_started_cursors_as_query_memory(client):
    template = "DECLARE c{0} CURSOR FOR SELECT name FROM items ORDER BY md5(name); MOVE 1 c{0}"
    assert get_sqlstate(client, "BEGIN; " + join_items(template, 1000, "; ")) == "53200"


def test_refuses_oversized_message(client):
    with open_socket(client) as raw:
        raw.sendall(b"Q" + struct.pack(">I", 1 << 30))
        assert b"C54000\0" in raw.makefile("rb").read()


def test_refuses_oversized_startup_message(server):
    options = conninfo_to_dict(server.get_dsn("candidate-1"))
    with socket.create_connection((options["host"], options["port"])) as raw:
        raw.sendall(struct.pack(">I", 10_001))
        assert b"C54000\0" in raw.makefile("rb").read()


def test_refuses_copy_row_without_end(client):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        with client.cursor().copy("COPY items FROM STDIN") as copy:
            for _ in range(100):
                copy.write(b"x" * (1 << 20))


def test_serves_others_while_clients_do_not_read(server):
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            client = stack.enter_context(contextlib.closing(server.connect()))
            client.pgconn.send_query(b"SELECT g, md5(g::text) FROM generate_series(1, 1e9::int) g")
            with open_socket(client) as raw:
                assert raw.recv(1)
        assert_serves_queries(server)


def test_limits_connections_with_open_transactions(server):
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    query = b"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM items WHERE name = '1'\0"
    wait_until(lambda: read_metric(server, "fenceline_connections") == 0)
    with contextlib.ExitStack() as stack:
        streams = []
        for _ in range(CONNECTION_LIMIT):
            streams.append(stack.enter_context(open_session(server.get_dsn("candidate-1"))))
            assert exchange_messages(streams[-1], b"Q", query, b"Z") == b"T"
        with pytest.raises(psycopg.OperationalError, match=f"max_connections={CONNECTION_LIMIT}"):
            server.connect()
        for stream in streams[:10]:
            stream.close()
        wait_until(lambda: read_metric(server, "fenceline_connections") < CONNECTION_LIMIT - 5)
        assert_serves_queries(server)
