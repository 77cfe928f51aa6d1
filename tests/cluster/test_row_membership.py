"""A row on the left of IN (SELECT ...)."""

import pytest


@pytest.mark.emulator
@pytest.mark.uninstrumented("generates 1,000,000 rows")
def test_condition_does_not_compare_all_pairs_of_rows(cluster):
    query = """SELECT count(*) FROM generate_series(1, 1000000) n
               WHERE n > 10 AND (n, nullif(n % 7, 0)) IN
                 (SELECT m * 2, nullif(m * 2 % 7, 1) FROM generate_series(1, 500000) m)"""
    expected_count = sum(n % 7 > 1 for n in range(12, 1_000_001, 2))
    with cluster.connect(options="-c statement_timeout=60s") as connection:
        assert connection.execute(query).fetchone() == (expected_count,)
