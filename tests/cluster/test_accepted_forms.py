"""Forms that PostgreSQL rejects and Fenceline answers."""

import psycopg
import pytest


@pytest.fixture(scope="module")
def connection(cluster):
    with cluster.connect() as opened:
        opened.execute("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
        yield opened


@pytest.mark.parametrize(
    ("query", "expected_rows"),
    [
        ("SELECT n FROM t ORDER BY n LIMIT 1 FOR UPDATE OFFSET 1", [(2,)]),
        ("SELECT n FROM t ORDER BY n OFFSET 1 FOR UPDATE LIMIT 1", [(2,)]),
        (
            "SELECT n FROM generate_series(3, 4) g LEFT JOIN t ON n = g ORDER BY g FOR UPDATE",
            [(3,), (None,)],
        ),
    ],
)
def test_locking_clause_locks_the_table(cluster, connection, query, expected_rows):
    with cluster.connect() as writer, connection.transaction():
        assert connection.execute(query).fetchall() == expected_rows
        with pytest.raises(psycopg.errors.LockNotAvailable):
            writer.execute("SET lock_timeout = 50; DELETE FROM t")


def test_aggregate_in_window_filter_selects_groups(connection):
    query = "SELECT sum(max(n)) FILTER (WHERE count(*) > 1) OVER () FROM t GROUP BY n % 2"
    assert connection.execute(query).fetchall() == [(3,), (3,)]
