"""Reports on the types that need a sort key are aggregated by block too."""

import pytest

TYPE_DEFINITION = "CREATE TYPE {}.report_state AS ENUM ('open', 'paid', 'disputed')"
ROWS = """SELECT n AS id,
    (ARRAY['open', 'paid', 'disputed'])[1 + n / 70000]::{}.report_state AS state,
    (ARRAY['EUR', 'US', NULL])[1 + n / 100000]::char(3) AS currency,
    (ARRAY['10.0.0.9', '9.0.0.1', '::1'])[1 + n % 3]::inet AS address,
    (n % 2) * INTERVAL '1 month' AS term
    FROM generate_series(1, 260000) n"""


@pytest.mark.uninstrumented("aggregates 260,000 rows many times")
def test_report_is_aggregated_by_block(start_cluster, postgres):
    cluster = start_cluster()
    with cluster.connect() as writer, postgres.connect() as reference:
        for connection, schema in [(writer, "public"), (reference, "pg_temp")]:
            connection.execute(TYPE_DEFINITION.format(schema))
            connection.execute(f"CREATE TABLE {schema}.reports AS {ROWS.format(schema)}")
        statements = [
            f"SELECT {column}, count(*), sum(id) FROM reports GROUP BY 1"
            for column in ("state", "currency", "address", "term")
        ] + [
            f"""SELECT id % 2, min({column}), max({column}),
            min({column}) FILTER (WHERE id > 150000) FROM reports GROUP BY 1"""
            for column in ("state", "currency", "address")
        ]
        with cluster.connect_after(writer) as reader:
            for statement in statements:
                plan = reader.execute(f"EXPLAIN {statement}").fetchall()
                assert "FENCELINE_PARTIAL_SCAN" in str(plan), statement
                actual, expected = (
                    sorted(map(repr, connection.execute(statement)))
                    for connection in (reader, reference)
                )
                assert actual == expected, statement
