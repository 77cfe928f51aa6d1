"""Forms that release 1 documented, and that fail with 0A000."""

import pytest

QUERIES = {
    "Q41: the form is refused": [
        "SELECT (SELECT r + n FROM (SELECT floor(random()) r) u) FROM t",
        "SELECT (WITH w AS (SELECT n + floor(random()) r) SELECT r FROM w) FROM t",
        "SELECT n FROM t WHERE (floor(random()), n) IN (SELECT 0, 2)",
        "SELECT c FROM t, LATERAL (SELECT count(*) c WHERE n > 1 GROUP BY GROUPING SETS ((), ()))",
    ],
    "Q46: the general engine binds no outer column here": [
        "SELECT (SELECT count(v.n) FROM t v RIGHT JOIN t u ON u.n = v.n + t.n + (SELECT 0)) FROM t",
    ],
}


def fetch_column(connection, query):
    """Returns no values if `query` fails."""
    result = connection.pgconn.exec_(f"WITH t (n) AS (VALUES (1), (2), (3)) {query}".encode())
    return sorted(result.get_value(row, 0) for row in range(result.ntuples))


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            query, marks=pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)
        )
        for reason, queries in QUERIES.items()
        for query in queries
    ],
)
def test_gives_the_answer_of_postgresql(cluster, postgres, query):
    with cluster.connect() as actual, postgres.connect() as reference:
        actual.execute("SET fenceline.enable_lookups = off")
        assert fetch_column(actual, query) == fetch_column(reference, query)
