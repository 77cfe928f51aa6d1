"""The store reads of transactions that change different rows of one partition."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
ROW_COUNT = 100_000
ROWS_PER_GROUP = 1024
LOAD = f"""CREATE INDEX ON t (code); INSERT INTO t
    SELECT g, g::bigint * 7919 % 10007, 0, md5(g::text)
    FROM generate_series(0, {ROW_COUNT - 1}) g"""
TABLE = "TABLE t (id int PRIMARY KEY, code int, amount int, note text)"
# Without caches, each row group takes a request, and reading a collected object fails.
NO_CACHES = ("--memory-cache=1KiB", "--disk-cache=0")


def start_block_read_counter(cluster):
    rule = cluster.store.add_fault(
        "error", method="GET", key="*.parquet", access_key="candidate*", skip=10**9
    )
    return lambda: cluster.store.get_fault(rule)["matched"]


def get_downloaded_size(cluster):
    return cluster.store.get_statistics()["bytes"]["candidate"]["downloaded"]


def update_row_group(connection, index):
    connection.execute(f"UPDATE t SET amount = amount + 1 WHERE id = {index * ROWS_PER_GROUP}")


def test_replaced_block_stays_cached_until_its_successor_commits(start_cluster):
    cluster = start_cluster(replicas=0)
    with ThreadPoolExecutor() as executor, cluster.connect() as writer, cluster.connect() as reader:
        writer.execute(f"CREATE {TABLE}; {LOAD}")
        get_read_count = start_block_read_counter(cluster)
        rule = cluster.store.add_fault("hold_before", method="PUT", key="*.table")
        update = executor.submit(
            writer.execute, "UPDATE t SET amount = 1 WHERE id % 1000 = 0 AND id < 70000"
        )
        wait_until(lambda: cluster.store.get_fault(rule)["held"])
        rows = reader.execute("SELECT amount FROM t WHERE id = 90000").fetchall()
        cluster.store.remove_fault(rule)
        assert (rows, update.result().rowcount, get_read_count()) == ([(0,)], 70, 0)


def test_file_is_read_before_the_commit_that_copies_it(start_cluster):
    cluster = start_cluster("--hedge-share=0", replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"CREATE {TABLE}; {LOAD}")
    cluster.stop()
    cluster.start()
    file_size = max(cluster.store.list_keys().values())
    with cluster.connect() as writer:
        for index in range(45):
            update_row_group(writer, index)
    wait_until(lambda: get_downloaded_size(cluster) > file_size)


def test_commit_of_another_row_does_not_repeat_the_work_of_a_long_transaction(start_cluster):
    cluster = start_cluster(*NO_CACHES, "--hedge-share=0", replicas=0)
    with cluster.connect() as writer, cluster.connect() as other:
        writer.execute(f"CREATE {TABLE}; {LOAD}")
        writer.execute(
            f"BEGIN; UPDATE t SET amount = 1 WHERE id % {ROWS_PER_GROUP} = 0 AND id < 40000"
        )
        read_sizes = []
        for index in range(50, 56):
            update_row_group(other, index)
            previous_size = get_downloaded_size(cluster)
            sql = f"SELECT amount FROM t WHERE id IN (0, {index * ROWS_PER_GROUP})"
            assert writer.execute(sql).fetchall() == [(1,), (1,)]
            read_sizes.append(get_downloaded_size(cluster) - previous_size)
        assert min(read_sizes) < read_sizes[0] / 3, read_sizes


def draw_change(generator, parity):
    """Changes only rows whose `id` has that `parity`. The keys repeat often."""
    key, code = 500 * generator.randrange(210) + parity, generator.randrange(20)
    return generator.choice(
        [
            f"UPDATE t SET amount = amount + 1, code = {code} WHERE id = {key}",
            f"UPDATE t SET note = 'z{code}' WHERE code = {code} AND id % 2 = {parity}",
            f"DELETE FROM t WHERE id IN ({key}, {key + 2})",
            f"INSERT INTO t VALUES ({key}, {code}, 1) ON CONFLICT (id) DO UPDATE SET amount = 7",
        ]
    )


@pytest.mark.timeout(900)
def test_long_transaction_beside_other_commits_matches_postgresql(start_cluster, postgres):
    generator = random.Random(1)
    cluster = start_cluster(*NO_CACHES, "--retention=0s", replicas=0)
    cluster.store.set_listing_delay(0)
    totals = "SELECT count(*), sum(id), sum(code), sum(amount), max(note) FROM t"

    def compare_statement(connections, sql):
        actual, expected = (connection.execute(sql) for connection in connections)
        assert actual.statusmessage == expected.statusmessage, sql
        assert not actual.description or actual.fetchall() == expected.fetchall(), sql

    with (
        cluster.connect() as writer,
        cluster.connect() as other,
        postgres.connect() as reference_writer,
        postgres.connect() as reference_other,
    ):
        writers, others = (writer, reference_writer), (other, reference_other)
        compare_statement(
            writers,
            f"""CREATE {TABLE} PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (90000);
            CREATE TABLE high PARTITION OF t FOR VALUES FROM (90000) TO (200000); {LOAD}""",
        )
        compare_statement(writers, "BEGIN; UPDATE t SET amount = 2 WHERE id % 3000 = 0")
        for step in range(60):
            for _ in range(generator.randrange(4)):
                compare_statement(others, draw_change(generator, 1))
            change = draw_change(generator, 0)
            is_undone = step % 13 == 12
            compare_statement(writers, f"SAVEPOINT s; {change}")
            compare_statement(writers, f"{totals} WHERE code = {generator.randrange(20)}")
            compare_statement(writers, "ROLLBACK TO s" if is_undone else "RELEASE s")
            if step % 10 == 5:
                # The transaction takes over a key that another one has just changed.
                compare_statement(others, f"DELETE FROM t WHERE id = {step * 1000 + 100}")
                compare_statement(writers, f"INSERT INTO t VALUES ({step * 1000 + 100}, 1, 9)")
            compare_statement(writers, totals)
        # This statement locks the partitions, and deletes by the row IDs of the overlay.
        compare_statement(writers, "DELETE FROM t WHERE id % 7 = 3; COMMIT")
        compare_statement(others, "SELECT * FROM t ORDER BY id")
        compare_statement(others, "DROP TABLE t")
    cluster.wait_for_collection()
