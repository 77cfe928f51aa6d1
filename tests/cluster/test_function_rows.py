"""The rows of a set-returning function keep their order, and need memory only for themselves."""

import pytest

SCHEMA = """CREATE TABLE batches (id int PRIMARY KEY, numbers int[], document jsonb);
INSERT INTO batches SELECT 1, array_agg(n ORDER BY n), jsonb_agg(n ORDER BY n)
FROM generate_series(1, 5000) n"""


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect() as connection, postgres.connect() as reference:
        for session in (connection, reference):
            session.execute(SCHEMA)
        yield connection, reference


@pytest.mark.parametrize(
    "source",
    [
        "unnest((SELECT numbers FROM batches)) n",
        "generate_series(1, (SELECT id * 5000 FROM batches)) n",
        "(SELECT generate_series(1, (SELECT id * 5000 FROM batches)) n) q",
        "(SELECT unnest(numbers) n FROM batches GROUP BY id) q",
        "(SELECT unnest(numbers) n FROM batches JOIN generate_series(1, 1) g ON g = id) q",
        "(WITH w AS MATERIALIZED (TABLE batches) SELECT unnest(numbers) n FROM w) q",
        "(SELECT e::text::int n FROM jsonb_array_elements((SELECT document FROM batches)) e) q",
    ],
)
def test_filter_keeps_the_order_of_the_elements(connections, source):
    # The filter keeps only the last 8 rows of the first chunk.
    rows = f"{source} WHERE n * 2 > 4080"
    connection, reference = connections
    for query in [
        f"SELECT n FROM {rows} LIMIT 3",
        f"SELECT array_agg(n) FROM {rows}",
        f"SELECT n, row_number() OVER () FROM {rows}",
    ]:
        assert connection.execute(query).fetchall() == reference.execute(query).fetchall(), query
