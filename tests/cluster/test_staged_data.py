"""New data is in the pool before it is visible, and no replica can delay a change."""

import hashlib
import signal
from pathlib import PurePosixPath

import pytest
from support.cluster import ENVIRONMENT
from support.driven_clock import DrivenClock
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

REPLICAS = ["replica-1", "replica-2", "replica-3"]
ROW_COUNT = 150_000
DATA_KEYS = "*.@(parquet|manifest|index)"
CREATE_TABLES = """
    CREATE TABLE lines (id bigint, month integer, invoice bigint, note text,
                        PRIMARY KEY (id, month)) PARTITION BY RANGE (month);
    CREATE INDEX ON lines (invoice);
    ALTER TABLE lines ADD PARTITION first FOR VALUES FROM (1) TO (2);
    CREATE TABLE staging (LIKE lines INCLUDING ALL)"""
NOTE = " || ".join(f"md5((n + {offset})::text)" for offset in range(0, 6_000_000, 1_000_000))
LOAD = f"INSERT INTO staging SELECT n, 1, -n, {NOTE} FROM generate_series(1, {ROW_COUNT}) n"
EXCHANGE = "ALTER TABLE lines EXCHANGE PARTITION first WITH TABLE staging"


@pytest.fixture
def cluster(start_cluster):
    return prepare_cluster(start_cluster(replicas=len(REPLICAS)))


@pytest.fixture
def replica_clock(tmp_path):
    with DrivenClock(tmp_path / "clock") as clock:
        yield clock


@pytest.fixture
def driven_cluster(replica_clock, start_cluster, monkeypatch):
    """Each replica reads `replica_clock`, and answers its clients and its peers on one thread."""
    cluster = start_cluster(replicas=0, io_thread_count=1)
    with monkeypatch.context() as patch:
        for name, value in replica_clock.environment.items():
            patch.setitem(ENVIRONMENT, name, value)
        cluster.run_command("add-replica", f"--count={len(REPLICAS)}")
    cluster.update_addresses()
    return prepare_cluster(cluster)


def prepare_cluster(cluster):
    with cluster.connect() as primary:
        primary.execute(CREATE_TABLES)
    wait_until(lambda: sum_metric(cluster, "fenceline_cache_members") == len(REPLICAS) ** 2)
    return cluster


def sum_metric(cluster, name, replicas=REPLICAS):
    return sum(fetch_metrics(cluster.http_urls[replica]).get(name, 0) for replica in replicas)


def list_data_keys(cluster):
    suffixes = (".parquet", ".manifest", ".index")
    return {key for key in cluster.store.list_keys() if key.endswith(suffixes)}


def make_partition_resident(cluster):
    """An empty partition has no copies, so its exchange would race the next plan."""
    with cluster.connect() as primary:
        primary.execute("INSERT INTO lines VALUES (0, 1, 0, '')")
        query = (
            "SELECT target_copies, cached_fraction FROM fenceline.cache WHERE table_name = 'lines'"
        )
        wait_until(lambda: primary.execute(query).fetchall() == [(2, 1)])


def load_until_staged(cluster, primary):
    """Loads the staging table, and returns once each of its objects is at two replicas."""
    earlier_keys = list_data_keys(cluster)
    earlier_count = sum_metric(cluster, "fenceline_staged_objects_total")
    primary.execute(LOAD)

    def is_staged():
        keys = list_data_keys(cluster) - earlier_keys
        staged_count = sum_metric(cluster, "fenceline_staged_objects_total") - earlier_count
        # Uploads end in any order, and each object's name is its counter.
        paths = [PurePosixPath(key) for key in keys]
        is_uploaded = {".manifest", ".index"} <= {path.suffix for path in paths} and all(
            int(path.stem, 16) < len(paths) for path in paths
        )
        return is_uploaded and staged_count >= 2 * len(keys)

    wait_until(is_staged)
    assert sum(key.endswith(".parquet") for key in list_data_keys(cluster) - earlier_keys) >= 3


def check_lookups(cluster, primary, replicas=REPLICAS):
    for offset, name in enumerate(replicas, start=1):
        with cluster.connect_after(primary, name) as replica:
            for row_id in range(offset, ROW_COUNT, ROW_COUNT // 10):
                digest = hashlib.md5(str(row_id).encode()).hexdigest()
                for condition in (f"id = {row_id}", f"invoice = {-row_id}"):
                    rows = replica.execute(f"SELECT id, note FROM lines WHERE {condition}")
                    assert [(row[0], row[1][:32]) for row in rows] == [(row_id, digest)]


@pytest.mark.parametrize("is_one_transaction", [False, True])
def test_first_lookups_after_an_exchange_need_no_store(cluster, is_one_transaction):
    make_partition_resident(cluster)
    with cluster.connect(autocommit=not is_one_transaction) as primary:
        load_until_staged(cluster, primary)
        cluster.store.add_fault("disconnect", key=DATA_KEYS, access_key="replica*")
        primary.execute(EXCHANGE)
        primary.execute("DROP TABLE staging")
        primary.commit()
        check_lookups(cluster, primary)
    if is_one_transaction:
        copy_count = sum_metric(cluster, 'fenceline_fill_requests_total{source="peer"}')
        assert sum_metric(cluster, 'fenceline_cache_reads_total{tier="staged"}') + copy_count > 0
    else:
        wait_until(lambda: sum_metric(cluster, "fenceline_staged_bytes") == 0)


@pytest.mark.parametrize("statement", ["ROLLBACK", "COMMIT; DROP TABLE staging"])
def test_releases_staged_data_that_will_not_be_visible(cluster, statement):
    with cluster.connect() as primary:
        primary.execute("BEGIN")
        load_until_staged(cluster, primary)
        wait_until(lambda: sum_metric(cluster, "fenceline_staged_bytes") > 8 << 20)
        primary.execute(statement)
        wait_until(lambda: sum_metric(cluster, "fenceline_staged_bytes") == 0)


def test_frozen_provisional_owner_delays_no_change(cluster):
    with cluster.connect() as primary:
        primary.execute("BEGIN")
        load_until_staged(cluster, primary)
        wait_until(lambda: sum_metric(cluster, "fenceline_staged_bytes", REPLICAS[2:]) > 1 << 20)
        cluster.send_signal(REPLICAS[2], signal.SIGSTOP)
        try:
            primary.execute(f"{EXCHANGE}; COMMIT")
            primary.execute(LOAD)
            check_lookups(cluster, primary, REPLICAS[:2])
        finally:
            cluster.send_signal(REPLICAS[2], signal.SIGCONT)


@pytest.mark.uninstrumented("the runtime of a sanitizer must be the first preloaded library")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "freeze"])
def test_lost_replica_causes_no_store_reads_of_exchanged_data(
    driven_cluster, replica_clock, signal_number
):
    """A replica that is silent for 100 ms is bypassed. On `replica_clock`, only the lost one is."""
    cluster = driven_cluster
    replica_clock.follow_servers(cluster.dsns[name] for name in REPLICAS)
    make_partition_resident(cluster)
    # The exchange moves these to the table `staging`, whose owners may load them from the store.
    replaced_keys = list_data_keys(cluster)
    with cluster.connect() as primary:
        primary.execute("BEGIN")
        load_until_staged(cluster, primary)
        *survivors, lost = sorted(
            REPLICAS, key=lambda name: sum_metric(cluster, "fenceline_staged_bytes", [name])
        )
        denials = {
            key: cluster.store.add_fault("disconnect", key=key, access_key="replica*")
            for key in list_data_keys(cluster) - replaced_keys
        }
        replica_clock.follow_servers(cluster.dsns[name] for name in survivors)
        cluster.send_signal(lost, signal_number)
        try:
            primary.execute(f"{EXCHANGE}; COMMIT")
            check_lookups(cluster, primary, survivors)
            wait_until(lambda: sum_metric(cluster, "fenceline_staged_bytes", survivors) == 0)
            check_lookups(cluster, primary, survivors)
            assert not [key for key in denials if cluster.store.get_fault(denials[key])["injected"]]
        finally:
            replica_clock.follow_servers([])
            if signal_number == signal.SIGSTOP:
                cluster.send_signal(lost, signal.SIGCONT)


def test_corrupt_staged_reads_cost_only_time(cluster):
    fault_id = cluster.store.add_fault("corrupt_body", key=DATA_KEYS, access_key="replica*")
    with cluster.connect() as primary:
        primary.execute(LOAD)
        wait_until(lambda: cluster.store.get_fault(fault_id)["injected"] >= 3)
        assert sum_metric(cluster, "fenceline_staged_objects_total") == 0
        cluster.store.remove_fault(fault_id)
        primary.execute(EXCHANGE)
        check_lookups(cluster, primary)
