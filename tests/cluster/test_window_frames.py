"""Aggregates whose states own memory give PostgreSQL's answers over long window frames."""

import psycopg
import pytest

AGGREGATES = [
    "min(memo)",
    "max(memo) FILTER (WHERE g % 50 = 0)",
    "max(ARRAY[g % 97, g])",
    "string_agg(left(memo, 1), '')",
    "sum(g * interval '1 second')",
    "max(g % 97 * interval '1 second')",
    "sum(1 / g::numeric)",
    "var_pop(g)",
    "regr_count(g, length(memo))",
]
ROWS = """SELECT g, CASE WHEN g % 500 > 100 THEN md5(g::text) END AS memo
          FROM generate_series(1, 2500) g"""


@pytest.mark.parametrize(
    "window",
    [
        "ORDER BY g",
        "ORDER BY g ROWS 300 PRECEDING",
        "PARTITION BY g % 3 ORDER BY g ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
        "ORDER BY g ROWS BETWEEN 40 PRECEDING AND 40 FOLLOWING EXCLUDE CURRENT ROW",
        "PARTITION BY g / 90 ORDER BY g ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    ],
)
def test_aggregates_with_heap_states_match_postgres(cluster, postgres, window):
    calls = ", ".join(f"{aggregate} OVER w" for aggregate in AGGREGATES)
    query = f"SELECT g, {calls} FROM ({ROWS}) s WINDOW w AS ({window}) ORDER BY g"
    with cluster.connect() as client, psycopg.connect(postgres.dsn) as reference:
        for actual, expected in zip(client.execute(query), reference.execute(query), strict=True):
            assert actual == expected
