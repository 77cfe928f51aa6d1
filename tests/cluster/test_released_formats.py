"""A database of each released storage format opens, whole, and accepts changes."""

import psycopg
import pytest
from support.format_fixture import (
    get_store_arguments,
    read_fixture,
    read_object,
    restore_fixture,
    run_fixture_script,
    start_candidate,
)
from support.format_migration import (
    MIGRATION_OPTIONS,
    reincarnate_release_1,
    run_offline_command,
    wait_for_migration,
)
from support.programs import BIN_DIRECTORY
from support.server import REPLICA_KEYS, Server, fetch_metrics
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
ROW_COUNTS = {"all_types": 3, "lines": 13915, "staging": 2000, "days": 3, "sales.regions": 3}
QUERIES = [
    *(f"SELECT * FROM {table} ORDER BY 1, 2" for table in ROW_COUNTS if table != "days"),
    "SELECT * FROM days WHERE day >= 200 ORDER BY day",
    "SELECT * FROM lines WHERE invoice = 5 ORDER BY id, month",
    "SELECT * FROM lines WHERE id = 5000",
]
FORMAT_2_QUERIES = [
    f"SELECT * FROM {table} WHERE code = {code} ORDER BY 1"
    for table in ("codes", "notes")
    for code in range(0, 1000, 5)
]
RELEASE_2_QUERIES = [
    "SELECT * FROM readings ORDER BY id",
    *(f"SELECT * FROM readings WHERE code = {code} ORDER BY id" for code in range(5, 1000, 50)),
]
FIXTURE_QUERIES = {
    "format_1": QUERIES,
    "format_2": QUERIES + FORMAT_2_QUERIES,
    "release_2": QUERIES + FORMAT_2_QUERIES + RELEASE_2_QUERIES,
    "release_2_crashed": QUERIES + FORMAT_2_QUERIES + RELEASE_2_QUERIES,
    "release_3": QUERIES + FORMAT_2_QUERIES + RELEASE_2_QUERIES,
    "release_3_crashed": QUERIES + FORMAT_2_QUERIES + RELEASE_2_QUERIES,
}


def dump_rows(dsn, queries=QUERIES):
    with psycopg.connect(dsn) as connection:
        results = [connection.execute(query).pgresult for query in queries]
        return [
            [result.get_value(row, column) for column in range(result.nfields)]
            for result in results
            for row in range(result.ntuples)
        ]


@pytest.fixture(scope="module")
def reference_dsn(cluster):
    """Of a database with the same rows. Each script extends the previous one."""
    run_fixture_script("release_2", cluster.primary_dsn)
    return cluster.primary_dsn


@pytest.mark.parametrize("name", FIXTURE_QUERIES)
def test_opens_released_format(reference_dsn, tmp_path, name):
    queries = FIXTURE_QUERIES[name]
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture(name, store)
        run_offline_command(store, "verify")
        if name == "format_1":
            reincarnate_release_1(store)
        else:
            run_offline_command(store, "reincarnate")
        with start_candidate(store, tmp_path / "server") as server:
            server.wait_until_ready()
            assert dump_rows(server.dsn, queries) == dump_rows(reference_dsn, queries)
            with psycopg.connect(server.dsn, autocommit=True) as admin:
                for table, row_count in ROW_COUNTS.items():
                    assert admin.execute(f"SELECT count(*) FROM {table}").fetchone() == (row_count,)
                assert admin.execute("DELETE FROM lines WHERE month = 0").rowcount == 1988
            with psycopg.connect(server.dsn, user="auditor", password="auditor-password") as user:
                assert user.execute("SELECT count(*) FROM lines").fetchone() == (13915 - 1988,)
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    user.execute("SELECT * FROM days")


@pytest.mark.parametrize(
    "name", ["format_1", "release_2", "release_2_crashed", "release_3", "release_3_crashed"]
)
def test_first_candidate_upgrades_released_format(reference_dsn, tmp_path, name):
    queries = FIXTURE_QUERIES[name]
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture(name, store)
        old_keys = store.admin.list_keys()
        arguments = ("--role=replica", *get_store_arguments(store))
        with Server(tmp_path / "replica", *arguments, **REPLICA_KEYS) as replica:
            replica.wait_until_ready()
            assert dump_rows(replica.dsn, queries) == dump_rows(reference_dsn, queries)
            with start_candidate(store, tmp_path / "candidate") as primary:
                primary.wait_until_ready()
                wait_until(lambda: "role=primary" in primary.read_log())
                with psycopg.connect(primary.dsn, autocommit=True) as writer:
                    writer.execute(
                        """INSERT INTO days VALUES (1);
                        INSERT INTO all_types (id) SELECT generate_series(4, 100000)"""
                    )
                with psycopg.connect(replica.dsn) as reader:
                    reader.execute("SET fenceline.read_consistency = 'latest'")
                    assert reader.execute("SELECT count(*) FROM all_types").fetchone() == (100000,)
                wait_until(lambda: read_object(store, "database/checkpoint")[4:6] == b"\0\4")
        keys = {"database/identity", *store.admin.list_keys().keys() - old_keys}
        headers = {read_object(store, key)[:6] for key in keys}
        for magic in (b"FLID", b"FLSL", b"FLSN", b"FLTV", b"FLPM", b"FLMA"):
            assert {header[4:] for header in headers if header.startswith(magic)} == {b"\0\4"}


def test_replica_exits_when_an_earlier_release_writes_the_lease(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("format_1", store)
        arguments = ("--role=replica", *get_store_arguments(store))
        with Server(tmp_path / "replica", *arguments, **REPLICA_KEYS) as replica:
            replica.wait_until_ready()
            key = "database/lease"
            lease_reads = store.admin.add_fault("error", skip=10**9, method="GET", key=key)
            wait_until(lambda: store.admin.get_fault(lease_reads)["matched"] >= 10)
            # It has a higher renewal count, and release 1 records no incarnation.
            lease = read_fixture("format_1_indexes")[key]
            create_s3_client(store.endpoint).put_object(Bucket=BUCKET, Key=key, Body=lease)
            assert "stop every server of the earlier release" in replica.wait_for_failure()


@pytest.mark.parametrize("missing_slot_count", [1, 2])
def test_copy_of_release_1_without_its_last_commit_is_refused(tmp_path, missing_slot_count):
    """A delayed listing also omits that commit's uploads, and the snapshot after it."""
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("format_1", store)
        slot_keys = sorted(store.admin.list_keys("database/log/"))[-missing_slot_count:]
        transaction_prefix = max(store.admin.list_keys("database/objects/")).rpartition("/")[0]
        client = create_s3_client(store.endpoint)
        snapshot_key = max(store.admin.list_keys("database/snapshots/"))
        for key in (*slot_keys, snapshot_key, *store.admin.list_keys(transaction_prefix)):
            client.delete_object(Bucket=BUCKET, Key=key)
        keys = store.admin.list_keys()
        refusal = run_offline_command(store, "reincarnate", exit_status=1)
        assert "a copy can lack commits" in refusal.stderr
        assert store.admin.list_keys() == keys
        assert "unconfirmed: release 1" in run_offline_command(store, "verify").stdout


#: The partitions of `lines`. The other tables have no secondary index.
MIGRATED_PARTITION_COUNT = 8
#: The only block of one partition of `lines`.
BLOCK_KEY = "database/objects/00000001/000000000018/00000002.parquet"


@pytest.fixture
def format_1_store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("format_1", store)
        reincarnate_release_1(store)
        yield store


def wait_for_hold(store, fault_id):
    wait_until(lambda: store.admin.get_fault(fault_id)["held"])


@pytest.mark.parametrize(
    ("method", "key"), [("GET", BLOCK_KEY), ("PUT", "*.table"), ("GET", "*.summary")]
)
def test_killed_migration_resumes(reference_dsn, format_1_store, tmp_path, method, key):
    """The kill precedes the commit, or interrupts the collection of the old objects."""
    store, old_keys = format_1_store, format_1_store.admin.list_keys()
    hold = store.admin.add_fault("hold_after", method=method, key=key)
    with start_candidate(store, tmp_path / "first", *MIGRATION_OPTIONS) as server:
        server.wait_until_ready()
        wait_for_hold(store, hold)
        # The reads of a statement would be held too.
        if key != BLOCK_KEY:
            assert dump_rows(server.dsn) == dump_rows(reference_dsn)
        server.process.kill()
    store.admin.remove_fault(hold, discard=True)
    with start_candidate(store, tmp_path / "second", *MIGRATION_OPTIONS) as server:
        server.wait_until_ready()
        wait_for_migration(store, old_keys)
        assert dump_rows(server.dsn) == dump_rows(reference_dsn)
        metrics = fetch_metrics(server.http_url)
        migrated_count = metrics.get("fenceline_migrated_partitions_total", 0)
        assert migrated_count == (0 if key == "*.summary" else MIGRATED_PARTITION_COUNT)


def test_missing_block_stops_only_the_migration_of_its_partition(
    reference_dsn, format_1_store, tmp_path
):
    store, old_keys = format_1_store, format_1_store.admin.list_keys()
    client = create_s3_client(store.endpoint)
    block = {"Bucket": BUCKET, "Key": BLOCK_KEY}
    content = client.get_object(**block)["Body"].read()
    client.delete_object(**block)
    with start_candidate(store, tmp_path / "server", *MIGRATION_OPTIONS) as server:
        server.wait_until_ready()

        def count_migrated_partitions():
            return fetch_metrics(server.http_url).get("fenceline_migrated_partitions_total")

        wait_until(lambda: count_migrated_partitions() == MIGRATED_PARTITION_COUNT - 1)
        client.put_object(**block, Body=content)
        wait_for_migration(store, old_keys)
        assert dump_rows(server.dsn) == dump_rows(reference_dsn)


def test_migration_keeps_a_change_that_commits_while_it_builds(format_1_store, tmp_path):
    store, old_keys = format_1_store, format_1_store.admin.list_keys()
    hold = store.admin.add_fault("hold_after", method="GET", key="*.parquet", count=1)
    with start_candidate(store, tmp_path / "server", *MIGRATION_OPTIONS) as server:
        server.wait_until_ready()
        wait_for_hold(store, hold)
        with psycopg.connect(server.dsn, autocommit=True) as writer:
            # The held read is of an earlier partition.
            writer.execute("INSERT INTO lines VALUES (6, 99999, 5000, 1)")
            store.admin.remove_fault(hold)
            wait_for_migration(store, old_keys)
            assert writer.execute("SELECT id FROM lines WHERE invoice = 5000").fetchall() == [
                (99999,)
            ]


def test_migration_does_not_fail_a_repeatable_read_writer(format_1_store, tmp_path):
    store, old_keys = format_1_store, format_1_store.admin.list_keys()
    hold = store.admin.add_fault("hold_after", method="GET", key="*.parquet", count=1)
    with start_candidate(store, tmp_path / "server", *MIGRATION_OPTIONS) as server:
        server.wait_until_ready()
        wait_for_hold(store, hold)
        with (
            psycopg.connect(server.dsn, autocommit=True) as first,
            psycopg.connect(server.dsn, autocommit=True) as second,
        ):
            for writer in (first, second):
                writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                writer.execute("SELECT count(*) FROM days")
            store.admin.remove_fault(hold)
            wait_until(
                lambda: fetch_metrics(server.http_url).get("fenceline_migrated_partitions_total")
            )
            assert first.execute("DELETE FROM lines WHERE month = 0").rowcount == 1988
            first.execute("COMMIT")
            with pytest.raises(psycopg.errors.SerializationFailure):
                second.execute("DELETE FROM lines WHERE month = 0")
        wait_for_migration(store, old_keys)
