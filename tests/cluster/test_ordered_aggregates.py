"""The buffers in which an aggregate with ORDER BY collects the rows of each group."""

import math

import pytest
from support.cluster import Cluster

pytestmark = pytest.mark.emulator


@pytest.mark.uninstrumented("sorts 300,000 rows")
def test_small_groups_fit_in_a_small_memory_budget(tmp_path):
    query = """SELECT sum(length(letters)) FROM (
                 SELECT string_agg(chr(97 + n % 26), '' ORDER BY n::text, -n) letters
                 FROM generate_series(1, 300000) n GROUP BY n % 10000) t"""
    with (
        Cluster(tmp_path, "--query-memory=256MiB", replicas=0) as cluster,
        cluster.connect() as connection,
    ):
        assert connection.execute(query).fetchone() == (300_000,)


def test_growing_buffers_keep_their_rows(cluster):
    """The groups are interleaved, and their sizes are the powers of 2 up to 4,096."""
    query = """SELECT gcd(n, 8192),
                 array_agg(nullif(n % 7, 0) || repeat('x', n % 20) ORDER BY ARRAY[-n])
               FROM generate_series(1, 8192) n GROUP BY 1"""
    expected = {}
    for n in range(8192, 0, -1):
        text = f"{n % 7}{'x' * (n % 20)}" if n % 7 else None
        expected.setdefault(math.gcd(n, 8192), []).append(text)
    with cluster.connect() as connection:
        assert dict(connection.execute(query).fetchall()) == expected
