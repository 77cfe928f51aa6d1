"""Lookups over many partitions take turns, so their memory does not grow with their number."""

import contextlib
from pathlib import Path

import pytest
from support.protocol_messages import RawClient, make_query

PARTITION_COUNT = 600
CONNECTION_COUNT = 200


def read_memory_size(process_id, field):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) << 10


@pytest.mark.uninstrumented(reason="sanitizers multiply the resident memory")
def test_bounds_memory_of_concurrent_wide_lookups(start_cluster):
    cluster = start_cluster(
        "--query-memory=32MiB", "--memory-cache=2MiB", "--store-request-limit=1000000"
    )
    partitions = ", ".join(
        f"ADD PARTITION p{day} FOR VALUES FROM ({day}) TO ({day + 1})"
        for day in range(PARTITION_COUNT)
    )
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.connect())
        writer.execute(
            f"""CREATE TABLE lines (account int, day int, note text, PRIMARY KEY (account, day))
                    PARTITION BY RANGE (day);
                ALTER TABLE lines {partitions};
                INSERT INTO lines SELECT a, d, md5(a || '-' || d)
                FROM generate_series(0, {CONNECTION_COUNT - 1}) a,
                     generate_series(0, {PARTITION_COUNT - 1}) d"""
        )
        query = "SELECT note FROM lines WHERE account = {}"
        stack.enter_context(cluster.connect_after(writer)).execute(query.format(0))
        connections = [
            stack.enter_context(cluster.connect("replica-1")) for _ in range(CONNECTION_COUNT)
        ]
        clients = [stack.enter_context(contextlib.closing(RawClient(c))) for c in connections]
        (replica,) = (node for node in cluster.get_status()["nodes"] if node["name"] == "replica-1")
        initial_size = read_memory_size(replica["pid"], "VmHWM")
        for account, client in enumerate(clients):
            client.send_messages([make_query(query.format(account))])
        for client in clients:
            assert (b"C", b"SELECT %d\0" % PARTITION_COUNT) in client.read_until_ready()
        assert read_memory_size(replica["pid"], "VmHWM") - initial_size < 48 << 20
