"""Rare forms whose values differ from those of PostgreSQL."""

import pytest

ROWS = """WITH t (a, f, n, m) AS (VALUES (1, 0::float8, 3::numeric(9,2), 3::numeric(12,4)),
                                         (3, '-0'::float8, 4::numeric(9,2), 3::numeric(12,4)))"""
KEY = "a = ANY (ARRAY[1, 2])"


@pytest.mark.xfail(reason="Q125, Q109", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    ("query", "expected_values"),
    [
        (
            f"SELECT NOT {KEY} FROM t GROUP BY ROLLUP ({KEY}, ({KEY}) = false) ORDER BY 1",
            ["False", "False", "True", "True", "None"],
        ),
        ("SELECT n FROM t JOIN (SELECT max(m) n FROM t) u USING (n)", ["3.0000"]),
    ],
)
def test_gives_the_values_of_postgresql(cluster, query, expected_values):
    with cluster.connect() as connection:
        rows = connection.execute(f"{ROWS} {query}").fetchall()
    assert [str(value) for (value,) in rows] == expected_values
