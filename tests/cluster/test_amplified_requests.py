"""A small request whose values expand to gigabytes is refused before they are allocated."""

from pathlib import Path

import psycopg
import pytest

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("it measures resident memory")]

MAX_RESIDENT_SIZE = 900 << 20


@pytest.fixture
def server(start_cluster):
    running = start_cluster("--query-memory=128MiB", "--memory-cache=32MiB", replicas=0)
    yield running
    status = Path(f"/proc/{running.get_status()['nodes'][0]['pid']}/status").read_text()
    assert int(status.partition("VmHWM:")[2].split()[0]) << 10 < MAX_RESIDENT_SIZE


@pytest.fixture
def client(server):
    with server.connect() as connection:
        connection.execute("CREATE TABLE documents (id integer PRIMARY KEY, body text)")
        yield connection
        assert connection.execute("SELECT 1").fetchone() == (1,)


def read_copy_size(client, statement):
    with client.cursor().copy(statement) as copy:
        return sum(map(len, copy))


@pytest.mark.parametrize(
    ("element", "count", "type_name"), [("1e131000", 8000, "numeric"), ("1", 15_000_000, "integer")]
)
def test_refuses_array_parameter(client, element, count, type_name):
    array = "{" + ",".join([element] * count) + "}"
    with pytest.raises(psycopg.errors.OutOfMemory):
        client.execute(f"SELECT cardinality(%s::{type_name}[])", [array])


def test_refuses_array_slice_in_each_row(client):
    with pytest.raises(psycopg.errors.OutOfMemory):
        client.execute(
            """SELECT sum(cardinality(items[g:])) FROM generate_series(1, 2048) g,
               (SELECT ARRAY(SELECT generate_series(1, 150000)) AS items)"""
        )


def test_refuses_lookup_that_repeats_a_long_column(client):
    client.execute("INSERT INTO documents VALUES (1, repeat('x', 1000000))")
    with pytest.raises(psycopg.errors.OutOfMemory):
        client.execute(f"SELECT {', '.join(['body'] * 1000)} FROM documents WHERE id = 1")


def test_refuses_copy_with_a_long_null_text(client):
    query = "SELECT NULL::integer FROM generate_series(1, 20000)"
    with pytest.raises(psycopg.errors.OutOfMemory):
        read_copy_size(client, f"COPY ({query}) TO STDOUT (NULL '{'x' * 50_000}')")


def test_refuses_lookup_of_compressible_values_and_streams_their_copy(client):
    value_size, row_count = 4_000_000, 250
    for index in range(row_count):
        client.execute(
            f"""CREATE TABLE IF NOT EXISTS parts (id integer, day integer, body text,
                    PRIMARY KEY (id, day)) PARTITION BY LIST (day);
                ALTER TABLE parts ADD PARTITION p{index} FOR VALUES IN ({index});
                INSERT INTO parts SELECT 1, {index}, repeat(lpad('', 1000), {value_size // 1000})"""
        )
    with pytest.raises(psycopg.errors.OutOfMemory):
        client.execute("SELECT body FROM parts WHERE id = 1")
    assert read_copy_size(client, "COPY parts (body) TO STDOUT") == row_count * (value_size + 1)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_rewrites_a_block_with_long_added_columns_in_steps(client, key):
    client.execute(
        f"""CREATE TABLE lines (id integer {key}, amount integer); CREATE INDEX ON lines (amount);
            INSERT INTO lines SELECT g, g * 7 % 400000 FROM generate_series(1, 400000) g"""
    )
    client.execute(
        """ALTER TABLE lines ADD terms text DEFAULT repeat('x', 1000),
           ADD footer text DEFAULT repeat('y', 1000)"""
    )
    client.execute("UPDATE lines SET amount = -id WHERE id % 50000 = 5")
    updated_ids = range(5, 400_000, 50_000)
    expected = sum(range(400_000)) - sum(index * 7 % 400_000 + index for index in updated_ids)
    totals = "SELECT count(*), sum(amount), sum(length(footer)) FROM lines"
    assert client.execute(totals).fetchone() == (400_000, expected, 400_000_000)
    lookup = "SELECT id FROM lines WHERE amount IN (-200005, 399993) ORDER BY id"
    assert client.execute(lookup).fetchall() == [(200_005,), (399_999,)]


def test_refuses_copy_with_a_long_volatile_default(client):
    client.execute("ALTER TABLE documents ALTER body SET DEFAULT repeat(md5(random()::text), 300)")
    with pytest.raises(psycopg.errors.OutOfMemory):
        with client.cursor().copy("COPY documents (id) FROM STDIN") as copy:
            copy.write("".join(f"{index}\n" for index in range(100_000)))
