"""Aggregates whose inputs exceed the batch sizes of the general engine."""

import pytest

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("sorts up to 600,000 rows")]


def compute_hash_group(key):
    """Returns which of its 16 groups of window partitions DuckDB chooses for the bigint `key`."""
    for _ in range(2):
        key = (key ^ key >> 32) * 0xD6E8FEB86659FD93 % 2**64
    return key >> 44 & 15


def test_ordered_window_aggregate_reads_only_its_partition(cluster):
    """Of 1,100,000 partitions, uses those of one hash group, which are finalized together."""
    keys = [str(key) for key in range(1_100_000) if compute_hash_group(key) == 0]
    assert len(keys) > 2**16
    query = """
        SELECT count(*), count(*) FILTER (WHERE total IS DISTINCT FROM n)
        FROM (SELECT n, sum(n::float8) OVER (PARTITION BY n ORDER BY n / 7
                  ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS total
              FROM (SELECT string_to_table(%s, ',')::bigint AS n) keys) totals
    """
    with cluster.connect() as connection:
        assert connection.execute(query, [",".join(keys)]).fetchone() == (len(keys), 0)


def test_aggregate_keeps_order_of_large_sorted_subquery(cluster):
    row_count = 600_000
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE numbers (n bigint PRIMARY KEY)")
        connection.execute(f"INSERT INTO numbers SELECT generate_series(1, {row_count})")
        (numbers,) = connection.execute(
            "SELECT json_agg(n) FROM (SELECT n FROM numbers ORDER BY n * 7919 % 100003, n) sorted"
        ).fetchone()
    assert numbers == sorted(range(1, row_count + 1), key=lambda n: n * 7919 % 100003)


def test_element_limit_applies_to_each_array_of_a_batch(cluster):
    """Together, the arrays exceed the limit of 8,388,608 elements."""
    query = """SELECT sum(cardinality(string_to_array(repeat('a,', 4199) || n, ',')))
               FROM generate_series(1, 2000) n"""
    with cluster.connect() as connection:
        assert connection.execute(query).fetchone() == (2000 * 4200,)
