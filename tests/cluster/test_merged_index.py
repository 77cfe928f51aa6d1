"""The primary merges the index segments of partitions, and lookups search the result."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.format_fixture import restore_fixture, start_candidate
from support.format_migration import run_offline_command
from support.history_damage import lose_history_segment, purge_after_damage, recover_from_loss
from support.programs import BIN_DIRECTORY
from support.server import fetch_metrics
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
OPTIONS = ("--retention=0s", "--migration-interval=20ms", "--hedge-share=0")
UNLIMITED_STORE = "--store-request-limit=1000000"
#: Enough for a segment whose filter is not in its directory.
ROW_COUNT = 9000
MERGE_STEPS = "fenceline_index_merge_steps_total"
STORE_READS = 'fenceline_cache_reads_total{tier="store"}'
EXCHANGE = "ALTER TABLE lines EXCHANGE PARTITION p1 WITH TABLE staging"


def format_insert(table, month, generation=0):
    return f"""INSERT INTO {table} SELECT id, {month}, md5('{month} {generation} ' || id)
        FROM generate_series(1, {ROW_COUNT}) id"""


def add_months(connection, months):
    for month in months:
        bounds = f"FOR VALUES FROM ({month}) TO ({month + 1})"
        connection.execute(f"ALTER TABLE lines ADD PARTITION p{month} {bounds}")
        connection.execute(format_insert("lines", month))


def create_lines(connection, month_count):
    """Returns the LSN of the load."""
    with connection.transaction():
        connection.execute(
            """CREATE TABLE lines (id int, month int, invoice text, PRIMARY KEY (id, month))
            PARTITION BY RANGE (month);
            CREATE INDEX lines_invoice ON lines (invoice);
            CREATE TABLE staging (LIKE lines INCLUDING ALL)"""
        )
        connection.execute(format_insert("staging", 1, generation=1))
        add_months(connection, range(month_count))
        return get_lsn(connection) + 1


def get_lsn(connection):
    return int(connection.execute("SELECT fenceline_replay_lsn()").fetchone()[0])


def find_lines(connection, row_id, month, generation=0, table="lines"):
    invoice = hashlib.md5(f"{month} {generation} {row_id}".encode()).hexdigest()
    query = f"SELECT id, month FROM {table} WHERE invoice = %s ORDER BY month"
    return connection.execute(query, [invoice]).fetchall()


def count_store_reads(cluster, reader, row_id, month):
    url = cluster.http_urls["replica-1"]
    earlier_count = fetch_metrics(url).get(STORE_READS, 0)
    assert find_lines(reader, row_id, month) == [(row_id, month)]
    return fetch_metrics(url).get(STORE_READS, 0) - earlier_count


@pytest.mark.parametrize("month_count", [3, 24])
def test_cold_lookup_takes_the_same_requests_in_any_number_of_partitions(
    start_cluster, month_count
):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--warm-cache=false")
    with cluster.connect() as writer:
        lsn = create_lines(writer, month_count)
        with cluster.connect_after(writer) as reader:
            wait_until(lambda: get_lsn(reader) > lsn)
            reader.execute("SELECT * FROM lines WHERE month = -1")
            # The merged segment, its directory and page, a manifest and a row group.
            assert count_store_reads(cluster, reader, 1, 2) <= 5
            for row_id in range(1500, ROW_COUNT, 1024):
                assert 1 <= count_store_reads(cluster, reader, row_id, row_id % month_count) <= 3


def test_replica_loads_the_merged_segment_in_advance(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE)
    with cluster.connect() as writer:
        lsn = create_lines(writer, 4)
        with cluster.connect_after(writer) as reader:
            wait_until(lambda: get_lsn(reader) > lsn)
            row_ids = iter(range(1, ROW_COUNT))

            def is_resident():
                counts = [count_store_reads(cluster, reader, next(row_ids), n) for n in range(4)]
                state = writer.execute(
                    """SELECT min(target_copies), min(cached_fraction) FROM fenceline.cache
                    WHERE table_name = 'lines'"""
                )
                return sum(counts) == 0 and state.fetchone() == (1, 1)

            wait_until(is_resident)


def test_merge_blocks_no_change_and_hides_no_row(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        # An exchange makes a table's first merge start again, so this holds the second.
        lsn = create_lines(connection, 3)
        wait_until(lambda: get_lsn(connection) > lsn)
        hold = cluster.store.add_fault("hold_before", method="PUT", key="*.summary")
        with connection.transaction():
            add_months(connection, range(3, 12))
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        connection.execute(EXCHANGE)
        connection.execute("ALTER TABLE lines DROP PARTITION p0")
        connection.execute(
            "INSERT INTO lines SELECT 0, 3, invoice FROM lines WHERE id = 5 AND month = 2"
        )
        lsn = get_lsn(connection)
        cluster.store.remove_fault(hold)
        wait_until(lambda: get_lsn(connection) > lsn)
        for generation in (1, 0):
            assert find_lines(connection, 5, 0) == []
            assert find_lines(connection, 5, 1, generation) == [(5, 1)]
            assert find_lines(connection, 5, 1, 1 - generation) == []
            assert find_lines(connection, 5, 2) == [(5, 2), (0, 3)]
            connection.execute(EXCHANGE)
    cluster.wait_for_collection()


def test_former_versions_restores_and_clones_find_every_row(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1h", replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        merged_lsn = create_lines(connection, 3) + 1
        wait_until(lambda: get_lsn(connection) == merged_lsn)
        former = f"lines FOR SYSTEM_VERSION AS OF {merged_lsn}"

        def check_table(table):
            for month in range(3):
                assert find_lines(connection, 5, month, table=table) == [(5, month)]

        def wait_for_step(table):
            """Checks `table` during and after the step that the last commit has made necessary."""
            (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
            check_table(table)
            wait_until(lambda: get_lsn(connection) > lsn)
            check_table(table)

        connection.execute("TRUNCATE lines")
        wait_for_step(former)
        connection.execute(f"RESTORE TABLE {former}")
        wait_for_step("lines")
        connection.execute(f"RESTORE TABLE {former} INTO lines_copy")
        wait_for_step("lines_copy")
        connection.execute("DROP TABLE lines")
        check_table("lines_copy")
    cluster.wait_for_collection()


def test_next_primary_repeats_an_interrupted_merge(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, standbys=1)
    hold = cluster.store.add_fault(
        "hold_after", method="PUT", key="*.summary", access_key="candidate-1"
    )
    with cluster.connect() as writer:
        lsn = create_lines(writer, 3)
    wait_until(lambda: cluster.store.get_fault(hold)["held"])
    cluster.send_signal("candidate-1")
    with cluster.connect("replica-1") as reader:
        wait_until(lambda: get_lsn(reader) > lsn)
        for month in range(3):
            assert find_lines(reader, 5, month) == [(5, month)]
    result = cluster.run_offline_command("verify")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize(
    "statement", ["DROP INDEX lines_invoice", "TRUNCATE lines", "DROP TABLE lines"]
)
def test_merged_segment_becomes_garbage(start_cluster, statement, is_concurrent):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        hold = cluster.store.add_fault("hold_after", method="PUT", key="*.summary")
        lsn = create_lines(connection, 3)
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        if not is_concurrent:
            cluster.store.remove_fault(hold)
            wait_until(lambda: get_lsn(connection) > lsn)
        connection.execute(f"{statement}; DROP TABLE staging")
        if is_concurrent:
            cluster.store.remove_fault(hold)
    suffixes = (".index", ".summary")
    wait_until(lambda: not any(key.endswith(suffixes) for key in cluster.store.list_keys()))
    cluster.wait_for_collection()


def test_segments_of_format_2_answer_before_and_after_their_merge(tmp_path):
    def check_lookups(connection):
        rows = connection.execute("SELECT id, code FROM codes ORDER BY id").fetchall()
        assert len(rows) == 9 * 3100 + 8500 + 200
        for _, code in rows[::367]:
            found = connection.execute("SELECT * FROM codes WHERE code = %s ORDER BY id", [code])
            assert found.fetchall() == [row for row in rows if row[1] == code]

    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("release_2_indexes", store)
        run_offline_command(store, "reincarnate")
        hold = store.admin.add_fault("hold_before", method="PUT", key="*.summary")
        with start_candidate(store, tmp_path / "server", *OPTIONS, UNLIMITED_STORE) as server:
            server.wait_until_ready()
            wait_until(lambda: store.admin.get_fault(hold)["held"])
            with psycopg.connect(server.dsn, autocommit=True) as connection:
                connection.execute(
                    "INSERT INTO codes SELECT id, id * 7 FROM generate_series(5000, 5199) id"
                )
                check_lookups(connection)
                lsn = get_lsn(connection)
                store.admin.remove_fault(hold)
                wait_until(lambda: get_lsn(connection) > lsn)
                assert fetch_metrics(server.http_url)[MERGE_STEPS] == 1
                check_lookups(connection)
        run_offline_command(store, "verify")


def find_merge_prefix(cluster):
    """Returns the prefix of the only merge's objects, which hold the key of every row."""
    (summary_key,) = (key for key in cluster.store.list_keys() if key.endswith(".summary"))
    return summary_key.rpartition("/")[0]


def test_first_merge_keeps_no_key_that_vacuum_full_has_erased(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1h", replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        hold = cluster.store.add_fault("hold_after", method="PUT", key="*.summary")
        create_lines(connection, 3)
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        merge_prefix = find_merge_prefix(cluster)
        connection.execute("DELETE FROM lines WHERE id = 5")
        connection.execute("VACUUM FULL lines")
        connection.execute("ALTER TABLE lines PURGE HISTORY")
        lsn = get_lsn(connection)
        cluster.store.remove_fault(hold)
        wait_until(lambda: get_lsn(connection) > lsn)
        assert find_lines(connection, 6, 2) == [(6, 2)]
    cluster.wait_for_collection()
    assert [key for key in cluster.store.list_keys() if key.startswith(merge_prefix)] == []


@pytest.mark.parametrize(
    "change", ["SELECT 1", "UPDATE lines SET invoice = md5(invoice) WHERE month = 0"]
)
def test_purge_of_a_detached_partition_leaves_no_merged_entry(start_cluster, change):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1h", replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        lsn = create_lines(connection, 6)
        wait_until(lambda: get_lsn(connection) > lsn)
        merge_prefix = find_merge_prefix(cluster)
        connection.execute(change)
        connection.execute("ALTER TABLE lines DETACH PARTITION p0")
        connection.execute("DROP TABLE p0")
        connection.execute("ALTER TABLE p0 PURGE HISTORY")
        assert find_lines(connection, 6, 2) == [(6, 2)]
    cluster.wait_for_collection()
    assert [key for key in cluster.store.list_keys() if key.startswith(merge_prefix)] == []


def detach_before_history(cluster):
    """Returns the prefix of the merged segment of `lines`, which has the keys of table `p0`."""
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        lsn = create_lines(connection, 6)
        wait_until(lambda: get_lsn(connection) > lsn)
        connection.execute("ALTER TABLE lines DETACH PARTITION p0")
    wait_for_release(cluster)
    return find_merge_prefix(cluster)


def wait_for_release(cluster):
    """Waits until `lines`, `staging` and `p0` have one version each, as the system table has."""
    wait_until(lambda: sum(key.endswith(".table") for key in cluster.store.list_keys()) == 4)


def restart_with_history(cluster):
    cluster.stop()
    options = (option for option in cluster.up_arguments if "--history-retention" not in option)
    cluster.up_arguments = [*options, "--history-retention=1h"]
    cluster.start()
    cluster.store.set_listing_delay(0)


def assert_purge_deletes_prefix(cluster, merge_prefix):
    with cluster.connect() as connection:
        connection.execute("ALTER TABLE p0 PURGE HISTORY")
        assert find_lines(connection, 6, 2) == [(6, 2)]
    cluster.wait_for_collection()
    assert [key for key in cluster.store.list_keys() if key.startswith(merge_prefix)] == []


@pytest.mark.parametrize(
    ("retention", "enables_history"),
    [
        ("1ms", False),
        ("0", False),
        ("0", True),
    ],
)
def test_purge_finds_the_former_parent_after_the_detach_and_the_segments_have_expired(
    start_cluster, retention, enables_history
):
    cluster = start_cluster(
        *OPTIONS, UNLIMITED_STORE, f"--history-retention={retention}", replicas=0
    )
    merge_prefix = detach_before_history(cluster)
    with cluster.connect() as connection:
        connection.execute("DELETE FROM p0 WHERE id = 5")
        connection.execute("VACUUM FULL p0")
    wait_for_release(cluster)
    if enables_history:
        restart_with_history(cluster)
    assert_purge_deletes_prefix(cluster, merge_prefix)


@pytest.mark.parametrize("retention", ["1ms", "0"])
@pytest.mark.parametrize("is_recreated", [False, True])
def test_purge_of_an_expired_table_finds_its_former_parent(start_cluster, retention, is_recreated):
    cluster = start_cluster(
        *OPTIONS, UNLIMITED_STORE, f"--history-retention={retention}", replicas=0
    )
    merge_prefix = detach_before_history(cluster)
    with cluster.connect() as connection:
        connection.execute("DROP TABLE p0")
    wait_until(lambda: sum(key.endswith(".table") for key in cluster.store.list_keys()) == 3)
    restart_with_history(cluster)
    if is_recreated:
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE p0 (id integer)")
    assert_purge_deletes_prefix(cluster, merge_prefix)


def test_purge_finds_the_former_parent_after_the_loss_of_the_detach(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1h", replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        lsn = create_lines(connection, 6)
        wait_until(lambda: get_lsn(connection) > lsn)
        merge_prefix = find_merge_prefix(cluster)
        connection.execute("ALTER TABLE lines DETACH PARTITION p0")
        connection.execute("VACUUM FULL p0")
    lose_history_segment(cluster)
    with cluster.connect() as connection:
        purge_after_damage(connection, "p0")
        assert find_lines(connection, 6, 2) == [(6, 2)]
    wait_until(lambda: not any(key.startswith(merge_prefix) for key in cluster.store.list_keys()))


def test_purge_keeps_the_stale_merged_segment_of_a_table_with_the_same_staging_table(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1h", replicas=0)
    with cluster.connect() as connection:
        lsn = create_lines(connection, 6)
        wait_until(lambda: get_lsn(connection) > lsn)
        connection.execute(
            "CREATE TABLE other (LIKE staging INCLUDING ALL) PARTITION BY LIST (month)"
        )
        connection.execute("ALTER TABLE other ADD PARTITION p0 FOR VALUES IN (0)")
        for table in ("lines", "other"):
            connection.execute("TRUNCATE staging; INSERT INTO staging VALUES (1, 0, '')")
            connection.execute(f"ALTER TABLE {table} EXCHANGE PARTITION p0 WITH TABLE staging")
        connection.execute("ALTER TABLE other PURGE HISTORY")
        former = f"lines FOR SYSTEM_VERSION AS OF {lsn + 1}"
        assert find_lines(connection, 5, 0, table=former) == [(5, 0)]


def test_purge_after_a_crash_erases_the_merged_segment_that_the_first_has_dropped(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1ms", replicas=0)
    merge_prefix = detach_before_history(cluster)
    restart_with_history(cluster)
    store = cluster.store
    old_keys = set(store.list_keys())
    upload_hold = store.add_fault("hold_after", method="PUT", key="*.table")
    with cluster.connect() as connection, ThreadPoolExecutor() as pool:
        purge = pool.submit(connection.execute, "ALTER TABLE p0 PURGE HISTORY")
        wait_until(lambda: store.get_fault(upload_hold)["held"])
        (version_key,) = (key for key in set(store.list_keys()) - old_keys if ".table" in key)
        # The second plan reads the version of `lines` that has no merged segment.
        read_hold = store.add_fault("hold_before", method="GET", key=version_key)
        store.remove_fault(upload_hold)
        wait_until(lambda: store.get_fault(read_hold)["held"])
        cluster.send_signal("candidate-1")
        assert isinstance(purge.exception(), psycopg.OperationalError)
    store.remove_fault(read_hold)
    cluster.start_node("candidate-1")
    cluster.wait_for_primary()
    assert_purge_deletes_prefix(cluster, merge_prefix)


def test_purge_keeps_the_stale_merged_segment_and_history_of_an_unconnected_table(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, "--history-retention=1h", replicas=0)
    with cluster.connect() as connection:
        lsn = create_lines(connection, 6)
        wait_until(lambda: get_lsn(connection) > lsn)
        connection.execute("ALTER TABLE lines DETACH PARTITION p0")
        connection.execute("ALTER TABLE staging PURGE HISTORY")
        former = f"lines FOR SYSTEM_VERSION AS OF {lsn + 1}"
        assert find_lines(connection, 5, 0, table=former) == [(5, 0)]


def test_merge_does_not_await_the_build_of_another_index(start_cluster):
    cluster = start_cluster(*OPTIONS, UNLIMITED_STORE, replicas=0)
    with (
        cluster.connect() as connection,
        cluster.connect() as builder,
        ThreadPoolExecutor() as pool,
    ):
        merge_hold = cluster.store.add_fault("hold_before", method="PUT", key="*.summary")
        with connection.transaction():
            create_lines(connection, 3)
            # The build of such partitions has a first step that uploads no manifest.
            connection.execute("INSERT INTO lines SELECT -id, month, md5(invoice) FROM lines")
        wait_until(lambda: cluster.store.get_fault(merge_hold)["held"])
        build_hold = cluster.store.add_fault("hold_before", method="PUT", key="*.manifest")
        # This also makes the held merge start again.
        build = pool.submit(
            builder.execute, "CREATE INDEX CONCURRENTLY lines_month ON lines (month)"
        )
        try:
            wait_until(
                lambda: connection.execute("SELECT to_regclass('lines_month')").fetchone()[0]
            )
            cluster.store.remove_fault(merge_hold)
            wait_until(lambda: fetch_metrics(cluster.http_urls["candidate-1"]).get(MERGE_STEPS))
        finally:
            cluster.store.remove_fault(build_hold)
        build.result()


def test_merged_segment_with_a_lost_shard_is_built_again(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        lsn = create_lines(writer, 4)
        wait_until(lambda: get_lsn(writer) > lsn)

    def list_shard_keys(keys):
        prefix = max(key for key in keys if key.endswith(".summary")).rpartition("/")[0]
        return [key for key in keys if key.startswith(prefix) and key.endswith(".index")]

    recover_from_loss(cluster, list_shard_keys)
    wait_until(lambda: cluster.run_offline_command("verify").returncode == 0)
    with cluster.connect() as reader:
        assert find_lines(reader, 77, 2) == [(77, 2)]
