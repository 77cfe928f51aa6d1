"""Writers of a table with a unique index wait only for the same row or the same value."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import Cluster
from support.interleavings import compare_transactions, parse_steps

SETUP = """DROP TABLE IF EXISTS t, c, keyless;
    CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE, v int DEFAULT 0);
    CREATE TABLE c (u int REFERENCES t (u)); CREATE TABLE keyless (u int UNIQUE);
    INSERT INTO t VALUES (1, 10), (2, 20)"""
INSERT = "INSERT INTO t VALUES"
SCRIPTS = {
    "different_values": f"""0 {INSERT} (3, 30) | 1 UPDATE t SET u = 40 WHERE id = 1
        | 2 SELECT * FROM t WHERE id = 2 FOR UPDATE | 2 DELETE FROM t WHERE id = 2""",
    "same_value": f"0 {INSERT} (3, 30) | 1 {INSERT} (4, 30)",
    "committed_value": f"0 {INSERT} (3, 30) | 0 COMMIT | 1 {INSERT} (4, 30)",
    "rolled_back_value": f"""0 SAVEPOINT s | 0 {INSERT} (3, 30) | 1 {INSERT} (4, 30)
        | 0 ROLLBACK TO s""",
    "removed_value": f"0 UPDATE t SET u = 11 WHERE id = 1 | 1 {INSERT} (3, 10)",
    "restored_value": f"0 DELETE FROM t WHERE id = 1 | 1 {INSERT} (3, 10) | 0 ROLLBACK",
    "upsert": f"0 {INSERT} (3, 30) | 1 {INSERT} (4, 30) ON CONFLICT (u) DO UPDATE SET v = 1",
    "do_nothing": f"0 {INSERT} (3, 30) | 1 {INSERT} (4, 30), (5, 50) ON CONFLICT DO NOTHING",
    "own_pending_value": f"0 {INSERT} (3, 30) | 0 {INSERT} (4, 30)",
    "own_kept_value": f"0 UPDATE t SET v = 1 | 0 {INSERT} (3, 10)",
    "own_removed_value": f"0 UPDATE t SET u = u + 1 | 0 {INSERT} (3, 10) | 0 TABLE t",
    "value_of_same_statement": f"0 UPDATE t SET u = 10 | 1 {INSERT} (3, 30), (4, 30)",
    "moved_value": f"0 UPDATE t SET id = id + 5 | 0 {INSERT} (3, 10)",
    "without_primary_key": """0 INSERT INTO keyless VALUES (1), (NULL)
        | 1 INSERT INTO keyless VALUES (2), (NULL) | 1 INSERT INTO keyless VALUES (1)""",
    "referenced_value": """0 INSERT INTO c VALUES (10) | 1 UPDATE t SET v = 1
        | 1 UPDATE t SET u = 11 WHERE id = 1""",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--lease-period=60s", replicas=0) as running:
        yield running


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_interleaving_equals_postgres(cluster, postgres, isolation_level, name):
    steps = parse_steps(SCRIPTS[name])
    compare_transactions((cluster, postgres), SETUP, isolation_level, steps, "TABLE t")


def draw_change(generator):
    key, value = generator.randint(1, 8), generator.randint(1, 4)
    return generator.choice(
        [
            f"{INSERT} ({key}, {value})",
            f"{INSERT} ({key}, {value}) ON CONFLICT (u) DO UPDATE SET v = t.v + 1",
            f"UPDATE t SET u = {value} WHERE id = {key}",
            f"UPDATE t SET id = {key} WHERE u = {value}",
            f"DELETE FROM t WHERE u = {value}",
        ]
    )


def test_changes_of_one_transaction_equal_postgres(cluster, postgres):
    generator = random.Random(0)
    steps = [(0, "SAVEPOINT s")]
    for _ in range(100):
        steps += [(0, draw_change(generator)), (0, "SAVEPOINT s"), (0, "ROLLBACK TO s")]
    compare_transactions((cluster, postgres), SETUP, "READ COMMITTED", steps, "TABLE t")


def test_no_snapshot_has_a_duplicate(cluster):
    def write_rows(seed):
        generator = random.Random(seed)
        with cluster.connect() as connection:
            for _ in range(40):
                with contextlib.suppress(
                    errors.UniqueViolation, errors.SerializationFailure, errors.DeadlockDetected
                ):
                    connection.execute(draw_change(generator))
                values = connection.execute("SELECT u FROM t").fetchall()
                assert len(values) == len(set(values))

    with cluster.connect() as connection, ThreadPoolExecutor(6) as executor:
        connection.execute(SETUP)
        list(executor.map(write_rows, range(6)))
