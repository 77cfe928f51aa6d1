"""Concurrent writers of the two tables of a foreign key leave no row without its key."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import Cluster
from support.interleavings import compare_transactions, parse_steps, replay_steps

SETUP = """DROP TABLE IF EXISTS p, c, other; CREATE TABLE p (id int PRIMARY KEY, v int);
    CREATE TABLE c (id int PRIMARY KEY, p int CONSTRAINT k REFERENCES p {}, v int);
    INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1)"""
RESULT = "SELECT coalesce(p.id, 0), coalesce(c.id, 0) FROM p FULL JOIN c ON p.id = c.p"
INSERT = "INSERT INTO c VALUES (2, 2)"
DELETE = "DELETE FROM p WHERE id = 2"
SCRIPTS = {
    "reference_then_deletion": f"0 {INSERT} | 1 {DELETE}",
    "committed_reference": f"0 {INSERT} | 0 COMMIT | 1 {DELETE}",
    "rolled_back_reference": f"0 {INSERT} | 1 {DELETE} | 0 ROLLBACK",
    "deletion_then_reference": f"0 {DELETE} | 1 {INSERT} | 1 COMMIT",
    "rolled_back_deletion": f"0 {DELETE} | 1 {INSERT} | 1 COMMIT | 0 ROLLBACK",
    "changed_key": f"0 UPDATE p SET id = 3 WHERE id = 2 | 1 {INSERT}",
    "other_column": f"""0 UPDATE p SET v = 1 | 1 {INSERT} | 0 COMMIT
        | 2 INSERT INTO c VALUES (3, 2)""",
    "uncommitted_key": "0 INSERT INTO p VALUES (3) | 1 INSERT INTO c VALUES (3, 3)",
    "deleted_reference": "0 DELETE FROM c | 1 DELETE FROM p | 1 COMMIT",
    "updated_referencing_row": "0 UPDATE c SET v = 1 | 1 DELETE FROM p",
    "moved_referencing_row": "0 UPDATE c SET id = 5 | 1 DELETE FROM p | 0 ROLLBACK",
    "snapshot_after_check": f"""0 INSERT INTO c VALUES (3, 1) | 0 COMMIT | 1 {DELETE}
        | 1 SELECT id FROM c""",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), "--lease-period=60s", replicas=0) as running:
        yield running


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("option", ["", "ON DELETE CASCADE", "INITIALLY DEFERRED"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_interleaving_equals_postgres(cluster, postgres, isolation_level, option, name):
    steps = parse_steps(SCRIPTS[name])
    compare_transactions((cluster, postgres), SETUP.format(option), isolation_level, steps, RESULT)


@pytest.mark.parametrize(
    ("first", "second", "outcome"),
    [
        (INSERT, "ALTER TABLE p ALTER id TYPE int USING id * id", "23503"),
        ("CREATE TABLE other (p int REFERENCES p); INSERT INTO other VALUES (2)", DELETE, "23503"),
        (DELETE, "ALTER TABLE c ADD q int DEFAULT 2 REFERENCES p", "23503"),
        (DELETE, "ALTER TABLE c ALTER p TYPE int USING 2", "23503"),
        ("ALTER TABLE c RENAME CONSTRAINT k TO renamed", "DELETE FROM p", "23503"),
        ("ALTER TABLE c RENAME TO other", "DELETE FROM p", "23503"),
        ("ALTER TABLE c DROP CONSTRAINT k", "DELETE FROM p", "DELETE 2"),
        ("DROP TABLE c", "DELETE FROM p", "DELETE 2"),
        ("CREATE TABLE other (p int REFERENCES p)", "DROP TABLE p, c", "2BP01"),
    ],
)
def test_statement_sees_what_it_has_waited_for(cluster, first, second, outcome):
    record = [
        (0, f"BEGIN; {first}", {0: "BEGIN"}),
        (1, second, {}),
        (0, "COMMIT", {0: "COMMIT", 1: outcome}),
    ]
    replay_steps(cluster, SETUP.format(""), record)


@pytest.mark.parametrize("option", ["", "ON DELETE CASCADE ON UPDATE CASCADE INITIALLY DEFERRED"])
def test_no_snapshot_has_a_row_without_its_key(cluster, option):
    def write_rows(seed):
        generator = random.Random(seed)
        with cluster.connect() as connection:
            level = "repeatable read" if seed % 2 else "read committed"
            connection.execute(f"SET default_transaction_isolation = '{level}'")
            for _ in range(30):
                key, other = generator.randint(1, 4), generator.randint(1, 4)
                statements = [
                    f"INSERT INTO p VALUES ({key}) ON CONFLICT (id) DO UPDATE SET v = 1",
                    f"INSERT INTO c VALUES ({generator.getrandbits(30)}, {key})",
                    f"DELETE FROM p WHERE id = {key}",
                    f"DELETE FROM c WHERE p = {key}",
                    f"UPDATE p SET id = {other} WHERE id = {key}",
                    f"UPDATE c SET p = {other} WHERE p = {key}",
                ]
                with contextlib.suppress(
                    errors.IntegrityError, errors.SerializationFailure, errors.DeadlockDetected
                ):
                    connection.execute(";".join(generator.sample(statements, 1 + other % 2)))
                assert all(parent != 0 for parent, _ in connection.execute(RESULT))

    with cluster.connect() as connection, ThreadPoolExecutor(6) as executor:
        connection.execute(SETUP.format(option))
        list(executor.map(write_rows, range(6)))
