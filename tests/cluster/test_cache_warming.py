"""A replica reads table versions ahead of their first query."""

import pytest
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


def count_replica_reads(cluster, key_class):
    return cluster.store.get_statistics()["requests_by_class"]["replica"][key_class]["GET"]


def test_restarted_replica_loads_tables_before_their_first_query(start_cluster):
    table_count = 64
    cluster = start_cluster("--withhold-objects")
    cluster.send_signal("replica-1")
    with cluster.connect() as primary:
        primary.execute(";".join(f"CREATE TABLE t{n} (id integer)" for n in range(table_count)))
    expected_count = count_replica_reads(cluster, "table") + table_count
    cluster.start_node("replica-1")
    wait_until(lambda: count_replica_reads(cluster, "table") >= expected_count)
