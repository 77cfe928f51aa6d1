"""Conditions on the result of EXCEPT, which the optimizer pushes into its inputs."""

import pytest
from support.cluster import Cluster


@pytest.mark.emulator
@pytest.mark.uninstrumented("generates 2,000,000 rows")
def test_condition_with_function_call_reduces_memory_use(tmp_path):
    query = """SELECT count(*) FROM (
                 SELECT n, lpad(n::text, 200) FROM generate_series(1, 2000000) n
                 EXCEPT SELECT 0, '') t
               WHERE mod(n, 1000) = 0"""
    with (
        Cluster(tmp_path, "--query-memory=256MiB", replicas=0) as cluster,
        cluster.connect() as connection,
    ):
        assert connection.execute(query).fetchone() == (2000,)


@pytest.mark.parametrize("suffix", ["OFFSET 0", ""])
def test_condition_does_not_fail_for_removed_row(cluster, suffix):
    query = f"""SELECT n FROM (SELECT n FROM generate_series(0, 5) n EXCEPT SELECT 0 {suffix}) t
                WHERE 100 / n > 30 AND n < 3 ORDER BY n"""
    with cluster.connect() as connection:
        result = connection.pgconn.exec_(query.encode())
        values = [result.get_value(row, 0) for row in range(result.ntuples)]
        assert values == [b"1", b"2"], result.error_message


def test_except_all_keeps_a_negative_zero(cluster):
    query = """SELECT n, round(n / -10::float8) FROM generate_series(1, 3) n
               EXCEPT ALL SELECT n, 0 FROM generate_series(1, 2) n"""
    with cluster.connect() as connection:
        assert str(connection.execute(query).fetchall()) == "[(3, -0.0)]"
