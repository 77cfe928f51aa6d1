"""By default, a replica duplicates the store reads of lookups unless the store is fast."""

import pytest
from support.server import fetch_metrics

pytestmark = pytest.mark.emulator


def test_hedges_the_misses_of_a_slow_store_but_not_of_a_fast_one(start_cluster):
    cluster = start_cluster("--warm-cache=false")
    partitions = ", ".join(f"ADD PARTITION p{n} FOR VALUES IN ({n})" for n in range(150))

    def count_hedges(replica, row_ids):
        for row_id in row_ids:
            assert replica.execute(f"SELECT id FROM t WHERE id = {row_id}").fetchall() == [
                (row_id,)
            ]
        return fetch_metrics(cluster.http_urls["replica-1"])["fenceline_store_hedges_total"]

    with cluster.connect() as primary:
        primary.execute(
            f"""CREATE TABLE t (id integer PRIMARY KEY) PARTITION BY LIST (id);
            ALTER TABLE t {partitions}; INSERT INTO t SELECT generate_series(0, 149)"""
        )
        with cluster.connect_after(primary) as replica:
            assert count_hedges(replica, range(70)) == 0
            cluster.store.set_profile("s3")
            earlier_count = count_hedges(replica, range(70, 120))
            assert count_hedges(replica, range(120, 150)) - earlier_count >= 25
