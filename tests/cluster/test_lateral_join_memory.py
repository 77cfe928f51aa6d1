"""A join before LEFT JOIN LATERAL runs within a budget that its cross product would exceed."""

import pytest

LATERAL_JOIN = """LEFT JOIN LATERAL (SELECT id FROM lines WHERE account_id = i.n
    ORDER BY id DESC LIMIT 1) latest ON true"""


@pytest.mark.parametrize(
    "joins",
    [
        f"JOIN generate_series(1, 30000) a (n) ON a.n = i.n {LATERAL_JOIN}",
        f"CROSS JOIN generate_series(1, 30000) a (n) {LATERAL_JOIN} WHERE a.n = i.n",
    ],
    ids=["on", "where"],
)
def test_join_condition_applies_before_the_lateral_join(start_cluster, joins):
    with start_cluster("--query-memory=256MiB", replicas=0).connect() as connection:
        connection.execute("CREATE TABLE lines (id integer PRIMARY KEY, account_id integer)")
        connection.execute("INSERT INTO lines VALUES (1, 1), (2, 1), (3, 2)")
        sql = f"SELECT count(a.n), sum(latest.id) FROM generate_series(1, 30000) i (n) {joins}"
        assert connection.execute(sql).fetchall() == [(30000, 5)]
