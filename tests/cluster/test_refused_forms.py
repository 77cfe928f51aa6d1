"""Forms that release 1 documented, and that fail."""

import psycopg
import pytest

QUERIES = {
    "Q41: the form is refused": [
        "SELECT (SELECT r + n FROM (SELECT floor(random()) r) u) FROM t",
        "SELECT (WITH w AS (SELECT n + floor(random()) r) SELECT sum(r) FROM w, w v (s)) FROM t",
        "SELECT n FROM t WHERE (floor(random()), n) IN (SELECT 0, 2)",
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


@pytest.mark.parametrize(
    "query",
    [
        "SELECT v FROM (SELECT n::numeric(9,2) v FROM t) a "
        "JOIN (SELECT sum(n / 2::numeric(9,4)) v FROM t) b USING (v)",
        "SELECT n, n x FROM t GROUP BY n, x, ROLLUP (n + 1)",
        "SELECT v IN ('2') FROM (SELECT n::varchar v FROM t) u GROUP BY v = '2'",
    ],
)
def test_gives_the_values_of_postgresql(cluster, postgres, query):
    query = f"SELECT coalesce(v::text, 'NULL') FROM ({query}) q (v)"
    with cluster.connect() as actual, postgres.connect() as reference:
        assert fetch_column(actual, query) == fetch_column(reference, query)


def test_refuses_a_whole_row_with_an_omitted_key(cluster):
    with cluster.connect() as connection:
        connection.execute(
            "BEGIN; CREATE TABLE w (id int PRIMARY KEY, k int); INSERT INTO w VALUES (1, 3)"
        )
        query = "SELECT row_to_json(w)::text FROM w GROUP BY id, ROLLUP ({})"
        assert connection.execute(query.format("k + 1")).fetchall() == [('{"id":1,"k":3}',)] * 2
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="whole row"):
            connection.execute(query.format("k"))


def test_plans_row_subquery_in_join_below_inequality_join(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """CREATE TABLE c (a int PRIMARY KEY);
               INSERT INTO c SELECT generate_series(0, 255);
               CREATE TABLE i (a int, n bigint, m numeric(12,3), s text, PRIMARY KEY (a, n));
               INSERT INTO i SELECT g % 300, g, nullif(g * 7 % 23, 5) / 2.0, 'p' || g % 5
               FROM generate_series(0, 2999) g"""
        )
        result = connection.pgconn.exec_(
            b"""SELECT s FROM (SELECT a FROM c JOIN LATERAL (SELECT) z ON true) l
                JOIN (SELECT x.a, x.n s FROM i x JOIN i y ON y.a IN (x.a, x.n) AND y.s = x.s
                      AND (y.a, y.m) IN (SELECT a, m FROM i)) r ON r.a BETWEEN 1 AND l.a
                ORDER BY s LIMIT 10"""
        )
        assert result.ntuples == 10, result.error_message


@pytest.mark.parametrize(
    ("join", "expected_message"),
    [
        ("FULL JOIN (SELECT t.n) v ON u.n = v.n", "recursive input of a FULL JOIN"),
        ("FULL JOIN t v ON u.n = v.n + t.n", "outer query in the condition of a FULL JOIN"),
        ("RIGHT JOIN t v ON u.n IN (SELECT v.n)", "subquery in the condition of an outer join"),
        (
            "JOIN LATERAL (SELECT u.n) v ON v.n = (SELECT u.n)",
            "subquery in the condition of a LATERAL join",
        ),
    ],
)
def test_error_names_the_unsupported_join(cluster, join, expected_message):
    with cluster.connect() as connection:
        connection.execute("SET fenceline.enable_lookups = off")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=expected_message):
            connection.execute(
                f"WITH t (n) AS (VALUES (1), (2)) SELECT (SELECT count(*) FROM t u {join}) FROM t"
            )


@pytest.mark.parametrize("suffix", ["OFFSET 0", "ORDER BY kind", ""])
def test_outer_condition_stays_outside_materialized_query(cluster, suffix):
    query = f"""WITH w AS MATERIALIZED (
                  SELECT raw::int n FROM (VALUES ('number', '12'), ('note', 'n/a')) t (kind, raw)
                  JOIN (VALUES ('number'), ('integer')) k (kind) USING (kind) {suffix})
                SELECT n FROM w WHERE n > 5"""
    with cluster.connect() as connection:
        connection.execute("SET fenceline.enable_lookups = off")
        result = connection.pgconn.exec_(query.encode())
        assert result.ntuples == 1, result.error_message


def test_exists_ends_a_recursion_through_another_named_query(cluster):
    # The division by zero ends a recursion that runs beyond the rows that EXISTS needs.
    query = """
        WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 + 0 / (500 - n) FROM r),
          s AS (SELECT n * 2 m FROM r)
        SELECT EXISTS (SELECT FROM s WHERE m = 8), EXISTS (SELECT FROM s WHERE m = 10)"""
    with cluster.connect() as connection:
        assert connection.execute(query).fetchall() == [(True, True)]


@pytest.mark.parametrize(
    "search",
    [
        "5 < ANY (SELECT n FROM r)",
        "5 > ALL (SELECT nullif(n, 2) FROM r)",
        "(5, 1) < ANY (SELECT n, 1 FROM r WHERE n % 2 = 0)",
        "0 = ANY (SELECT n FROM r LIMIT 4)",
        "0 = ANY (SELECT nullif(n, 2) FROM r LIMIT 4)",
        "0 < ALL (SELECT nullif(n, 2) FROM r LIMIT 4)",
    ],
)
def test_any_and_all_end_a_recursion_at_the_deciding_row(cluster, postgres, search):
    query = f"""
        WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 + 0 / (500 - n) FROM r)
        SELECT {search}"""
    with cluster.connect() as actual, postgres.connect() as reference:
        assert actual.execute(query).fetchall() == reference.execute(query).fetchall()
