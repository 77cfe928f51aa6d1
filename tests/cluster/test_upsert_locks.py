"""ON CONFLICT awaits and locks the rows that it leaves unchanged or fails on, as in PostgreSQL."""

import pytest
from support.cluster import Cluster
from support.compared_sessions import Sessions
from support.interleavings import compare_transactions, parse_steps, replay_steps
from support.statements import expect_error
from support.waiting import wait_until

SETUP = """DROP TABLE IF EXISTS t; CREATE TABLE t (id int {}, v int CHECK (v >= 0), code int {});
    INSERT INTO t SELECT g, 10, g FROM generate_series(1, {}) g"""
TABLES = {
    "one_key": SETUP.format("PRIMARY KEY", "", 3),
    "two_keys": SETUP.format("PRIMARY KEY", "UNIQUE", 3),
    "large": SETUP.format("PRIMARY KEY", "", 3000),
    "keyless": SETUP.format("UNIQUE", "", 3),
}
ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ"]
UPDATE = "ON CONFLICT (id) DO UPDATE SET v ="
STORE = f"INSERT INTO t VALUES {{}} {UPDATE} excluded.v WHERE t.v <> excluded.v"
SKIP = "INSERT INTO t VALUES (1, 5, 1) ON CONFLICT DO NOTHING"
COPY_ALL = "INSERT INTO t TABLE t ON CONFLICT"

# The name of a table, and the steps. Each begins with the index of its session.
SCRIPTS = {
    "splits": (
        "one_key",
        f"0 {STORE.format('(1, 20), (2, 10)')} | 1 {STORE.format('(1, 10), (2, 20)')}",
    ),
    "false_condition_locks": (
        "one_key",
        f"""0 INSERT INTO t VALUES (1) {UPDATE} 0 WHERE false | 2 SELECT 1 FROM t FOR KEY SHARE
        | 1 UPDATE t SET v = v + 5 WHERE id = 1 | 0 UPDATE t SET v = 7 WHERE id = 1""",
    ),
    "condition_becomes_true": ("one_key", f"0 UPDATE t SET v = 3 | 1 {STORE.format('(1, 10)')}"),
    "committed_update": (
        "one_key",
        f"0 UPDATE t SET v = 3 | 0 COMMIT | 1 {STORE.format('(1, 10)')}",
    ),
    "many_unchanged_rows": (
        "large",
        f"0 {COPY_ALL} (id) DO UPDATE SET v = 0 WHERE false | 1 DELETE FROM t WHERE id = 2",
    ),
    "keyless_unchanged_row": ("keyless", f"0 {STORE.format('(1, 10)')} | 1 UPDATE t SET v = 3"),
    "check_of_new_value": (
        "one_key",
        f"0 UPDATE t SET v = 20 | 1 INSERT INTO t VALUES (1) {UPDATE} t.v - 15",
    ),
    "check_after_rollback": (
        "one_key",
        f"0 UPDATE t SET v = 20 | 1 INSERT INTO t VALUES (1) {UPDATE} t.v - 15 | 0 ROLLBACK",
    ),
    "error_in_assignment": (
        "one_key",
        f"0 UPDATE t SET v = 20 | 1 INSERT INTO t VALUES (1) {UPDATE} 50 / (t.v - 10)",
    ),
    "error_in_condition": (
        "one_key",
        f"0 UPDATE t SET v = 20 | 1 INSERT INTO t VALUES (1) {UPDATE} 0 WHERE 50 / (t.v - 10) > 0",
    ),
    **{
        f"{name}_{table}": (table, script)
        for table in ("one_key", "two_keys")
        for name, script in {
            "skip_awaits_update": f"0 UPDATE t SET v = 3 | 1 {SKIP}",
            "skip_after_update": f"0 UPDATE t SET v = 3 | 0 COMMIT | 1 {SKIP}",
            "skip_after_rollback": f"0 DELETE FROM t | 1 {SKIP} | 0 ROLLBACK",
            "skip_passes_row_lock": f"0 SELECT 1 FROM t FOR UPDATE | 1 {SKIP}",
            "skip_keeps_no_lock": f"0 {SKIP} | 1 DELETE FROM t",
        }.items()
    },
    "skip_passes_load": (
        "one_key",
        f"0 INSERT INTO t SELECT generate_series(10, 3000) | 1 {SKIP}",
    ),
    "skip_awaits_large_update": ("large", f"0 UPDATE t SET v = 3 | 1 {SKIP}"),
    "keyless_skip_passes_insert": ("keyless", f"0 INSERT INTO t VALUES (4) | 1 {SKIP}"),
    "many_skips_pass_insert": ("large", f"0 INSERT INTO t VALUES (0) | 1 {COPY_ALL} DO NOTHING"),
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--lease-period=60s", replicas=0) as running:
        yield running


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
@pytest.mark.parametrize("name", SCRIPTS)
def test_interleaving_equals_postgres(cluster, postgres, isolation_level, name):
    table, script = SCRIPTS[name]
    steps = parse_steps(script)
    compare_transactions((cluster, postgres), TABLES[table], isolation_level, steps, "TABLE t")


@pytest.mark.parametrize("table", TABLES)
@pytest.mark.parametrize("action", ["DO NOTHING", "(id) DO UPDATE SET v = 0 WHERE false"])
def test_row_is_inserted_after_a_concurrent_deletion(cluster, postgres, table, action):
    row_count = 3000 if table == "large" else 3
    upsert = (
        f"INSERT INTO t SELECT g, 5, g FROM generate_series(1, {row_count}) g ON CONFLICT {action}"
    )
    steps = [(0, "DELETE FROM t WHERE id = 2"), (1, upsert)]
    compare_transactions((cluster, postgres), TABLES[table], "READ COMMITTED", steps, "TABLE t")
    record = [
        (1, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", {1: "BEGIN"}),
        (0, "DELETE FROM t WHERE id = 2", {0: "DELETE 1"}),
        (1, upsert, {1: "40001"}),
    ]
    replay_steps(cluster, TABLES[table], record)


@pytest.mark.parametrize(
    ("setup", "rows"),
    [
        (TABLES["two_keys"], "(1, 5, 7), (8, 5, 2)"),
        (
            """DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1);
            CREATE TABLE t_2 PARTITION OF t FOR VALUES IN (2); INSERT INTO t VALUES (1), (2)""",
            "(1), (2)",
        ),
    ],
    ids=["keys", "partitions"],
)
def test_skip_awaits_the_writers_of_each_partition_and_key(cluster, setup, rows):
    with Sessions(cluster) as sessions:
        sessions.monitor.execute(setup)
        first, second, inserter = (sessions.connect() for _ in range(3))
        first.execute("BEGIN; DELETE FROM t WHERE id = 1")
        second.execute("BEGIN; DELETE FROM t WHERE id = 2")
        sql = f"INSERT INTO t VALUES {rows} ON CONFLICT DO NOTHING"
        insert = sessions.start_blocked_statement(inserter, sql)
        first.execute("COMMIT")
        blockers = "pg_blocking_pids(pid)"
        wait_until(
            lambda: insert.done() or sessions.read_activity(inserter, blockers) == ([second.pid],)
        )
        second.execute("COMMIT")
        assert insert.result().rowcount == 2


@pytest.mark.parametrize("partition", [0, 1])
def test_skip_awaits_a_small_deletion_after_a_load_of_one_partition(cluster, postgres, partition):
    setup = """DROP TABLE IF EXISTS t;
        CREATE TABLE t (part int, id int, PRIMARY KEY (part, id)) PARTITION BY LIST (part);
        CREATE TABLE t_0 PARTITION OF t FOR VALUES IN (0);
        CREATE TABLE t_1 PARTITION OF t FOR VALUES IN (1); INSERT INTO t VALUES (0, 0), (1, 0)"""
    steps = [
        (0, "INSERT INTO t SELECT 0, generate_series(1, 3000)"),
        (0, "DELETE FROM t WHERE id = 0"),
        (1, f"INSERT INTO t VALUES ({partition}, 0) ON CONFLICT DO NOTHING"),
    ]
    compare_transactions((cluster, postgres), setup, "READ COMMITTED", steps, "TABLE t")


def test_skipped_row_must_be_within_the_named_partition(cluster):
    with cluster.connect() as client:
        client.execute("""CREATE TABLE lines (month int, id int, code int,
                PRIMARY KEY (month, id), UNIQUE (month, code)) PARTITION BY LIST (month);
            CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
            CREATE TABLE lines_2 PARTITION OF lines FOR VALUES IN (2);
            INSERT INTO lines VALUES (2, 7, 7)""")
        template = "INSERT INTO lines_{} VALUES (2, 7, 8) ON CONFLICT DO NOTHING"
        assert client.execute(template.format(2)).rowcount == 0
        with expect_error("23514"):
            client.execute(template.format(1))
