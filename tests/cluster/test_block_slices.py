"""A small change uploads its row groups, and every reader sees the block's other slices."""

import random

import pytest

pytestmark = pytest.mark.emulator
ROW_COUNT = 40_000
TOTALS = "SELECT count(*), sum(id), sum(code), sum(amount), max(note) FROM t"


def format_load(table, row_count):
    return f"""INSERT INTO {table} (id, code, amount, note)
        SELECT g * 2, g::bigint * 7919 % 10007, 0, md5(g::text)
        FROM generate_series(1, {row_count}) g"""


def test_corrections_upload_at_most_128_kb_each(start_cluster):
    cluster = start_cluster(replicas=0)
    generator, row_count, correction_count = random.Random(1), 400_000, 100

    def get_uploaded_size():
        return cluster.store.get_statistics()["bytes"]["candidate"]["uploaded"]

    with cluster.connect() as client:
        client.execute("CREATE TABLE t (id int PRIMARY KEY, code int, amount int, note text)")
        client.execute(f"CREATE INDEX ON t (code); {format_load('t', row_count)}")
        initial_size = get_uploaded_size()
        for key in generator.sample(range(2, 2 * row_count, 2), correction_count):
            client.execute(f"UPDATE t SET amount = 1 WHERE id = {key}")
        assert get_uploaded_size() - initial_size <= correction_count * 128_000
        assert client.execute("SELECT sum(amount) FROM t").fetchone() == (correction_count,)


def draw_change(generator):
    """Returns a statement, and a code whose rows it changes."""
    key, code = 2 * generator.randint(1, ROW_COUNT), generator.randrange(10007)
    statements = [
        f"UPDATE t SET amount = amount + 1, code = {code} WHERE id = {key}",
        f"UPDATE t SET note = 'z{key}' WHERE code = {code}",
        f"DELETE FROM t WHERE id BETWEEN {key} AND {key + generator.choice([0, 9, 9, 4200])}",
        f"INSERT INTO t (id, code) VALUES ({key + 1}, {code}) ON CONFLICT DO NOTHING",
    ]
    return generator.choice(statements), code


def copy_rows(connection):
    with connection.cursor().copy("COPY t TO STDOUT") as copy:
        return sorted(b"".join(copy).splitlines())


@pytest.mark.timeout(900)
@pytest.mark.parametrize("key_clause", ["PRIMARY KEY", "NOT NULL"])
def test_random_changes_of_sliced_blocks_match_postgresql(start_cluster, postgres, key_clause):
    generator = random.Random(1)
    # Without caches, a read of a file that was released or collected too early fails.
    cluster = start_cluster("--retention=0s", "--memory-cache=1KiB", "--disk-cache=0", replicas=0)
    cluster.store.set_listing_delay(0)
    columns = f"id int {key_clause}, code int, amount int, note text"
    exchange = "ALTER TABLE t EXCHANGE PARTITION p WITH TABLE staging"
    with cluster.connect() as actual, postgres.connect() as expected:

        def compare_statement(sql):
            cursor, expected_cursor = actual.execute(sql), expected.execute(sql)
            assert cursor.statusmessage == expected_cursor.statusmessage, sql
            assert not cursor.description or cursor.fetchall() == expected_cursor.fetchall(), sql

        # The column IDs of the two tables differ.
        actual.execute(
            f"""CREATE TABLE t ({columns}) PARTITION BY RANGE (id);
            ALTER TABLE t ADD PARTITION p FOR VALUES FROM (0) TO (1000000);
            CREATE TABLE staging (dropped int, {columns}); ALTER TABLE staging DROP dropped;
            CREATE INDEX t_code ON t (code)"""
        )
        expected.execute(f"CREATE TEMPORARY TABLE t ({columns})")
        compare_statement(format_load("t", ROW_COUNT))
        for step in range(18):
            compare_statement("BEGIN")
            for _ in range(6):
                change, code = draw_change(generator)
                is_undone = step % 2 == 1 and generator.random() < 0.3
                compare_statement(f"SAVEPOINT s; {change}; ROLLBACK TO s" if is_undone else change)
                compare_statement(f"{TOTALS} WHERE code = {code}")
            compare_statement("ROLLBACK" if step % 5 == 4 else "COMMIT")
            if step % 6 == 1:
                mode = "CONCURRENTLY" if step == 7 else ""
                actual.execute("DROP INDEX t_code")
                actual.execute(f"CREATE INDEX {mode} t_code ON t (code)")
            elif step % 6 == 3:
                change = f"SET amount = {step} WHERE code = {step}"
                actual.execute(f"{exchange}; UPDATE staging {change}; {exchange}")
                expected.execute(f"UPDATE t {change}")
            elif step % 6 == 5:
                cluster.wait_for_collection()
                assert copy_rows(actual) == copy_rows(expected)
            compare_statement(TOTALS)
        compare_statement("ALTER TABLE t ADD rate int DEFAULT 7")
        compare_statement("UPDATE t SET rate = 8 WHERE id = (SELECT min(id) FROM t)")
        compare_statement("UPDATE t SET rate = 9 WHERE id = (SELECT max(id) FROM t)")
        assert copy_rows(actual) == copy_rows(expected)
        actual.execute("DROP TABLE t")
    cluster.wait_for_collection()


def test_a_rebuild_within_a_statement_indexes_the_slices_of_unchanged_blocks(start_cluster):
    with start_cluster(replicas=0).connect() as client:
        client.execute("CREATE TABLE t (id int PRIMARY KEY, code int, amount int, note text)")
        client.execute(f"CREATE INDEX ON t (code); {format_load('t', 400_000)}")
        client.execute("UPDATE t SET code = -1 WHERE id = 10000")
        client.execute("DELETE FROM t WHERE id > 450000")
        query = "SELECT id FROM t WHERE code = %s ORDER BY id"
        assert client.execute(query, [-1]).fetchall() == [(10000,)]
        assert client.execute(query, [0]).fetchall() == [
            (key,) for key in range(20014, 450001, 20014)
        ]
