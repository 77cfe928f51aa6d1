"""What a server answers and reports while the store fails, or its quota is short."""

import contextlib
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.server import REPLICA_KEYS, Server, fetch_metrics, get_store_arguments
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
REFUSALS = "fenceline_store_refusals_total"


def get_metric(cluster, name, server="candidate-1"):
    return fetch_metrics(cluster.http_urls[server]).get(name, 0)


def restart_primary(cluster):
    cluster.send_signal("candidate-1", signal.SIGTERM)
    wait_until(lambda: not cluster.get_status()["nodes"][0]["pid"])
    cluster.start_node("candidate-1")
    cluster.wait_for_primary()


def test_server_is_not_ready_until_it_has_read_the_users(start_cluster, tmp_path):
    cluster = start_cluster(replicas=0)
    rule = cluster.store.add_fault("error", status=500, key="*/objects/*", access_key="replica*")
    arguments = ["--role=replica", *get_store_arguments(cluster)]
    with Server(tmp_path / "replica", *arguments, **REPLICA_KEYS) as server:
        wait_until(lambda: server.is_ready() or "cannot read the users yet" in server.read_log())
        assert not server.is_ready()
        cluster.store.remove_fault(rule)
        server.wait_until_ready()


def test_idle_replica_reads_changed_users_before_an_outage(start_cluster):
    cluster = start_cluster("--max-staleness=0", "--warm-cache=false")
    writer = cluster.connect()
    writer.execute("CREATE TABLE t (id integer PRIMARY KEY); INSERT INTO t VALUES (1)")
    reader = cluster.connect_after(writer)
    assert reader.execute("SELECT id FROM t WHERE id = 1").fetchall() == [(1,)]

    read_rule = cluster.store.add_fault(
        "hold_after", delay_ms=1, method="GET", key="*.parquet", access_key="replica*"
    )
    writer.execute("CREATE USER unrelated")
    wait_until(lambda: cluster.store.get_fault(read_rule)["injected"])
    cluster.store.add_fault("disconnect", access_key="replica*")
    cluster.store.remove_fault(read_rule)
    assert reader.execute("SELECT id FROM t WHERE id = 1").fetchall() == [(1,)]


@pytest.mark.uninstrumented("the lookups must arrive faster than the quota")
def test_catalog_query_on_cold_primary_ends_while_lookups_use_the_quota(start_cluster):
    cluster = start_cluster("--store-request-limit=100", "--disk-cache=1MiB", "--memory-cache=2MiB")
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE lines (id integer PRIMARY KEY, memo text)")
        writer.execute(
            "INSERT INTO lines SELECT g, md5(g::text) FROM generate_series(1, 1000000) g"
        )
        writer.execute(";".join(f"CREATE TABLE t{index} (id integer)" for index in range(60)))
    # These responses keep the servers from raising the limit.
    cluster.store.add_fault(
        "error", status=503, key="*.parquet", access_key="replica*", probability=0.02
    )
    cluster.suspend_planner()
    is_stopped = threading.Event()

    def run_lookups(reader):
        while not is_stopped.wait(0.02):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                reader.execute("SELECT memo FROM lines WHERE id = %s", [random.randrange(1000000)])

    with ThreadPoolExecutor(16) as executor, contextlib.ExitStack() as stack:
        stack.callback(is_stopped.set)
        executor.map(run_lookups, [cluster.connect("replica-1") for _ in range(16)])
        restart_primary(cluster)
        expected_count = get_metric(cluster, REFUSALS, "replica-1") + 500
        wait_until(lambda: get_metric(cluster, REFUSALS, "replica-1") >= expected_count)
        query = "SELECT oid FROM pg_type WHERE typname = 'int4'"
        assert cluster.connect().execute(query).fetchone() == (23,)


def test_catalog_query_on_cold_primary_leaves_quota_to_writes(start_cluster):
    cluster = start_cluster("--store-request-limit=40", replicas=0)
    table_count = 200
    cluster.connect().execute(
        ";".join(f"CREATE TABLE t{index} (id integer)" for index in range(table_count))
    )
    cluster.suspend_planner()
    restart_primary(cluster)
    reader, writer = cluster.connect(), cluster.connect()
    with ThreadPoolExecutor() as executor:
        query = executor.submit(
            reader.execute, "SELECT count(*) FROM pg_class WHERE relname ~ '^t[0-9]'"
        )
        for index in range(table_count - 5, table_count):
            writer.execute(f"INSERT INTO t{index} VALUES (1)")
        assert query.result().fetchone() == (table_count,)


@pytest.mark.uninstrumented("the lookups must arrive faster than the quota")
@pytest.mark.xfail(
    reason="S02: an empty pool refuses lookups",
    raises=psycopg.errors.SerializationFailure,
    strict=True,
)
def test_empty_pool_refuses_no_lookup(start_cluster):
    cluster = start_cluster("--store-request-limit=40", replicas=0)
    tables = [f"t{index}" for index in range(200)]
    earlier_keys = cluster.store.list_keys()
    cluster.connect().execute(
        ";".join(
            f"CREATE TABLE {name} (id integer PRIMARY KEY); INSERT INTO {name} VALUES (1)"
            for name in tables
        )
    )
    new_keys = cluster.store.list_keys().keys() - earlier_keys
    (directory,) = {key.rpartition("/")[0] for key in new_keys if key.endswith(".parquet")}
    # The pool stays empty until the lookups arrive.
    hold = cluster.store.add_fault(
        "hold_before", key=f"{directory}/*.parquet", access_key="replica*"
    )
    cluster.run_command("add-replica")
    dsn = cluster.get_status()["nodes"][-1]["dsn"]
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(psycopg.connect(dsn))) for _ in tables]
        # They arrive together, however slowly this process sends them.
        cluster.send_signal("replica-1", signal.SIGSTOP)
        try:
            for reader, name in zip(readers, tables, strict=True):
                reader.pgconn.send_query(f"SELECT id FROM {name} WHERE id = 1".encode())
            cluster.store.remove_fault(hold, discard=True)
        finally:
            cluster.send_signal("replica-1", signal.SIGCONT)
        for reader in readers:
            result = reader.pgconn.get_result()
            if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
                raise psycopg.errors.error_from_result(result)
            assert result.get_value(0, 0) == b"1"


@pytest.mark.parametrize("action", ["disconnect", "hold_before"])
def test_misses_fail_early_in_an_outage_and_succeed_after_it(start_cluster, action):
    cluster = start_cluster("--warm-cache=false")
    cluster.suspend_planner()
    writer = cluster.connect()
    for name in ("cached", "cold"):
        writer.execute(f"CREATE TABLE {name} (id integer PRIMARY KEY, memo text)")
        writer.execute(
            f"INSERT INTO {name} SELECT g, md5(g::text) FROM generate_series(1, 100000) g"
        )
    reader = cluster.connect_after(writer)
    query = "SELECT id, length(memo) FROM {} WHERE id = 5"
    assert reader.execute(query.format("cached")).fetchall() == [(5, 32)]

    outage = cluster.store.add_fault(action, access_key="replica*")
    for _ in range(2):
        with pytest.raises(psycopg.errors.SerializationFailure, match="store is not answering"):
            reader.execute(query.format("cold"))
    assert reader.execute(query.format("cached")).fetchall() == [(5, 32)]
    writer.execute("INSERT INTO cold VALUES (0, '')")
    cluster.store.remove_fault(outage)

    def read_cold_row():
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            return reader.execute(query.format("cold")).fetchall()

    assert wait_until(read_cold_row) == [(5, 32)]


def test_join_does_not_repeat_a_read_that_timed_out(start_cluster):
    cluster = start_cluster("--warm-cache=false", "--hedge-share=0")
    writer = cluster.connect()
    writer.execute("CREATE TABLE lines (id integer PRIMARY KEY, invoice integer)")
    writer.execute("CREATE INDEX ON lines (invoice)")
    writer.execute(
        "INSERT INTO lines SELECT g, g * 7919 % 100003 FROM generate_series(1, 100000) g"
    )
    reader = cluster.connect_after(writer)
    reader.execute("SET fenceline.enable_lookups = off")
    cluster.store.add_fault("hold_before", key="*.@(parquet|index)", access_key="replica*")
    # The error is that of the planner's read, and not of a scan that has waited again.
    with pytest.raises(psycopg.errors.SerializationFailure, match="cannot plan the join"):
        reader.execute(
            "SELECT count(*) FROM lines a JOIN lines b ON a.invoice = b.id WHERE a.invoice = 5"
        )


@pytest.mark.parametrize(
    ("status", "code"), [(403, "AccessDenied"), (400, "ExpiredToken"), (404, "NoSuchBucket")]
)
def test_failure_metric_counts_denied_requests(cluster, status, code):
    writer = cluster.connect()
    initial_count = get_metric(cluster, "fenceline_store_failures_total")
    rule = cluster.store.add_fault(
        "error", status=status, code=code, method="PUT", key="*/objects/*"
    )
    with pytest.raises(psycopg.Error):
        writer.execute("CREATE TABLE denied (id integer)")
    cluster.store.remove_fault(rule)
    assert get_metric(cluster, "fenceline_store_failures_total") > initial_count


def test_error_metric_counts_refused_logins(cluster):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect(password="wrong")
    assert get_metric(cluster, 'fenceline_errors_total{sqlstate="28P01"}') == 1
