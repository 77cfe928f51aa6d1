"""A purge whose receiver has lost its name or its partition."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.statements import expect_error
from support.waiting import wait_until

OPTIONS = ("--retention=0s", "--history-retention=168h")
PURGE = "ALTER TABLE customers PURGE HISTORY"
SETUP = [
    "CREATE TABLE customers (id int, year int, balance int) PARTITION BY LIST (year)",
    "CREATE TABLE archive (LIKE customers) PARTITION BY LIST (year)",
    "CREATE TABLE archive_1 PARTITION OF customers FOR VALUES IN (1)",
    "CREATE TABLE archive_2 PARTITION OF archive FOR VALUES IN (2)",
    "INSERT INTO customers VALUES (1, 1, 0), (2, 1, 0)",
    "ALTER TABLE customers DETACH PARTITION archive_1",
    "ALTER TABLE archive ATTACH PARTITION archive_1 FOR VALUES IN (1)",
    "UPDATE archive SET balance = 1",
]


@pytest.fixture
def receiver_cluster(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        for statement in SETUP:
            writer.execute(statement)
    return cluster


def purge_during_change(cluster, change):
    """`change` commits while the purge waits for its lock on the receiver."""
    with ThreadPoolExecutor() as pool, cluster.connect() as writer, cluster.connect() as job:
        job.execute(f"BEGIN; {change}")
        purge = pool.submit(writer.execute, PURGE)
        with cluster.connect() as observer:
            wait_until(
                lambda: observer.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()
            )
        job.execute("COMMIT")
        purge.result()


@pytest.mark.parametrize(
    "removal", ["DROP TABLE archive_1", "ALTER TABLE archive DETACH PARTITION archive_1"]
)
def test_purge_succeeds_after_the_removal_of_an_emptied_partition(receiver_cluster, removal):
    with receiver_cluster.connect() as writer:
        for statement in ("UPDATE archive SET year = 2", removal, "VACUUM FULL", PURGE):
            writer.execute(statement)
        assert writer.execute("SELECT count(*) FROM archive").fetchone() == (2,)


def test_purge_rewrites_a_partition_that_is_detached_meanwhile(receiver_cluster):
    purge_during_change(receiver_cluster, "ALTER TABLE archive DETACH PARTITION archive_1")
    with receiver_cluster.connect() as reader:
        query = "SELECT table_name FROM fenceline.history WHERE operation = 'VACUUM FULL'"
        assert reader.execute(query).fetchall() == [("archive_1",)]


@pytest.mark.parametrize("change", ["DROP TABLE archive", "ALTER TABLE archive RENAME TO former"])
def test_purge_can_be_retried_if_the_receiver_loses_its_name(receiver_cluster, change):
    with expect_error("40001"):
        purge_during_change(receiver_cluster, change)
    with receiver_cluster.connect() as writer:
        writer.execute(PURGE)
