"""Forms that release 1 documented, and that fail with 0A000."""

import pytest

QUERIES = {
    "Q41: the form is refused": [
        "SELECT count(*) FROM (SELECT floor(random())::numeric FROM t GROUP BY 1) s",
        "SELECT avg(floor(random())) OVER () FROM t",
        "SELECT count(*) OVER (ORDER BY floor(random()) RANGE 1 PRECEDING) FROM t",
        "SELECT count(*) FROM t, generate_series(1, n + floor(random())::integer)",
        "SELECT ntile(n) OVER (ORDER BY n) FROM t",
        "SELECT c FROM t, LATERAL (SELECT count(*) c WHERE n > 1 GROUP BY GROUPING SETS ((), ()))",
        "SELECT count(*) FROM t GROUP BY GROUPING SETS (n::text, n::text::varchar)",
        "SELECT count(*) OVER (ORDER BY n::float8 RANGE 'Infinity' PRECEDING) FROM t",
        "SELECT substring('INV-7' FROM '%!\"7!\"' FOR '!')",
    ],
    "Q46: the general engine binds no outer column here": [
        "SELECT (SELECT sum(count(*) + t.n) OVER () FROM t u) FROM t",
        "SELECT (SELECT count(v.n) FROM t u LEFT JOIN t v ON u.n = v.n + t.n + (SELECT 0)) FROM t",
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
