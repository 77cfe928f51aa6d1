"""Row changes keep blocks large, indexes exact and values of any size intact."""

import hashlib
import random
from pathlib import Path

import pytest
from support.statements import copy_in, expect_error


@pytest.fixture
def own_cluster(start_cluster):
    return start_cluster(replicas=0)


def count_objects(cluster):
    """Returns the number of objects that tables reference."""
    summary = cluster.run_offline_command("verify").stdout.splitlines()[-1]
    return int(dict(field.split("=") for field in summary.split())["objects"])


def load_blocks(client):
    client.execute(
        """CREATE TABLE t (id bigint PRIMARY KEY, code bigint, note text);
        INSERT INTO t SELECT g * 1000, g % 50000, md5(g::text) FROM generate_series(1, 900000) g"""
    )


def test_blocks_that_deletes_made_small_are_merged(own_cluster):
    with own_cluster.connect() as client:
        load_blocks(client)
        assert count_objects(own_cluster) > 6
        for first in range(0, 900_000_000, 300_000_000):
            client.execute(
                f"DELETE FROM t WHERE id > {first} AND id <= {first + 300_000_000} AND code <> 7"
            )
        assert client.execute("SELECT count(*), sum(code) FROM t").fetchone() == (18, 126)
    # A version and a block, for this table and for the users.
    assert count_objects(own_cluster) == 4


def test_descending_inserts_after_a_large_block_share_one_block(own_cluster):
    with own_cluster.connect() as client:
        load_blocks(client)
        object_count = count_objects(own_cluster)
        for offset in range(20):
            client.execute(f"INSERT INTO t VALUES ({10**9 - offset})")
    assert count_objects(own_cluster) == object_count + 1


def test_dropping_an_index_releases_its_objects(own_cluster):
    with own_cluster.connect() as client:
        load_blocks(client)
        object_count = count_objects(own_cluster)
        client.execute("CREATE INDEX t_code ON t (code)")
        assert count_objects(own_cluster) > object_count
        client.execute("DROP INDEX t_code")
    assert count_objects(own_cluster) == object_count


def test_small_changes_keep_keys_summaries_and_indexes_exact(own_cluster):
    with own_cluster.connect() as client:
        load_blocks(client)
        client.execute(
            """CREATE INDEX ON t (code);
            INSERT INTO t SELECT g, -1 FROM generate_series(5001, 5999) g;
            DELETE FROM t WHERE id BETWEEN 2000000 AND 9000000;
            INSERT INTO t VALUES (0, 70000); UPDATE t SET code = 70000 WHERE id = 10000000"""
        )
        with expect_error("23505"):
            client.execute("INSERT INTO t VALUES (5500)")
        query = "SELECT id FROM t WHERE code = %s ORDER BY id"
        assert client.execute(query, [70000]).fetchall() == [(0,), (10000000,)]
        assert client.execute(query, [-1]).fetchall() == [(key,) for key in range(5001, 6000)]
        assert client.execute(query, [20000]).fetchall() == [
            (key * 1000,) for key in range(20000, 900000, 50000)
        ]
        assert client.execute("SELECT count(*) FROM t").fetchone() == (900000 + 999 - 7001 + 1,)


def count_new_objects(cluster, client, sql, suffix):
    initial_keys = set(cluster.store.list_keys())
    client.execute(sql)
    return sum(key.endswith(suffix) for key in set(cluster.store.list_keys()) - initial_keys)


@pytest.mark.emulator
def test_row_change_writes_at_most_one_index_object(own_cluster):
    with own_cluster.connect() as client:
        client.execute(
            """CREATE TABLE t (id int PRIMARY KEY, code int, amount int); CREATE INDEX ON t (code);
            INSERT INTO t SELECT g, g % 1000, 0 FROM generate_series(0, 9999) g"""
        )
        for sql, expected_count in [
            ("UPDATE t SET amount = 1 WHERE id IN (5, 5000)", 0),
            ("DELETE FROM t WHERE id BETWEEN 20 AND 29", 0),
            ("INSERT INTO t VALUES (20, 7)", 0),
            ("UPDATE t SET code = 900 WHERE id = 20", 0),
            ("UPDATE t SET code = NULL WHERE id = 20", 0),
            ("DELETE FROM t WHERE id BETWEEN 1024 AND 2047", 0),
            ("INSERT INTO t SELECT -g, g FROM generate_series(1, 200) g", 1),
        ]:
            assert count_new_objects(own_cluster, client, sql, ".index") == expected_count, sql


@pytest.mark.emulator
def test_repeated_updates_read_nothing_from_the_store(own_cluster):
    with own_cluster.connect() as client:
        client.execute(
            """CREATE TABLE t (id int PRIMARY KEY, amount int);
            INSERT INTO t SELECT g, 0 FROM generate_series(0, 9999) g"""
        )
        for key in range(0, 10000, 1000):
            client.execute(f"UPDATE t SET amount = 1 WHERE id = {key}")
    requests = own_cluster.store.get_statistics()["requests_by_class"]["candidate"]["parquet"]
    assert requests.get("GET", 0) == 0


def draw_small_change(generator):
    first = generator.randrange(24000)
    rows = f"id BETWEEN {first} AND {first + generator.choice([0, 4, 4, 40, 4200])}"
    value = generator.choice(["NULL", "-1", first // 20, first // 2 % 7, generator.randrange(1200)])
    column = generator.choice("ab")
    return generator.choice(
        [f"UPDATE t SET amount = amount + 1 WHERE {rows}"] * 3
        + [f"UPDATE t SET {column} = {value} WHERE {rows}"] * 3
        + [f"INSERT INTO t (id, {column}) VALUES ({first}, {value}) ON CONFLICT DO NOTHING"] * 2
        + [
            f"DELETE FROM t WHERE {rows} AND id % 5 <> 0",
            f"INSERT INTO t VALUES ({first}, 0, 0, 0) ON CONFLICT (id) DO UPDATE SET a = {value}",
            generator.choice(
                ["DROP INDEX IF EXISTS t_b", "CREATE INDEX IF NOT EXISTS t_b ON t (b)"]
            ),
        ]
    ), f"{column} IS NULL" if value == "NULL" else f"{column} = {value}"


def test_random_small_changes_match_postgresql(start_cluster, postgres):
    generator = random.Random(1)
    cluster = start_cluster("--retention=0s", replicas=0)
    if cluster.store:
        cluster.store.set_listing_delay(0)
    with cluster.connect() as actual, postgres.connect() as expected:

        def compare_statement(sql):
            cursors = [connection.execute(sql) for connection in (actual, expected)]
            results = [(c.statusmessage, c.description and c.fetchall()) for c in cursors]
            assert results[0] == results[1], sql

        compare_statement(
            """DROP TABLE IF EXISTS t;
            CREATE TABLE t (id int PRIMARY KEY, a int, b int, amount int);
            CREATE INDEX t_a ON t (a); CREATE INDEX t_b ON t (b);
            INSERT INTO t SELECT g * 2, g / 10, g % 7, 0 FROM generate_series(0, 11999) g"""
        )
        totals = "SELECT count(*), sum(id), sum(a), sum(b), sum(amount) FROM t"
        for _ in range(15):
            compare_statement("BEGIN")
            for _ in range(10):
                change, condition = draw_small_change(generator)
                ending = generator.choice(["", "", "", "RELEASE s", "ROLLBACK TO s; RELEASE s"])
                compare_statement(f"SAVEPOINT s; {change}; {ending}" if ending else change)
                compare_statement(f"{totals} WHERE {condition}")
            compare_statement(generator.choice(["COMMIT"] * 4 + ["ROLLBACK"]))
            compare_statement(totals)

    cluster.wait_for_collection()


@pytest.mark.uninstrumented(reason="shadow memory multiplies its several GiB of values")
def test_one_vector_of_values_may_exceed_four_gibibytes(start_cluster):
    count = 320_000
    with start_cluster("--query-memory=16GiB", replicas=0).connect() as client:
        client.execute("CREATE TABLE long_values (id int PRIMARY KEY, note text)")
        client.execute(
            f"INSERT INTO long_values SELECT g, repeat('abcdefg', {count})"
            " FROM generate_series(1, 2048) g"
        )
        query = "SELECT md5(note) FROM long_values WHERE id IN (1, 1953, 2048)"
        assert (
            client.execute(query).fetchall() == [(hashlib.md5(b"abcdefg" * count).hexdigest(),)] * 3
        )


def test_copy_repeats_a_long_default_in_several_batches(cluster):
    with cluster.connect() as client:
        client.execute("CREATE TABLE defaults (id int, note text DEFAULT repeat('x', 10000))")
        data = "".join(f"{key}\n" for key in range(5000))
        assert copy_in(client, "COPY defaults (id) FROM STDIN", data) == 5000
        query = "SELECT count(DISTINCT id), sum(length(note)) FROM defaults"
        assert client.execute(query).fetchone() == (5000, 50_000_000)


def test_long_keys_and_long_initial_values_are_refused(cluster):
    with cluster.connect() as client:
        client.execute("CREATE TABLE limited (name text PRIMARY KEY)")
        client.execute("ALTER TABLE limited ADD first text DEFAULT repeat('x', 2000)")
        client.execute("INSERT INTO limited VALUES (repeat('x', 8000))")
        with expect_error("54000"):
            client.execute("INSERT INTO limited VALUES (repeat('x', 9000))")
        with expect_error("54000"):
            client.execute("ALTER TABLE limited ADD second text DEFAULT repeat('x', 2000)")
        assert client.execute("SELECT length(first) FROM limited").fetchall() == [(2000,)]


@pytest.mark.parametrize("method", ["RANGE", "LIST"])
def test_many_clauses_find_added_and_dropped_partitions(cluster, method):
    def format_addition(number):
        bounds = f"FROM ({number}) TO ({number + 1})"
        bounds = bounds if method == "RANGE" else f"IN ({number}, {2000 - number})"
        return f"ADD PARTITION p{number} FOR VALUES {bounds}"

    table = f"many_{method}"
    clauses = [
        *map(format_addition, range(400)),
        *(f"DROP PARTITION p{n}" for n in range(0, 400, 2)),
        format_addition(8),
    ]
    alter = f"ALTER TABLE {table} {', '.join(clauses)}"
    with cluster.connect() as client:
        client.execute(f"CREATE TABLE {table} (id int) PARTITION BY {method} (id)")
        with expect_error("42P07"):
            client.execute(f"{alter}, {format_addition(399)}")
        with expect_error("42P17"):
            client.execute(f"{alter}, {format_addition(399).replace('p399', 'other')}")
        client.execute(f"{alter}; INSERT INTO {table} VALUES (8), (399)")
        with expect_error("23514"):
            client.execute(f"INSERT INTO {table} VALUES (398)")


@pytest.mark.uninstrumented(reason="measures resident memory")
def test_replaced_blocks_do_not_fill_the_memory_cache(start_cluster):
    cluster = start_cluster("--memory-cache=2GiB", replicas=0)
    status_path = Path(f"/proc/{cluster.get_status()['nodes'][0]['pid']}/status")
    with cluster.connect() as client:
        client.execute(
            """CREATE TABLE t (id int PRIMARY KEY, amount int, note text);
            INSERT INTO t SELECT g, 0, md5(g::text) FROM generate_series(1, 200000) g"""
        )
        resident_sizes_kib = []
        for statement_count in (20, 150):
            for _ in range(statement_count):
                client.execute("UPDATE t SET amount = amount + 1 WHERE id = 1")
            status = status_path.read_text()
            resident_sizes_kib.append(int(status.partition("VmRSS:")[2].split()[0]))
    # The 150 replaced blocks have 500 MiB.
    assert resident_sizes_kib[1] - resident_sizes_kib[0] < 250 << 10
