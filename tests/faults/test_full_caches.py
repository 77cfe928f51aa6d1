"""Full caches keep a server within its documented memory, although they fragment its heap."""

from pathlib import Path

import pytest
from faults.fault_steps import LONG_LEASE
from support.waiting import wait_until

BUDGET = 64 << 20
ROW_CACHE_SIZE = 16 << 20
VERSION_CACHE_SIZE = 768 << 20
BATCH_SIZE = 5_000_000


def read_peak_resident_size(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


def create_tables(writer, prefix, default_length, batch_count):
    """A replica caches each version twice, as streamed and decoded. Returns the tables' names."""
    names = []
    for batch in range(batch_count):
        batch_names = [f"{prefix}_{batch}_{n}" for n in range(BATCH_SIZE // default_length)]
        column = f"note text DEFAULT '{'x' * default_length}'"
        writer.execute(";".join(f"CREATE TABLE {name} ({column})" for name in batch_names))
        names += batch_names
    return names


@pytest.mark.uninstrumented("it measures resident memory")
@pytest.mark.slow
def test_versions_of_another_size_replace_dropped_ones(start_deployment):
    deployment = start_deployment(LONG_LEASE, candidates=1, replicas=0)
    replica = deployment.add_server("replica")
    replica.start(f"--query-memory={BUDGET}", f"--memory-cache={ROW_CACHE_SIZE}")
    replica.wait_until_ready()
    wait_until(lambda: deployment.count_followers() == 1)
    initial_size = read_peak_resident_size(replica)
    with deployment.connect() as writer:
        names = create_tables(writer, "small", 50_000, 60)
        # Each of the allocator's pages keeps some of its blocks.
        writer.execute(f"DROP TABLE {', '.join(set(names) - set(names[::3]))}")
        names = [*names[::3], *create_tables(writer, "large", 250_000, 55)]
    with deployment.connect(replica.name, options="-c fenceline.read_consistency=latest") as reader:
        for name in names[::20]:
            assert reader.execute(f"SELECT count(*) FROM {name}").fetchone() == (0,)
    growth = read_peak_resident_size(replica) - initial_size
    assert VERSION_CACHE_SIZE / 2 < growth < ROW_CACHE_SIZE + VERSION_CACHE_SIZE + 2.5 * BUDGET
