"""Lookups return what PostgreSQL returns when several owners each hold a key range of the table."""

from random import Random

import pytest
from cluster.test_lookup_path import SEED, TablePair, get_days
from support.lookup_comparison import count_peer_slices
from support.lookup_generator import LookupGenerator
from support.planned_table import get_metric
from support.waiting import wait_until

OPTIONS = ("--memory-cache=256KiB", "--disk-cache=64MiB", "--slice-reads=always")
# A range has two owners, so each replica owns a part of the table only if that has several ranges.
REPLICAS = ("replica-1", "replica-2", "replica-3")
MEMBERS_METRIC = "fenceline_cache_members"
ROW_COUNT = 18_000
PADDING_SIZE = 600


@pytest.mark.parametrize(("account_type", "method"), [("text", "LIST"), ("bytea", None)])
def test_random_lookups_match_across_key_ranges(start_cluster, postgres, account_type, method):
    cluster = start_cluster(*OPTIONS, replicas=len(REPLICAS))
    generator = LookupGenerator(Random(f"{SEED} {account_type}"), account_type)
    readers = [cluster.connect(name) for name in REPLICAS[:2]]
    with cluster.connect() as writer, postgres.connect() as reference:
        reference.execute("DROP TABLE IF EXISTS split_lines")
        tables = TablePair(writer, readers, reference, generator, "split_lines", method)
        tables.execute_on_both("ALTER TABLE split_lines ADD COLUMN padding bytea")
        rows = generator.generate_rows(ROW_COUNT)
        tables.copy_rows(
            [row | {"padding": generator.random.randbytes(PADDING_SIZE)} for row in rows]
        )
        tables.execute_on_both(f"CREATE INDEX ON split_lines ({generator.indexed_columns[1]})")

        def is_split():
            readers[0].execute("SET fenceline.read_consistency = 'latest'")
            readers[0].execute("SELECT line FROM split_lines ORDER BY account, day, line LIMIT 1")
            readers[0].execute("RESET fenceline.read_consistency")
            metric = "fenceline_fill_held_bytes"
            return all(get_metric(cluster, name, metric) > 1 << 20 for name in REPLICAS)

        wait_until(is_split)
        # A dropped column is not resident, so it would not count in `is_split`.
        tables.execute_on_both("ALTER TABLE split_lines DROP COLUMN padding")
        for name in REPLICAS:
            wait_until(lambda n=name: get_metric(cluster, n, MEMBERS_METRIC) == len(REPLICAS))
        tables.check_lookups()

        tables.execute_on_both("ALTER TABLE split_lines ADD COLUMN added integer DEFAULT 7")
        generator.columns["added"] = "integer"
        tables.copy_rows(generator.generate_rows(300, get_days(2)))
        if method:
            tables.exchange_partition(3)
        tables.execute_on_both("UPDATE split_lines SET invoice = 4 WHERE line % 997 = 0")
        tables.check_lookups()
    assert count_peer_slices(cluster) > 0
    for reader in readers:
        reader.close()
