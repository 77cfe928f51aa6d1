"""How the general path scans tables: while the store stalls, and with its shortcuts for reports."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from random import Random

import psycopg
import pytest
from support.waiting import wait_until

ROW_COUNT = 30_000
#: More than the server can start threads for.
STALLED_STATEMENT_COUNT = 90


def generate_rows():
    """`code` gains values as the scan proceeds, `label` becomes long, and `note` is unique."""
    random = Random(1)
    for index in range(ROW_COUNT):
        code = random.choice([None, "", f"c{random.randrange(index // 40 + 1)}", "twelve-bytes"])
        label = f"label {index % 7}" + " and more" * (index > 20_000 and index % 5 == 0)
        note = random.choice([None, "", f"{random.getrandbits(40):x}", f"é{index}" * 9])
        yield index // 10_000, index - 500, code, label, note


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    columns = "part integer, id bigint, code text, label text, note text, PRIMARY KEY (part, id)"
    with cluster.connect() as fenceline, postgres.connect() as reference:
        fenceline.execute(f"CREATE TABLE items ({columns}) PARTITION BY RANGE (part)")
        for part in range(3):
            bounds = f"FOR VALUES FROM ({part}) TO ({part + 1})"
            fenceline.execute(f"ALTER TABLE items ADD PARTITION p{part} {bounds}")
        reference.execute(f"CREATE TABLE items ({columns})")
        for connection in (fenceline, reference):
            with connection.cursor().copy("COPY items FROM STDIN") as copy:
                for row in generate_rows():
                    copy.write_row(row)
            connection.execute("CREATE TABLE owners (id bigint PRIMARY KEY, name text)")
            connection.execute(
                "INSERT INTO owners SELECT n, 'owner ' || n % 9 FROM generate_series(-20, 300) n"
            )
        yield fenceline, reference


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT code, count(*), sum(id) FROM items GROUP BY 1",
        "SELECT label, count(*), sum(id) FROM items GROUP BY 1",
        "SELECT left(note, 4), count(*), sum(id) FROM items GROUP BY 1",
        "SELECT code, label, part, count(DISTINCT note) FROM items GROUP BY 1, 2, 3",
        "SELECT part, id, note FROM items WHERE note LIKE '%ab%'",
        "SELECT id FROM items WHERE note LIKE '%0é12340é12340é12340é1234%'",
        "SELECT id FROM items WHERE part = 1 AND id BETWEEN 9777 AND 12345 AND note LIKE '%f0'",
        "SELECT count(*) FROM items WHERE note LIKE '%é%' AND label LIKE '%more'",
        "SELECT count(*) FROM items WHERE note NOT LIKE '%ab%'",
        "SELECT name, count(*), min(id), max(id) FROM items JOIN owners USING (id) GROUP BY 1",
        "SELECT id, part FROM items WHERE part >= 1 AND id + 1 <= 9501 OR id + 1 >= 29500",
        """WITH RECURSIVE chain(id) AS (SELECT 0::bigint UNION ALL
           SELECT items.id + 5000 FROM chain JOIN items USING (id)) SELECT id FROM chain""",
    ],
)
def test_report_equals_postgres(connections, sql):
    actual, expected = (sorted(map(repr, c.execute(sql))) for c in connections)
    assert expected
    assert actual == expected


def test_changes_the_rows_that_a_text_search_selects(connections):
    results = []
    for connection in connections:
        with connection.transaction(force_rollback=True):
            connection.execute("DELETE FROM items WHERE note LIKE '%ab%'")
            connection.execute("UPDATE owners SET id = id + 5000 WHERE name LIKE '%r 3%'")
            sql = "SELECT count(*), sum(id), max(id) FROM items JOIN owners USING (id)"
            results.append(connection.execute(sql).fetchall())
    assert results[0] == results[1]


@pytest.mark.emulator
def test_statements_that_wait_for_the_store_hold_no_thread(start_cluster):
    cluster = start_cluster("--warm-cache=false")
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.connect())
        with writer.transaction():
            for index in range(STALLED_STATEMENT_COUNT):
                writer.execute(f"CREATE TABLE t{index} (id integer PRIMARY KEY)")
                writer.execute(f"INSERT INTO t{index} VALUES ({index})")
        reader = stack.enter_context(cluster.connect_after(writer))
        clients = [
            stack.enter_context(cluster.connect("replica-1"))
            for _ in range(STALLED_STATEMENT_COUNT)
        ]
        pool = stack.enter_context(ThreadPoolExecutor(STALLED_STATEMENT_COUNT))
        stack.callback(cluster.store.remove_all_faults)
        hold = cluster.store.add_fault("hold_before", method="GET", key="*.parquet")
        results = [
            pool.submit(client.execute, f"SELECT sum(id * 2) FROM t{index}")
            for index, client in enumerate(clients)
        ]
        wait_until(lambda: cluster.store.get_fault(hold)["injected"] >= STALLED_STATEMENT_COUNT)
        assert reader.execute("SELECT sum(n) FROM generate_series(1, 4) n").fetchone() == (10,)
        clients[0].cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            results[0].result()
        cluster.store.remove_fault(hold)
        for index, result in list(enumerate(results))[1:]:
            assert result.result().fetchone() == (2 * index,)
