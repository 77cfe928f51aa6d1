"""A row stays readable however long its transfer from the store takes."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.protocol_messages import SYNC, RawClient, make_execute, make_query
from support.waiting import wait_until

LOOKUP = "SELECT content FROM files WHERE id = 1"


@pytest.mark.uninstrumented("it transfers a row of 60 MB")
def test_reads_and_deletes_a_row_whose_transfer_outlasts_the_store_timeout(start_deployment):
    deployment = start_deployment("--query-memory=1GiB", candidates=1, replicas=0)
    value = random.Random(1).randbytes(60_000_000)
    with deployment.connect() as client:
        client.execute("CREATE TABLE files (id integer PRIMARY KEY, content bytea)")
        client.execute("INSERT INTO files VALUES (1, 'a'), (2, %b)", [value])
    deployment.servers["candidate-1"].kill()
    successor = deployment.add_server("candidate")
    successor.start("--disk-cache=0")
    wait_until(lambda: successor.get_role() == "primary")
    with deployment.connect(successor.name) as client:
        # The new primary has no cached data. A read of ordinary size fails after 4 s.
        fault = deployment.store.add_fault(
            "hold_before", method="GET", key="*.parquet", delay_ms=5000
        )
        row = client.execute("SELECT content FROM files WHERE id = 2", binary=True).fetchone()
        assert row == (value,)
        assert deployment.store.get_fault(fault)["injected"] > 0
        assert client.execute("DELETE FROM files WHERE id = 2").rowcount == 1


@pytest.mark.uninstrumented("it transfers over a gigabyte")
@pytest.mark.parametrize(
    ("cache_size", "query"),
    [
        ("1GiB", LOOKUP),
        ("16MiB", LOOKUP),
        ("1GiB", "SELECT content FROM files WHERE random() < 2"),
    ],
    ids=["cached", "uncached", "general_engine"],
)
def test_concurrent_lookups_of_long_rows_wait_for_memory(start_deployment, cache_size, query):
    options = ("--query-memory=256MiB", f"--memory-cache={cache_size}")
    deployment = start_deployment(*options, candidates=1, replicas=0)
    with deployment.connect() as client:
        client.execute("CREATE TABLE files (id integer PRIMARY KEY, content bytea)")
        client.execute("INSERT INTO files VALUES (1, %b)", [bytes(20_000_000)])

    def is_refused(_):
        with deployment.connect() as reader:
            try:
                reader.execute(query)
            except psycopg.errors.OutOfMemory:
                return True
        return False

    with ThreadPoolExecutor(24) as executor:
        assert sum(executor.map(is_refused, range(48))) == 0


@pytest.mark.uninstrumented("it transfers rows of 50 MB")
def test_lookup_does_not_wait_for_a_client_that_does_not_read(start_deployment):
    deployment = start_deployment("--query-memory=1GiB", candidates=1, replicas=0)
    value = random.Random(1).randbytes(25_000_000)
    with deployment.connect() as client:
        client.execute("CREATE TABLE files (id integer PRIMARY KEY, content bytea)")
        client.execute("INSERT INTO files VALUES (1, %b)", [value])
    deployment.options[-1] = "--query-memory=128MiB"
    replica = deployment.add_server("replica")
    replica.start()
    replica.wait_until_ready()
    with deployment.connect(replica.name) as reader:
        with (
            contextlib.closing(deployment.connect(replica.name)) as connection,
            contextlib.closing(RawClient(connection)) as stalled,
        ):
            stalled.send_messages([make_query(LOOKUP)])
            assert stalled.read_reply()[0] == b"T"
            with pytest.raises(psycopg.errors.OutOfMemory):
                reader.execute(LOOKUP)
            assert stalled.read_until_ready()[0][1].endswith(b"\\x" + value.hex().encode())
        assert reader.execute(LOOKUP).fetchone() == (value,)
        wait_until(lambda: replica.get_metric("fenceline_query_memory_bytes") < 1 << 20)


@pytest.mark.uninstrumented("it transfers rows of 20 MB")
@pytest.mark.parametrize(
    "messages",
    [[make_query("FETCH 1 c")], [make_query("MOVE 1 c")], [make_execute("c", 1), SYNC]],
    ids=["fetch", "move", "execute"],
)
def test_suspended_portal_releases_the_memory_of_a_sent_row(start_deployment, messages):
    deployment = start_deployment("--query-memory=256MiB", candidates=1, replicas=0)
    server = deployment.servers["candidate-1"]
    with deployment.connect() as client:
        client.execute("CREATE TABLE files (id integer PRIMARY KEY, content bytea)")
        client.execute("INSERT INTO files VALUES (1, %b)", [bytes(10_000_000)])
        client.execute(f"BEGIN; DECLARE c CURSOR FOR {LOOKUP}")
        with contextlib.closing(RawClient(client)) as session:
            session.send_messages(messages)
            assert session.read_until_ready()[-2][0] in (b"C", b"s")
            wait_until(lambda: server.get_metric("fenceline_query_memory_bytes") < 1 << 20)
