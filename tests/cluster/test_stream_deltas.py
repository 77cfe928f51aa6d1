"""With more replicas than an object has holders, most get only a delta of a new table version."""

import random
import signal

import pytest
from support.planned_table import get_metric
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

REPLICAS = [f"replica-{number}" for number in range(1, 7)]
SENT_BYTES = "fenceline_stream_sent_bytes_total"
HOLDER_COUNT = 3
# The random bytes in a partition's name.
NAME_ENTROPY = 30


def wait_for_members(cluster):
    for name in REPLICAS:
        wait_until(
            lambda n=name: get_metric(cluster, n, "fenceline_cache_members") == len(REPLICAS)
        )


def create_table(primary, name, partition_count):
    """The names of its partitions do not compress. Returns them."""
    generator = random.Random(name)
    names = [f"p{generator.randbytes(NAME_ENTROPY).hex()}" for _ in range(partition_count)]
    primary.execute(f"CREATE TABLE {name} (month int PRIMARY KEY) PARTITION BY RANGE (month)")
    additions = (
        f"ADD PARTITION {partition} FOR VALUES FROM ({month}) TO ({month + 1})"
        for month, partition in enumerate(names)
    )
    primary.execute(f"ALTER TABLE {name} {', '.join(additions)}")
    return names


def list_partitions(cluster, primary, replica_name, table):
    with cluster.connect_after(primary, replica_name) as replica:
        query = f"SELECT partition_name FROM fenceline.partitions WHERE table_name = '{table}'"
        return sorted(row[0] for row in replica.execute(query))


@pytest.mark.parametrize("partition_count", [150, 400])
def test_replica_with_the_base_needs_neither_the_store_nor_a_peer(start_cluster, partition_count):
    cluster = start_cluster(replicas=len(REPLICAS))
    wait_for_members(cluster)
    with cluster.connect() as primary:
        names = create_table(primary, "lines", partition_count)
        assert list_partitions(cluster, primary, REPLICAS[0], "lines") == sorted(names)
        # The other replicas stay members, and so holders, for several seconds.
        for name in REPLICAS[1:]:
            cluster.send_signal(name, signal.SIGSTOP)
        cluster.store.add_fault("error", access_key="replica-*", key="*.@(table|map)")
        for _ in range(12):
            primary.execute(f"ALTER TABLE lines DROP PARTITION {names.pop()}")
            assert list_partitions(cluster, primary, REPLICAS[0], "lines") == sorted(names)


def test_primary_sends_fewer_full_copies_than_it_has_replicas(start_cluster):
    cluster = start_cluster(replicas=len(REPLICAS))
    wait_for_members(cluster)
    with cluster.connect() as primary:
        names = create_table(primary, "lines", 150)
        creation_size = get_metric(cluster, "candidate-1", SENT_BYTES)
        primary.execute(f"ALTER TABLE lines DROP PARTITION {names.pop()}")
        change_size = get_metric(cluster, "candidate-1", SENT_BYTES) - creation_size
        min_version_size = len(names) * NAME_ENTROPY
        assert HOLDER_COUNT * min_version_size < change_size < len(REPLICAS) * min_version_size
        # No replica has read the table, so those that are not holders ask one.
        for name in REPLICAS:
            assert list_partitions(cluster, primary, name, "lines") == sorted(names)


def test_large_transaction_is_visible_without_a_read_of_the_log(start_cluster):
    """Its slots are sent during their writes, and confirmed afterwards."""
    cluster = start_cluster("--max-staleness=0")
    with cluster.connect() as primary:
        wait_until(lambda: primary.execute("TABLE fenceline.replicas").fetchall())
        # Caches the list of users.
        cluster.connect("replica-1").close()
        cluster.store.add_fault("error", access_key="replica-*")
        with primary.transaction():
            for index in range(200):
                primary.execute(f"CREATE TABLE table_{index}_{'x' * 40} (id int PRIMARY KEY)")
        assert max(cluster.store.list_keys("database/log/").values()) > 16 << 10
        with cluster.connect_after(primary) as replica:
            assert replica.execute(f"TABLE table_199_{'x' * 40}").fetchall() == []
