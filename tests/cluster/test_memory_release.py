"""A statement that ends early, by a limit or an error, releases its memory and its threads."""

import contextlib
import os
import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.server import fetch_metrics
from support.waiting import wait_until

SERIES = "(SELECT g, lpad(g::text, 200) AS memo FROM generate_series(1, {}) g) lines"
AGGREGATES = {
    "text_extremum": "max(memo)",
    "ordered": "string_agg(memo, ',' ORDER BY memo)",
    "concatenation": "string_agg(memo, ',')",
    "mode": "mode() WITHIN GROUP (ORDER BY memo)",
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with Cluster(directory, "--query-memory=96MiB", replicas=0, compute_thread_count=4) as running:
        yield running


def fetch_reserved_size(server):
    return fetch_metrics(server.http_urls["candidate-1"])["fenceline_query_memory_bytes"]


def wait_for_release(server):
    wait_until(lambda: fetch_reserved_size(server) < 1 << 20)


@pytest.mark.parametrize("name", AGGREGATES)
def test_frees_states_of_groups_that_are_not_read(server, name):
    query = f"SELECT max(memo), {AGGREGATES[name]} FROM {SERIES.format(20_000)} GROUP BY g"
    with server.connect() as client:
        assert len(client.execute(f"{query} LIMIT 10").fetchall()) == 10
        client.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH 10 c; COMMIT")
    wait_for_release(server)


@pytest.mark.parametrize("name", AGGREGATES)
def test_refuses_and_frees_states_beyond_the_budget(server, name):
    lines = "(SELECT g, repeat(repeat('x', 100), 50) || g AS memo FROM generate_series(1, 40000) g)"
    with server.connect() as client, pytest.raises(psycopg.errors.OutOfMemory):
        client.execute(f"SELECT min(x) FROM (SELECT {AGGREGATES[name]} x FROM {lines} GROUP BY g)")
    wait_for_release(server)


@pytest.mark.emulator
@pytest.mark.uninstrumented("it fills the budget many times")
def test_refused_statements_leave_the_whole_budget_to_later_ones(server):
    query = f"SELECT cardinality(array_agg(memo)) FROM {SERIES}"
    with server.connect() as client:
        # The buffer of an incomplete message takes memory that DuckDB does not know about.
        with contextlib.closing(server.connect()) as holder:
            os.write(holder.fileno(), b"Q" + struct.pack(">I", 60 << 20))
            wait_until(lambda: fetch_reserved_size(server) >= 60 << 20)
            for _ in range(50):
                with pytest.raises(psycopg.errors.OutOfMemory):
                    client.execute(query.format(1_000_000))
        wait_for_release(server)
        assert client.execute(query.format(50_000)).fetchone() == (50_000,)


@pytest.mark.emulator
@pytest.mark.uninstrumented("it fills the budget several times")
def test_refused_growth_of_a_partial_result_releases_the_budget(start_cluster):
    server = start_cluster(
        "--query-memory=96MiB", "--memory-cache=32MiB", replicas=0, compute_thread_count=4
    )
    with server.connect() as client:
        client.execute(
            """CREATE TABLE memos (id integer PRIMARY KEY, memo text);
               INSERT INTO memos SELECT g, md5(g::text) FROM generate_series(1, 400000) g"""
        )

    def run_reports(_):
        with server.connect() as reader:
            for _ in range(12):
                with contextlib.suppress(psycopg.errors.OutOfMemory):
                    reader.execute(
                        """SELECT count(m) FROM
                           (SELECT max(memo) m FROM memos WHERE id <= 100000 GROUP BY id)"""
                    )

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(run_reports, range(6)))
    wait_for_release(server)


@pytest.mark.emulator
@pytest.mark.uninstrumented("it repeats a race between the threads of a large statement")
def test_error_in_a_parallel_window_ends_all_its_threads(server):
    with server.connect() as client:
        client.execute(
            """CREATE TABLE measurements (id integer PRIMARY KEY, amount float8);
               INSERT INTO measurements
               SELECT g, CASE WHEN g IN (290001, 290002) THEN 1e308::float8 ELSE 1 END
               FROM generate_series(1, 300000) g;
               SET statement_timeout = '60s'"""
        )
        for _ in range(30):
            with pytest.raises(psycopg.errors.NumericValueOutOfRange):
                client.execute(
                    """SELECT count(total) FROM (SELECT sum(amount)
                       OVER (ORDER BY id ROWS 3 PRECEDING) AS total FROM measurements)"""
                )
    wait_for_release(server)


@pytest.mark.emulator
@pytest.mark.uninstrumented("its arrays take hundreds of megabytes")
@pytest.mark.parametrize(
    "condition", ["-g = ANY({})", "-g > ANY({})", "ARRAY[-g] && {}", "{} @> ARRAY[-g]"]
)
def test_timeout_ends_a_comparison_with_a_long_array(start_cluster, condition):
    server = start_cluster("--query-memory=4GiB", replicas=0)
    array = "ARRAY(SELECT generate_series(1, 2000000))"
    with server.connect() as client, pytest.raises(psycopg.errors.QueryCanceled):
        client.execute(
            f"""SET statement_timeout = '500ms';
                SELECT count(*) FROM generate_series(1, 10000000) g
                WHERE {condition.format(array)}"""
        )
    wait_for_release(server)


@pytest.mark.emulator
@pytest.mark.uninstrumented("it formats 600,000 elements")
def test_returns_a_long_array_within_a_small_budget(server):
    with server.connect() as client:
        row = client.execute("SELECT array_agg(g) FROM generate_series(1, 600000) g").fetchone()
    assert sorted(row[0]) == list(range(1, 600_001))
