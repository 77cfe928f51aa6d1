"""Large scans fetch column chunks from the owners or whole blocks from the store, and queue."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest
from support.cluster import Cluster
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

ACCOUNT_COUNT = 6000
LINES_PER_ACCOUNT = 10
COLUMNS = """account integer, month integer, line integer, product text, amount bigint, note text,
             PRIMARY KEY (account, month, line)"""
REPORT = "SELECT product, count(*), sum(amount) FROM lines WHERE month = {} GROUP BY 1"
#: Only a table of at most 3 MiB is cached in decoded form.
SMALL_MEMORY = "--memory-cache=4MiB"
#: Its columns do not fit in `SMALL_MEMORY`.
NOTES_REPORT = "SELECT product, count(*), max(note) FROM lines GROUP BY 1"
MESSAGES = "fenceline_cache_request_batches_total"
PEER_BYTES = 'fenceline_scan_bytes_total{source="peer"}'
STORE_BYTES = 'fenceline_scan_bytes_total{source="store"}'
THREE_REPLICAS = ("replica-1", "replica-2", "replica-3")
DISK_READS = 'fenceline_cache_reads_total{tier="disk"}'
HELD_BYTES = "fenceline_fill_held_bytes"
EXPECTED_BYTES = "fenceline_fill_expected_bytes"
QUEUED_SCANS = 'fenceline_large_scans{state="queued"}'
RUNNING_SCANS = 'fenceline_large_scans{state="running"}'


def copy_month(connection, table, month, seed=0):
    """Takes about 10 MB in the store, nearly all for `note`."""
    random = Random(10 * seed + month)
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        for index in range(ACCOUNT_COUNT * LINES_PER_ACCOUNT):
            account, line = divmod(index, LINES_PER_ACCOUNT)
            product = random.choice([None, "", *"abcde"])
            note = random.randbytes(150).hex()
            copy.write_row((account, month, line, product, random.randrange(10**6), note))


def create_lines(connection, month_count=1):
    connection.execute(f"CREATE TABLE lines ({COLUMNS}) PARTITION BY RANGE (month)")
    for month in range(month_count):
        bounds = f"FOR VALUES FROM ({month}) TO ({month + 1})"
        connection.execute(f"ALTER TABLE lines ADD PARTITION m{month} {bounds}")
        copy_month(connection, "lines", month)


def fetch_sorted(connection, sql):
    return sorted(map(repr, connection.execute(sql)))


def get_metric(cluster, name, server="replica-1"):
    return fetch_metrics(cluster.http_urls[server]).get(name, 0)


def count_block_reads(cluster):
    requests = cluster.store.get_statistics()["requests_by_class"]
    return requests.get("replica", {}).get("parquet", {}).get("GET", 0)


def list_block_sizes(cluster):
    return [size for key, size in cluster.store.list_keys().items() if key.endswith(".parquet")]


def measure_statement(cluster, connection, sql, server="replica-1"):
    """Returns the sorted rows, and the increase of each metric and of "block_reads"."""

    def take_sample():
        metrics = fetch_metrics(cluster.http_urls[server])
        return {**metrics, "block_reads": count_block_reads(cluster)}

    before = take_sample()
    rows = fetch_sorted(connection, sql)
    costs = {name: value - before.get(name, 0) for name, value in take_sample().items()}
    return rows, {PEER_BYTES: 0, STORE_BYTES: 0, MESSAGES: 0, **costs}


def wait_for_pool(cluster, writer, names):
    """Until a replica knows the members, it caches everything that it reads by itself."""
    writer.execute("CREATE TABLE probes (value float8)")

    def have_asked_peers():
        writer.execute("INSERT INTO probes VALUES (random())")
        for name in names:
            with cluster.connect_after(writer, name) as reader:
                reader.execute("SELECT sum(value) FROM probes")
        peer_reads = 'fenceline_cache_reads_total{tier="peer"}'
        return all(get_metric(cluster, peer_reads, name) > 0 for name in names)

    wait_until(have_asked_peers)


def fill_owners(connection):
    """Selective scans make the owners cache the row groups that they read.

    A hedged read may be served by another member than the owner. `note` does not fit in a small
    memory cache, so a repetition asks the owners again.
    """
    connection.execute("SET fenceline.enable_lookups = off")
    for first in range(0, ACCOUNT_COUNT, 500):
        accounts = f"account BETWEEN {first} AND {first + 499}"
        connection.execute(f"SELECT count(DISTINCT note) FROM lines WHERE {accounts}")


def wait_for_pooled_report(cluster, connection, sql, server):
    def is_pooled():
        fill_owners(connection)
        rows, costs = measure_statement(cluster, connection, sql, server)
        return costs["block_reads"] == 0 and (rows, costs)

    return wait_until(is_pooled)


@pytest.fixture(scope="module")
def single_replica(tmp_path_factory):
    """Its tests leave only a few row groups cached."""
    options = [SMALL_MEMORY, "--disk-cache=64MiB", "--warm-cache=false"]
    with Cluster(tmp_path_factory.mktemp("cluster"), *options) as cluster:
        with cluster.connect() as writer:
            create_lines(writer, month_count=2)
            cluster.connect_after(writer).close()
            expected = fetch_sorted(writer, NOTES_REPORT)
        yield cluster, expected


def test_cold_report_takes_one_request_for_each_block_and_caches_nothing(single_replica):
    cluster, expected = single_replica
    with cluster.connect("replica-1") as reader:
        for _ in range(3):
            rows, costs = measure_statement(cluster, reader, NOTES_REPORT)
            assert rows == expected
            assert 2 <= costs["block_reads"] <= len(list_block_sizes(cluster))


def test_corrupt_block_response_is_read_again(single_replica):
    cluster, expected = single_replica
    fault = cluster.store.add_fault("corrupt_body", method="GET", key="*.parquet", count=1)
    with cluster.connect("replica-1") as reader:
        assert fetch_sorted(reader, NOTES_REPORT) == expected
    assert cluster.store.get_fault(fault)["injected"] == 1


def test_reports_queue_for_a_slot_and_can_be_canceled(single_replica):
    cluster, expected = single_replica
    slot_count, report_count = 2, 5
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(cluster.connect("replica-1")) for _ in range(report_count)]
        pool = stack.enter_context(ThreadPoolExecutor(report_count))
        stack.callback(cluster.store.remove_all_faults)
        hold = cluster.store.add_fault("hold_before", method="GET", key="*.parquet")
        results = [pool.submit(fetch_sorted, c, NOTES_REPORT) for c in clients[:slot_count]]
        wait_until(lambda: get_metric(cluster, RUNNING_SCANS) == slot_count)
        results += [pool.submit(fetch_sorted, c, NOTES_REPORT) for c in clients[slot_count:]]
        wait_until(lambda: get_metric(cluster, QUEUED_SCANS) == report_count - slot_count)
        clients[-1].cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            results.pop().result()
        wait_until(lambda: get_metric(cluster, QUEUED_SCANS) == report_count - slot_count - 1)
        cluster.store.remove_fault(hold)
        assert [result.result() for result in results] == [expected] * (report_count - 1)
    wait_until(lambda: get_metric(cluster, RUNNING_SCANS) == 0)


def test_clients_that_stop_reading_do_not_block_a_report(single_replica):
    cluster, expected = single_replica
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            client = stack.enter_context(contextlib.closing(cluster.connect("replica-1")))
            client.pgconn.send_query(b"SELECT note, note, note, note, amount + 1 FROM lines")
        wait_until(lambda: get_metric(cluster, RUNNING_SCANS) == 2)
        with cluster.connect("replica-1") as reader:
            assert fetch_sorted(reader, NOTES_REPORT) == expected
        assert get_metric(cluster, RUNNING_SCANS) == 1
    wait_until(lambda: get_metric(cluster, RUNNING_SCANS) == 0)


def test_reports_do_not_displace_the_slices_of_lookups(single_replica):
    cluster, _ = single_replica
    with cluster.connect("replica-1") as reader:
        lookups = [f"SELECT * FROM lines WHERE account = {n} AND month = 0" for n in range(20)]
        for lookup in lookups:
            reader.execute(lookup)
        for _ in range(2):
            reader.execute(
                "SELECT product, sum(amount), max(line), max(account) FROM lines GROUP BY 1"
            )
        hits = 'fenceline_cache_slices_total{source="memory"}'
        hit_count = get_metric(cluster, hits)
        for lookup in lookups:
            reader.execute(lookup)
        assert get_metric(cluster, hits) - hit_count == len(lookups)


def test_repeated_report_runs_from_decoded_columns_if_they_fit(start_cluster):
    cluster = start_cluster("--warm-cache=false")
    with cluster.connect() as writer:
        create_lines(writer)
        with cluster.connect_after(writer) as reader:
            expected, costs = measure_statement(cluster, reader, REPORT.format(0))
            assert 2 <= costs["block_reads"] <= len(list_block_sizes(cluster))
            rows, costs = measure_statement(cluster, reader, REPORT.format(0))
    assert rows == expected
    assert costs["block_reads"] == 0


def test_pooled_report_moves_only_its_columns_and_survives_its_owners(start_cluster):
    cluster = start_cluster(
        "--memory-cache=1MiB", "--disk-cache=64MiB", "--warm-cache=false", replicas=3
    )
    sql = REPORT.format(0)
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.connect())
        create_lines(writer)
        expected = fetch_sorted(writer, sql)
        names = THREE_REPLICAS
        wait_for_pool(cluster, writer, names)
        readers = {name: stack.enter_context(cluster.connect_after(writer, name)) for name in names}
        costs = {}
        for name, reader in readers.items():
            rows, costs[name] = wait_for_pooled_report(cluster, reader, sql, name)
            assert rows == expected
        name = max(names, key=lambda name: costs[name][PEER_BYTES])
        # The table has about 60 row groups.
        assert 0 < costs[name][MESSAGES] <= 15
        assert 0 < costs[name][PEER_BYTES] < sum(list_block_sizes(cluster)) / 10

        for other in set(names) - {name}:
            cluster.send_signal(other)
        rows, costs = measure_statement(cluster, readers[name], sql, name)
        assert rows == expected
        assert 0 < costs["block_reads"] <= 3 * len(list_block_sizes(cluster))


def test_report_reads_resident_ranges_and_the_second_copies_of_a_dead_owner(start_cluster):
    cluster = start_cluster("--memory-cache=1MiB", "--disk-cache=16MiB", replicas=3, zones=3)
    # The reports select the same rows, but no cached result of one answers another.
    reports = (REPORT.format(f"0 AND amount > -{number}") for number in itertools.count(1))
    with cluster.connect() as writer:
        create_lines(writer)
        expected = fetch_sorted(writer, next(reports))
        table_size = sum(list_block_sizes(cluster))

        def get_metrics(metric):
            return {name: get_metric(cluster, metric, name) for name in THREE_REPLICAS}

        def has_two_copies():
            sizes = get_metrics(HELD_BYTES)
            return sizes == get_metrics(EXPECTED_BYTES) and sum(sizes.values()) > 1.9 * table_size

        def measure_stored_size(name):
            """Includes the pieces of earlier plans, which may cover the whole table."""
            size = 0
            for path in (cluster.directory / name / "cache" / "resident").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    size += path.stat().st_size
            return size

        # Two replicas can hold both copies before the third has created its directory.
        wait_until(lambda: len(list(cluster.directory.glob("replica-*/cache/resident"))) == 3)
        wait_until(has_two_copies)
        wait_until(lambda: min(map(measure_stored_size, THREE_REPLICAS)) < 0.9 * table_size)
        name = min(THREE_REPLICAS, key=measure_stored_size)
        with cluster.connect_after(writer, name) as reader:

            def find_busiest_owner():
                """Returns nothing if the report read the store, as it may after a new plan."""
                before = get_metrics(DISK_READS)
                rows, costs = measure_statement(cluster, reader, next(reports), name)
                assert rows == expected
                if costs[STORE_BYTES] > 0:
                    return None
                assert 0 < costs[PEER_BYTES] < table_size / 10
                after = get_metrics(DISK_READS)
                return max(set(THREE_REPLICAS) - {name}, key=lambda n: after[n] - before[n])

            cluster.send_signal(wait_until(find_busiest_owner))
            rows, costs = measure_statement(cluster, reader, next(reports), name)
            assert (rows, costs[STORE_BYTES]) == (expected, 0)


@pytest.mark.parametrize("memory", ["1MiB", "256MiB"])
def test_reports_equal_postgres_across_changes(start_cluster, postgres, memory):
    # No replica can hold the table.
    cluster = start_cluster(f"--memory-cache={memory}", "--disk-cache=12MiB", replicas=2)
    statements = [
        "SELECT product, month, count(*), sum(amount), sum(rate) FROM lines GROUP BY 1, 2",
        "SELECT count(*), min(rate) FROM lines WHERE month < 2",
        "SELECT rate, sum(amount) FROM lines WHERE account BETWEEN 77 AND 5432 GROUP BY 1",
        "SELECT note, account FROM lines ORDER BY note LIMIT 5",
        "SELECT account, amount FROM lines WHERE amount % 9973 = 1 ORDER BY 1 DESC, 2 LIMIT 9",
        """SELECT a.product, sum(b.amount) FROM lines a JOIN lines b USING (account, line)
           WHERE a.month = 0 AND b.month = 1 GROUP BY 1""",
    ]
    with cluster.connect() as writer, postgres.connect(autocommit=False) as reference:
        create_lines(writer, month_count=2)
        wait_for_pool(cluster, writer, ["replica-1", "replica-2"])
        with cluster.connect_after(writer) as reader:
            fill_owners(reader)
        writer.execute("CREATE TABLE incoming (LIKE lines INCLUDING ALL)")
        copy_month(writer, "incoming", 1, seed=1)
        writer.execute("ALTER TABLE lines EXCHANGE PARTITION m1 WITH TABLE incoming")
        reference.execute(f"CREATE TEMPORARY TABLE lines ({COLUMNS})")
        copy_month(reference, "lines", 0)
        copy_month(reference, "lines", 1, seed=1)
        for connection in (writer, reference):
            connection.execute("ALTER TABLE lines ADD COLUMN rate integer DEFAULT 7")
            # These scan as large scans too, and need the IDs of the rows.
            connection.execute(
                "UPDATE lines SET rate = line WHERE month = 0 AND amount % 30011 = 0"
            )
            connection.execute("DELETE FROM lines WHERE month = 1 AND amount % 20011 = 0")
        for name in ("replica-1", "replica-2"):
            with cluster.connect_after(writer, name) as reader:
                for sql in statements:
                    assert fetch_sorted(reader, sql) == fetch_sorted(reference, sql), sql
    received_sizes = [
        get_metric(cluster, metric, name)
        for metric in (STORE_BYTES, PEER_BYTES)
        for name in ("replica-1", "replica-2")
    ]
    assert sum(received_sizes) > 0
