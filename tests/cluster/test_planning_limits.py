"""Planning ends at a timeout, a cancel request or the memory budget, under the sanitizers too."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import Cluster
from support.server import fetch_url
from support.waiting import wait_until

# The optimizer substitutes each level's expression for both operands of the next.
EXPONENTIAL_FILTER = (
    f"SELECT a FROM {'(SELECT greatest(a, a) AS a FROM ' * 40}"
    f"(SELECT g AS a FROM generate_series(1, 9) g) s{') s' * 40} WHERE a > 0"
)
# The planner evaluates this constant, which takes hours and little memory.
SLOW_CONSTANT = "SELECT repeat('a', 4000000) LIKE '%' || repeat('a', 1000000) || 'b'"
MEMORY_CONSUMERS = {
    "optimizer": EXPONENTIAL_FILTER,
    "constants": "SELECT " + ", ".join(f"repeat('{'x' * 1000}', 4000) || {n}" for n in range(99)),
    "function": "SELECT cardinality(string_to_array(repeat(',', 4000000), ','))",
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    directory = tmp_path_factory.mktemp("planning_limits") / "cluster"
    with Cluster(directory, "--query-memory=64MiB", replicas=0) as cluster:
        yield cluster


def get_reserved_memory(server):
    metrics = fetch_url(server.http_urls["candidate-1"] + "/metrics")
    return float(metrics.partition("\nfenceline_query_memory_bytes ")[2].split()[0])


@pytest.fixture
def client(server):
    """Afterwards, planning must have ended, and so have released its memory."""
    with server.connect() as connection:
        yield connection
        wait_until(lambda: get_reserved_memory(server) < 1 << 20)
        connection.execute("RESET statement_timeout")
        assert connection.execute("SELECT sum(g) FROM generate_series(1, 3) g").fetchone() == (6,)


@pytest.mark.parametrize("name", MEMORY_CONSUMERS)
def test_refuses_planning_beyond_budget(client, name):
    with pytest.raises(psycopg.errors.OutOfMemory):
        client.execute(MEMORY_CONSUMERS[name])


def test_timeout_ends_planning(client):
    client.execute("SET statement_timeout = '1s'")
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        client.execute(SLOW_CONSTANT)


def test_cancel_request_ends_planning(server, client):
    with ThreadPoolExecutor() as executor:
        execution = executor.submit(client.execute, SLOW_CONSTANT)
        wait_until(lambda: get_reserved_memory(server) > 4_000_000)
        client.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
            execution.result()


@pytest.mark.parametrize(
    "step",
    [
        "SELECT g, max(a) AS a FROM ({}) s GROUP BY g",
        "SELECT g, max(a) OVER (PARTITION BY g) AS a FROM ({}) s",
    ],
    ids=["aggregates", "windows"],
)
def test_plans_a_long_chain_of_steps(client, step):
    query = "SELECT g, g AS a FROM generate_series(1, 2) g"
    for _ in range(40):
        query = step.format(query)
    assert client.execute(f"SELECT a FROM ({query}) s WHERE g = 2").fetchall() == [(2,)]
