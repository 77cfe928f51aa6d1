"""A piece that a replica cannot load blocks no drain, and one that it never plans is evicted."""

from contextlib import suppress

import psycopg
import pytest
from faults.fault_steps import LONG_LEASE
from support.planned_table import create_lines
from support.waiting import wait_until

DRAIN = "SET statement_timeout = '120s'; SELECT fenceline_drain_replica('replica-1')"


def start_replica(cluster):
    replica = cluster.add_server("replica")
    replica.command.append("--disk-cache=32MiB")
    replica.restart()
    return replica


def start_first_owner(cluster):
    """Returns a replica that holds so much that its ranges move only once they are copied."""
    replica = start_replica(cluster)
    with cluster.connect() as primary:
        query = "SELECT avg(cached_fraction) > 0.6 FROM fenceline.cache"
        wait_until(lambda: primary.execute(query).fetchone()[0])
    return replica


def drain_first_owner(cluster):
    def try_drain():
        # The call is refused until the primary's plan includes the new replica.
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            return primary.execute(DRAIN)

    with cluster.connect() as primary:
        wait_until(try_drain)


@pytest.mark.uninstrumented("waits for several retries of the fill")
@pytest.mark.parametrize("suffix", [".parquet", ".manifest"])
@pytest.mark.parametrize(
    "fault",
    [{"action": "error", "status": 404}, {"action": "corrupt_body"}],
    ids=["missing", "corrupt"],
)
def test_drain_ends_although_an_object_is_unreadable(start_deployment, fault, suffix):
    cluster = start_deployment(LONG_LEASE, candidates=1, replicas=0)
    create_lines(cluster, month_count=4, account_count=12000)
    key = max(key for key in cluster.list_keys() if key.endswith(suffix))
    cluster.store.add_fault(**fault, method="GET", key=f"*/{key}")
    start_first_owner(cluster)
    start_replica(cluster)
    drain_first_owner(cluster)


@pytest.mark.uninstrumented("waits for several retries of the fill")
def test_denied_block_is_logged_and_the_drain_ends_once_it_is_readable(start_deployment):
    cluster = start_deployment(LONG_LEASE, candidates=1, replicas=0)
    create_lines(cluster, month_count=4, account_count=12000)
    key = max(key for key in cluster.list_keys() if key.endswith(".parquet"))
    denial = cluster.store.add_fault("error", status=403, method="GET", key=f"*/{key}")
    start_first_owner(cluster)
    replica = start_replica(cluster)
    wait_until(lambda: "cannot fill the cache" in replica.read_log())
    assert key in replica.read_log()
    cluster.store.remove_fault(denial)
    drain_first_owner(cluster)


def test_replica_without_a_fill_releases_the_pieces_of_an_earlier_run(start_deployment):
    cluster = start_deployment(LONG_LEASE, candidates=1, replicas=0)
    create_lines(cluster, month_count=2)
    replica = start_first_owner(cluster)

    def list_pieces():
        return [path for path in replica.cache_directory.glob("**/resident/**/*") if path.is_file()]

    assert list_pieces()
    replica.restart("--warm-cache=false")
    wait_until(lambda: not list_pieces())
