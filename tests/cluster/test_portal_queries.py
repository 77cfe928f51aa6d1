"""Key-driven joins, subqueries, pages and expressions give the rows of the general engine and of
PostgreSQL."""

import contextlib
import os
import re
from random import Random

import pytest
from support.cluster import Cluster
from support.lookup_comparison import count_peer_slices, is_on_lookup_path, run_lookup
from support.lookup_generator import Lookup
from support.portal_generator import PortalGenerator, create_tables
from support.server import fetch_metrics
from support.waiting import wait_until

SEED = int(os.environ.get("FENCELINE_TEST_SEED", "1"))
QUERY_COUNT = int(os.environ.get("FENCELINE_TEST_QUERY_COUNT", "200"))
#: Whether `REFUSED_INDEXES` and `SLOW_INDEXES` describe the generated queries.
USES_DEFAULT_QUERIES = (SEED, QUERY_COUNT) == (1, 200)
#: The indexes of the queries that the general engine refuses, by time zone.
REFUSED_INDEXES = {"UTC": [87], "America/New_York": []}
#: Likewise, the queries for which it needs up to minutes on the complete tables.
SLOW_INDEXES = {"UTC": [7, 62, 132], "America/New_York": [4, 25, 62, 73, 127]}


@pytest.fixture(scope="module")
def portal(tmp_path_factory):
    """Its replicas read slices, as they do once their memory is full."""
    directory = tmp_path_factory.mktemp("portal")
    with Cluster(directory, "--slice-reads=always", "--disk-cache=0", replicas=2) as running:
        with running.connect() as writer:
            create_tables(writer, is_partitioned=True)
            for name in ("replica-1", "replica-2"):
                running.connect_after(writer, name).close()
                url = running.http_urls[name]
                wait_until(lambda url=url: fetch_metrics(url).get("fenceline_cache_members") == 2)
        yield running


@pytest.fixture(scope="module")
def local(cluster):
    """A connection whose lookups read whole row groups."""
    with cluster.connect() as connection:
        create_tables(connection, is_partitioned=True)
        yield connection


@pytest.fixture(scope="module")
def reference(postgres):
    with postgres.connect() as connection:
        connection.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        create_tables(connection, is_partitioned=False)
        connection.execute("ANALYZE; SET jit = off; SET statement_timeout = '60s'")
        yield connection


def run_query(connection, sql, lookup):
    """Omits type modifiers, which PostgreSQL derives after it has substituted the parameters."""
    description, rows = run_lookup(connection, sql, lookup)
    return description if isinstance(description, bytes) else [c[:2] for c in description], rows


def run_on_reduced_tables(connection, sql, lookup):
    """Keeps the first 100 invoices, and those whose ID is in `sql` or in the parameters."""
    numbers = ", ".join(re.findall(r"\d+", f"{sql} {lookup.parameters}"))
    with connection.transaction(force_rollback=True):
        for table, column in (("invoices", "id"), ("items", "invoice"), ("notes", "invoice")):
            connection.execute(
                f"DELETE FROM {table} WHERE {column} >= 100 AND {column} NOT IN ({numbers})"
            )
        return run_query(connection, sql, lookup)


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York"])
def test_random_queries_match(cluster, local, portal, reference, time_zone):
    generator = PortalGenerator(Random(f"{SEED} {time_zone}"))
    lookup_count = row_count = 0
    refused_indexes = []
    with contextlib.ExitStack() as stack:
        general = stack.enter_context(cluster.connect())
        general.execute("SET fenceline.enable_lookups = off; SET statement_timeout = 0")
        readers = [local, *(stack.enter_context(portal.connect(f"replica-{n}")) for n in (1, 2))]
        for connection in (reference, general, *readers):
            connection.execute(f"SET TimeZone = '{time_zone}'")
        for index in range(QUERY_COUNT):
            sql, lookup = generator.generate_query()
            if not is_on_lookup_path(local, sql, lookup):
                continue
            context = f"seed={SEED}: {sql} with {lookup.parameters}"
            expected = run_query(reference, sql, lookup)
            for reader in readers:
                assert run_query(reader, sql, lookup) == expected, context
            lookup_count += 1
            row_count += len(expected[1])
            if USES_DEFAULT_QUERIES and index not in SLOW_INDEXES[time_zone]:
                actual = run_query(general, sql, lookup)
            else:
                expected = run_on_reduced_tables(reference, sql, lookup)
                actual = run_on_reduced_tables(general, sql, lookup)
            if actual[0] == b"0A000":
                refused_indexes.append(index)
            else:
                assert actual == expected, context
    if USES_DEFAULT_QUERIES:
        assert refused_indexes == REFUSED_INDEXES[time_zone]
    assert len(refused_indexes) < QUERY_COUNT / 10
    assert lookup_count > 0.8 * QUERY_COUNT
    assert row_count > QUERY_COUNT
    assert count_peer_slices(portal) > 0


def explain_query(connection, sql):
    return [line for (line,) in connection.execute(sql)]


def test_explain_shows_the_plan_that_runs(local):
    sql = """SELECT c.name, latest.id FROM customers c LEFT JOIN LATERAL (SELECT id FROM invoices
        WHERE customer = c.id ORDER BY day DESC, id DESC LIMIT 3) latest ON true WHERE c.id = 4"""
    assert explain_query(local, f"EXPLAIN {sql}") == [
        "Lookup on customers",
        "  Partitions: 1 of 1",
        "  Row groups: 1",
        "Left join",
        "  Subquery",
        "    Lookup on invoices",
        "      Partitions: 1 of 6",
        "      Row groups: 1",
        "      Order: primary key",
    ]
    assert explain_query(local, f"EXPLAIN ANALYZE {sql}") == explain_query(local, f"EXPLAIN {sql}")


def test_join_sends_one_message_for_all_rows_of_each_table(portal):
    sql = """SELECT count(DISTINCT code) FROM items JOIN products ON code = product
        WHERE invoice BETWEEN 4321 AND 4345"""
    metric = 'fenceline_cache_slices_total{source="%s"}'
    for name in ("replica-1", "replica-2"):

        def count_requests(url=portal.http_urls[name]):
            metrics = fetch_metrics(url)
            return sum(metrics.get(metric % source, 0) for source in ("memory", "peer", "local"))

        with portal.connect(name) as replica:
            start = count_requests()
            assert replica.execute(sql).fetchone()[0] >= 20
            assert count_requests() - start == 2


@pytest.mark.parametrize(
    ("expression", "sqlstate"),
    [
        ("1 / (id - 2)", b"22012"),
        ("id * 2147483647", b"22003"),
        ("credit::numeric(2,1)", b"22003"),
        ("name::integer", b"22P02"),
        ("(SELECT id FROM invoices WHERE customer = customers.id)", b"21000"),
    ],
)
def test_error_of_an_expression_is_that_of_postgres(local, reference, expression, sqlstate):
    sql = f"SELECT {expression} FROM customers WHERE id = $1"
    lookup = Lookup(parameters=["-1"], parameter_oids=[0])
    assert is_on_lookup_path(local, sql, lookup)
    lookup.parameters = ["2"]
    assert run_lookup(local, sql, lookup)[0] == run_lookup(reference, sql, lookup)[0] == sqlstate


def test_numeric_beyond_38_digits_is_exact(local, reference):
    sql = f"SELECT credit * {10**36} * credit FROM customers WHERE id = 2"
    assert run_lookup(local, sql, Lookup()) == run_lookup(reference, sql, Lookup())
