"""A sum fails exactly if its result overflows, however its partial sums are combined."""

import pytest
from support.cluster import Cluster
from support.statements import expect_error

ROW_COUNT = 130_000
# The sum of 100,000 amounts has 39 digits, and that of 170,142 exceeds 128 bits.
AMOUNT = 10**15
HALVES = "(SELECT {0} FROM transfers UNION ALL SELECT {1} FROM transfers) t (amount)"


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    with (
        Cluster(tmp_path_factory.mktemp("cluster"), "--compute-threads=4", replicas=0) as cluster,
        cluster.connect() as connection,
    ):
        connection.execute(
            f"""CREATE TABLE transfers (id int PRIMARY KEY, amount numeric(38,18));
            INSERT INTO transfers SELECT n, {AMOUNT} FROM generate_series(1, {ROW_COUNT}) n"""
        )
        yield connection


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(amount) FROM transfers",
        "SELECT sum(amount) > 0 FROM transfers",
        f"SELECT sum(amount) FROM {HALVES.format('amount', 'amount')}",
        f"SELECT sum(amount) FROM {HALVES.format('-amount', '-amount')} GROUP BY amount",
        f"SELECT avg(amount) FROM {HALVES.format('amount', 'amount')}",
        "SELECT sum(amount) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 999999 FOLLOWING) "
        "FROM transfers ORDER BY id LIMIT 1",
    ],
)
def test_sum_beyond_38_digits_fails(connection, query):
    with expect_error("22003"):
        connection.execute(query)


def test_partial_sums_may_overflow(connection):
    halves = HALVES.format("(amount * 3)::numeric(38,18)", "(amount * -3)::numeric(38,18)")
    query = f"SELECT sum(amount) FROM {halves}"
    assert connection.execute(query).fetchone() == (0,)


@pytest.mark.parametrize(
    "value", ["4e19::numeric(38,18)", "interval '800000000 days'", "interval '70000000 years'"]
)
def test_moving_sum_ignores_rows_outside_its_frames(connection, postgres, value):
    query = f"""SELECT (sum({value}) OVER (ORDER BY n ROWS 1 PRECEDING))::text
                FROM generate_series(1, 300) n ORDER BY n"""
    with postgres.connect() as reference:
        assert connection.execute(query).fetchall() == reference.execute(query).fetchall()
