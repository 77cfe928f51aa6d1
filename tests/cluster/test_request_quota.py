"""The division of --store-request-limit among lookups, changes, reports and reads of the log."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.waiting import wait_until

REQUEST_LIMIT = 200
PARTITION_COUNT = 160
CLIENT_COUNT = 40
OPTIONS = ("--memory-cache=0", "--disk-cache=0", f"--store-request-limit={REQUEST_LIMIT}")

pytestmark = [
    pytest.mark.emulator,
    pytest.mark.uninstrumented("the clients must offer more than the store's limit"),
]


@pytest.fixture
def cluster(start_cluster):
    """Each lookup in its table `cold` takes a store request, and a scan one for each partition."""
    cluster = start_cluster(*OPTIONS, "--lease-period=5s")
    partitions = ", ".join(
        f"ADD PARTITION p{key} FOR VALUES FROM ({key}) TO ({key + 1})"
        for key in range(PARTITION_COUNT)
    )
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE cold (key int PRIMARY KEY, value int) PARTITION BY RANGE (key);
            ALTER TABLE cold {partitions};
            INSERT INTO cold SELECT n, n FROM generate_series(0, {PARTITION_COUNT - 1}) n"""
        )
        cluster.connect_after(writer).close()
    return cluster


@contextlib.contextmanager
def saturate_quota(cluster):
    """Enters once lookups on the replica have used the whole limit for several divisions."""
    stop_event = threading.Event()
    answers = []

    def run_lookups(first_key):
        with cluster.connect("replica-1") as reader:
            for key in itertools.cycle(range(first_key, PARTITION_COUNT, CLIENT_COUNT)):
                if stop_event.wait(0.02):
                    return
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    answers.append(reader.execute("SELECT value FROM cold WHERE key = %s", [key]))

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(run_lookups, range(CLIENT_COUNT))
        try:
            wait_until(lambda: len(answers) > 4 * REQUEST_LIMIT)
            yield
        finally:
            stop_event.set()
        list(results)


def test_change_proceeds_while_lookups_use_the_limit(cluster):
    with saturate_quota(cluster), cluster.connect(options="-c statement_timeout=20s") as writer:
        assert writer.execute("UPDATE cold SET value = 0 WHERE value = 7").rowcount == 1


def test_report_runs_after_the_primary_is_lost_in_an_overload(cluster):
    with saturate_quota(cluster):
        cluster.send_signal("candidate-1")
    with cluster.connect("replica-1", options="-c statement_timeout=20s") as reader:
        assert reader.execute("SELECT max(value) FROM cold").fetchone() == (PARTITION_COUNT - 1,)


def test_bulk_reader_is_refused_by_name_and_another_user_is_not(cluster):
    with cluster.connect() as writer:
        writer.execute(
            """CREATE USER bulk PASSWORD 'bulk'; GRANT SELECT ON cold TO bulk;
            CREATE TABLE recent (key int PRIMARY KEY, memo text);
            INSERT INTO recent SELECT n, md5(n::text) FROM generate_series(1, 5000) n"""
        )
        reader = cluster.connect_after(writer)
    # The first 503 stops the rise of the limit.
    cluster.store.set_request_limit(REQUEST_LIMIT)
    stop_event = threading.Event()
    refusals = []

    def run_lookups(first_key):
        with cluster.connect("replica-1", user="bulk", password="bulk") as bulk_reader:
            for key in itertools.cycle(range(first_key, PARTITION_COUNT, CLIENT_COUNT)):
                if stop_event.is_set():
                    return
                try:
                    bulk_reader.execute("SELECT value FROM cold WHERE key = %s", [key])
                except psycopg.errors.SerializationFailure as error:
                    refusals.append(str(error))

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(run_lookups, range(CLIENT_COUNT))
        try:
            wait_until(lambda: len(refusals) > 4 * REQUEST_LIMIT)
            for key in range(1, 51):
                reader.execute("SELECT 1;" * 10)
                query = "SELECT length(memo) FROM recent WHERE key = %s"
                assert reader.execute(query, [key]).fetchall() == [(32,)]
        finally:
            stop_event.set()
        list(results)
    assert any('user "bulk" has exceeded its share' in message for message in refusals)


def test_latest_reads_stay_within_the_limit(cluster):
    def count_requests():
        return sum(cluster.store.get_statistics()["requests"]["replica"].values())

    with cluster.connect("replica-1") as reader:
        reader.execute("SET fenceline.read_consistency = 'latest'")
        start_time, initial_count = time.monotonic(), count_requests()
        for _ in range(5 * REQUEST_LIMIT):
            assert reader.execute("SELECT value FROM cold WHERE key = -1").fetchall() == []
    request_count = count_requests() - initial_count
    assert request_count <= REQUEST_LIMIT * (time.monotonic() - start_time + 1)


def test_uploads_stay_within_the_limit(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    cluster.store.set_request_limit(REQUEST_LIMIT)
    cluster.connect().execute(
        ";".join(f"CREATE TABLE t{index} (id integer)" for index in range(2 * REQUEST_LIMIT))
    )
    assert cluster.store.get_statistics()["throttled"] == 0


def test_returning_candidate_stays_within_the_limit(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0, standbys=1)
    cluster.send_signal("candidate-2")
    cluster.store.set_request_limit(REQUEST_LIMIT)
    cluster.start_node("candidate-2")
    cluster.store.set_request_limit(0)
    assert cluster.store.get_statistics()["throttled"] == 0


def test_only_candidate_returns_within_the_limit(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    cluster.send_signal("candidate-1")
    cluster.store.set_profile("s3")
    cluster.store.set_request_limit(REQUEST_LIMIT)
    cluster.start_node("candidate-1")
    cluster.store.set_request_limit(0)
    assert cluster.store.get_statistics()["throttled"] == 0
    assert cluster.wait_for_primary() == "candidate-1"
