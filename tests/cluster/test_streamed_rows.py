"""A statement that neither sorts nor aggregates holds few of its rows in memory."""

import contextlib

import pytest
from support.cluster import Cluster

pytestmark = [
    pytest.mark.emulator,
    pytest.mark.uninstrumented(reason="the statements process hundreds of megabytes"),
]
DOCUMENT_COUNT = 2500
LINE_COUNT = 300_000


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Cluster(
        tmp_path_factory.mktemp("cluster"), "--query-memory=128MiB", replicas=0
    ) as running:
        with running.connect() as connection:
            connection.execute("CREATE TABLE documents (id int PRIMARY KEY, kind int, body text)")
            for first_id in range(0, DOCUMENT_COUNT, 100):
                connection.execute(
                    f"""INSERT INTO documents SELECT g, g % 5, repeat(md5(g::text), 2000)
                    FROM generate_series({first_id}, {first_id + 99}) g"""
                )
        yield running


@pytest.fixture
def client(server):
    with contextlib.closing(server.connect()) as connection:
        connection.execute("BEGIN")
        yield connection
        connection.execute("ROLLBACK")


def test_query_returns_one_row_of_each_chunk(client):
    columns = ", ".join(f"g + {offset}" for offset in range(16))
    query = f"SELECT {columns} FROM generate_series(1::bigint, 3000000) g WHERE g % 2000 = 0"
    assert client.execute(query).fetchall() == [
        tuple(range(value, value + 16)) for value in range(2000, 3_000_001, 2000)
    ]


def test_cursor_reads_long_rows(client):
    client.execute("DECLARE c CURSOR FOR SELECT * FROM documents; FETCH 10 c")
    assert client.execute("MOVE ALL c").rowcount == DOCUMENT_COUNT - 10


def test_update_changes_long_rows(client):
    assert client.execute("UPDATE documents SET kind = 0").rowcount == DOCUMENT_COUNT


def test_update_changes_each_row_once_for_several_joined_rows(client):
    row_count = 30_000
    client.execute(
        f"""CREATE TABLE lines (id int PRIMARY KEY, kind int);
        INSERT INTO lines SELECT g, g % 5 FROM generate_series(1, {row_count}) g"""
    )
    update = "UPDATE lines SET kind = kind + 10 FROM generate_series(1, 10) g WHERE kind = g % 5"
    assert client.execute(update).rowcount == row_count
    query = "SELECT count(*), bool_and(kind = id % 5 + 10) FROM lines"
    assert client.execute(query).fetchone() == (row_count, True)


def test_update_copies_a_long_row_once_for_many_matches(client):
    update = """UPDATE documents SET kind = kind + 10 FROM generate_series(1, 20000) g
        WHERE kind = g % 5 AND id < 10"""
    assert client.execute(update).rowcount == 10


def create_lines(client):
    client.execute(
        f"""CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds SELECT generate_series(0, 4);
        CREATE TABLE lines (id int PRIMARY KEY, kind int, memo text);
        INSERT INTO lines SELECT g, g % 5, lpad(g::text, 400)
        FROM generate_series(1, {LINE_COUNT}) g"""
    )


@pytest.mark.parametrize(
    "source",
    [
        "kinds",
        "generate_series(0, 4)",
    ],
)
def test_joined_update_exceeds_the_budget(client, source):
    create_lines(client)
    client.execute(f"UPDATE lines SET kind = kind + 10 FROM {source} k(n) WHERE kind = n")
    query = "SELECT count(*), bool_and(kind = id % 5 + 10) FROM lines"
    assert client.execute(query).fetchone() == (LINE_COUNT, True)


def test_update_joins_by_primary_keys_in_any_order(client):
    create_lines(client)
    update = "UPDATE lines SET kind = a.id FROM kinds a, kinds b WHERE b.id = kind AND a.id = b.id"
    assert client.execute(update).rowcount == LINE_COUNT


def test_update_changes_a_row_once_if_a_cast_merges_keys(client):
    client.execute(
        f"""CREATE TABLE keys (id bigint PRIMARY KEY); CREATE TABLE counters (id float8, n int);
        INSERT INTO keys VALUES ({2**60}), ({2**60 + 1});
        INSERT INTO counters VALUES ({2**60}, 0)"""
    )
    update = "UPDATE counters c SET n = n + 1 FROM keys k WHERE k.id = c.id RETURNING n"
    assert client.execute(update).fetchall() == [(1,)]
    assert client.execute("SELECT n FROM counters").fetchall() == [(1,)]
