"""CREATE INDEX CONCURRENTLY builds in steps that block no writer, and resume after a takeover."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import psycopg
import pytest
from support.programs import run_reference_program
from support.store_emulator import BUCKET, create_s3_client
from support.transaction_waits import count_transaction_waits
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
ROW_COUNT = 300_000
#: With this budget a step reads one or two blocks. Every read of a block reaches the store.
OPTIONS = ("--retention=0s", "--query-memory=64MiB", "--memory-cache=1MiB", "--disk-cache=0")
CREATE = "CREATE INDEX CONCURRENTLY lines_code ON lines (code)"
EXCHANGE = "ALTER TABLE lines EXCHANGE PARTITION p0 WITH TABLE staging"


def format_insert(table, month, first_id, row_count):
    return f"""INSERT INTO {table} SELECT id, {month}, id * 7919 % 100003,
        md5(id::text) || md5((-id)::text)
        FROM generate_series({first_id}::bigint, {first_id + row_count - 1}) id"""


def list_blocks(cluster):
    return {key for key in cluster.store.list_keys() if key.endswith(".parquet")}


def create_lines(cluster, key=", PRIMARY KEY (id, month)"):
    """Returns the first block of the large partition, which the last step of a build reads."""
    cluster.store.set_listing_delay(0)
    with cluster.connect() as connection:
        connection.execute(
            f"""CREATE TABLE lines (id bigint, month integer, code bigint, note text{key})
            PARTITION BY RANGE (month); CREATE TABLE staging (LIKE lines INCLUDING ALL)"""
        )
        for month in range(3):
            bounds = f"FOR VALUES FROM ({month}) TO ({month + 1})"
            connection.execute(f"ALTER TABLE lines ADD PARTITION p{month} {bounds}")
        connection.execute(format_insert("lines", 1, 0, 100))
        connection.execute(format_insert("staging", 0, 500_000, 30_000))
        earlier_blocks = list_blocks(cluster)
        connection.execute(format_insert("lines", 0, 0, ROW_COUNT))
    return min(list_blocks(cluster) - earlier_blocks)


def count_lock_waits(cluster):
    return count_transaction_waits(cluster.http_urls["candidate-1"], "lock")


def is_index_valid(connection):
    sql = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'lines_code'::regclass"
    return connection.execute(sql).fetchone()[0]


def read_progress(connection):
    return connection.execute(
        """SELECT index_relid::regclass::text, partitions_done, partitions_total, tuples_done,
        tuples_total FROM pg_stat_progress_create_index WHERE relid = 'lines'::regclass"""
    ).fetchall()


def check_lookups(connection):
    sample = connection.execute("SELECT code FROM lines WHERE id % 7001 = 0")
    codes = ", ".join(["-1", *(str(code) for (code,) in sample)])
    actual, expected = (
        sorted(connection.execute(f"SELECT id, code FROM lines WHERE {column} IN ({codes})"))
        for column in ("code", "code + 0 * id")
    )
    assert actual == expected != []


@contextmanager
def hold_build(cluster, key, method="GET"):
    """Yields the connection and the future of a build, whose requests of `key` are held."""
    hold = cluster.store.add_fault("hold_before", method=method, key=key, access_key="candidate-1")
    with cluster.connect() as builder, ThreadPoolExecutor(1) as executor:
        build = executor.submit(builder.execute, CREATE)
        try:
            wait_until(lambda: cluster.store.get_fault(hold)["held"])
            yield builder, build
        finally:
            cluster.store.remove_fault(hold)


@pytest.fixture
def start_index_cluster(start_cluster):
    return lambda **counts: start_cluster(*OPTIONS, "--hedge-share=0", **{"replicas": 0, **counts})


@pytest.mark.parametrize("key", [", PRIMARY KEY (id, month)", ""], ids=["keyed", "keyless"])
@pytest.mark.parametrize(
    "statements",
    [
        [
            f"UPDATE lines SET code = -1 WHERE id IN (5, {ROW_COUNT - 5})",
            "DELETE FROM lines WHERE id BETWEEN 1000 AND 3000",
            "INSERT INTO lines VALUES (-1, 0, -1), (999999, 0, -1), (1, 2, -1)",
        ],
        [EXCHANGE],
        [
            "CREATE INDEX ON staging (code)",
            EXCHANGE,
            "UPDATE staging SET code = -1 WHERE id = 5",
            EXCHANGE,
        ],
        ["TRUNCATE lines; " + format_insert("lines", 0, 70_000, 30_000)],
        ["ALTER TABLE lines DROP PARTITION p0"],
    ],
    ids=["rows", "exchange", "exchange_back", "truncation", "dropped_partition"],
)
def test_build_follows_changes_and_blocks_none(start_index_cluster, key, statements):
    cluster = start_index_cluster()
    create_lines(cluster, key)
    middle_block = sorted(list_blocks(cluster))[-2]
    with cluster.connect() as writer, cluster.connect() as builder, ThreadPoolExecutor() as pool:
        hold = cluster.store.add_fault("hold_before", method="GET", key=middle_block)
        build = pool.submit(builder.execute, CREATE)
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        with writer.transaction():
            writer.execute("SET LOCAL lock_timeout = '3s'; INSERT INTO lines VALUES (0, 2, -1)")
            writer.execute("LOCK lines")
            wait_count = count_lock_waits(cluster)
            cluster.store.remove_fault(hold)
            # The step has read its snapshot, and is installed directly after these changes.
            wait_until(lambda: count_lock_waits(cluster) > wait_count)
            for statement in statements:
                writer.execute(statement)
            check_lookups(writer)
        build.result()
        assert is_index_valid(writer)
        check_lookups(writer)
        # The changes can degrade the new index, so a rebuild may make more garbage at any time.
        collected = "uncommitted=0 awaiting_collection=0 orphans=0"
        wait_until(lambda: collected in cluster.run_offline_command("verify").stdout)
        check_lookups(writer)


@pytest.mark.uninstrumented("the INSERT must end within statement_timeout")
def test_writer_waits_for_no_upload_of_the_build(start_index_cluster):
    cluster = start_index_cluster()
    create_lines(cluster)
    with cluster.connect() as writer, hold_build(cluster, "*.index", "PUT") as (_, build):
        writer.execute("SET statement_timeout = '3s'")
        writer.execute("INSERT INTO lines VALUES (1, 2, -1)")
    build.result()


def test_exchange_leaves_an_unfinished_index_to_the_build(start_index_cluster):
    cluster = start_index_cluster()
    create_lines(cluster)
    with cluster.connect() as writer:
        with hold_build(cluster, "*.parquet") as (_, build):
            writer.execute(EXCHANGE)
            assert not is_index_valid(writer)
        build.result()
        check_lookups(writer)


def test_exchange_builds_the_index_that_the_other_table_has_not_finished(start_index_cluster):
    cluster = start_index_cluster()
    create_lines(cluster)
    with cluster.connect() as writer, cluster.connect() as builder, ThreadPoolExecutor() as pool:
        writer.execute("CREATE INDEX staging_code ON staging (code)")
        hold = cluster.store.add_fault("hold_before", method="PUT", key="*.index")
        build = pool.submit(builder.execute, CREATE)
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        with writer.transaction():
            # The lock keeps the build from installing its step.
            writer.execute("LOCK lines")
            cluster.store.remove_fault(hold)
            writer.execute(EXCHANGE)
            sql = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'staging_code'::regclass"
            assert writer.execute(sql).fetchone() == (True,)
        build.result()


def test_dump_has_an_unfinished_index(start_index_cluster):
    cluster = start_index_cluster()
    create_lines(cluster)
    with cluster.connect() as reader, hold_build(cluster, "*.index", "PUT") as (_, build):
        for _ in range(2):
            dump = run_reference_program("pg_dump", "--schema-only", cluster.get_dsn())
            assert "CREATE INDEX lines_code" in dump
            assert not is_index_valid(reader)
    build.result()


def test_build_shows_its_progress_and_resumes_after_a_takeover(start_index_cluster):
    cluster = start_index_cluster(standbys=1, replicas=1)
    first_block = create_lines(cluster)
    last_block = max(list_blocks(cluster))
    with hold_build(cluster, first_block) as (_, build), cluster.connect("replica-1") as reader:
        reader.execute("SET fenceline.read_consistency = 'latest'")
        ((name, done_count, partition_count, indexed_count, row_count),) = read_progress(reader)
        assert (name, done_count, partition_count) == ("lines_code", 2, 3)
        assert 100 < indexed_count < row_count == ROW_COUNT + 100
        assert not is_index_valid(reader)
        check_lookups(reader)
        # The build could not finish if it began again.
        cluster.store.add_fault(
            "hold_before", method="GET", key=last_block, access_key="candidate-2"
        )
        cluster.send_signal("candidate-1")
        with pytest.raises(psycopg.OperationalError):
            build.result()
        wait_until(lambda: is_index_valid(reader))
        assert read_progress(reader) == []
        check_lookups(reader)


def test_canceled_statement_leaves_an_invalid_index_that_is_finished(start_index_cluster):
    cluster = start_index_cluster()
    with hold_build(cluster, create_lines(cluster)) as (builder, build):
        builder.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled, match="DROP INDEX stops the build"):
            build.result()
        assert not is_index_valid(builder)
    with cluster.connect() as connection:
        wait_until(lambda: is_index_valid(connection))
        check_lookups(connection)


def test_drop_index_stops_the_build(start_index_cluster):
    cluster = start_index_cluster()
    with cluster.connect() as writer:
        with hold_build(cluster, create_lines(cluster)) as (_, build):
            writer.execute("DROP INDEX CONCURRENTLY lines_code")
            with pytest.raises(psycopg.errors.UndefinedObject, match="dropped during its build"):
                build.result()
            writer.execute("INSERT INTO lines VALUES (999999, 0, -1)")
        cluster.wait_for_collection()
        assert not [key for key in cluster.store.list_keys() if key.endswith(".index")]
        writer.execute(CREATE)
        check_lookups(writer)


def test_statement_waits_for_a_renamed_index(start_index_cluster):
    cluster = start_index_cluster()
    with cluster.connect() as writer:
        with hold_build(cluster, create_lines(cluster)) as (_, build):
            writer.execute("ALTER INDEX lines_code RENAME TO new_name")
        build.result()
        writer.execute("ALTER INDEX new_name RENAME TO lines_code")
        assert is_index_valid(writer)


def test_statement_waits_for_an_index_that_takes_the_name_of_a_dropped_one(start_index_cluster):
    cluster = start_index_cluster()
    with cluster.connect() as writer:
        block = create_lines(cluster)
        writer.execute("CREATE INDEX former ON lines (id, code)")
        with hold_build(cluster, block) as (_, build):
            writer.execute("DROP INDEX former; ALTER INDEX lines_code RENAME TO former")
        build.result()
        writer.execute("ALTER INDEX former RENAME TO lines_code")
        assert is_index_valid(writer)


def test_statement_waits_for_its_index_after_another_has_taken_the_name(start_index_cluster):
    cluster = start_index_cluster()
    with cluster.connect() as writer:
        block = create_lines(cluster)
        writer.execute("CREATE INDEX former ON lines (id, code)")
        with hold_build(cluster, block) as (_, build):
            writer.execute(
                "ALTER INDEX lines_code RENAME TO renamed; ALTER INDEX former RENAME TO lines_code"
            )
            # The build is held, so a correct statement cannot end within any timeout.
            with pytest.raises(TimeoutError):
                build.result(timeout=1)
        build.result()
        writer.execute("DROP INDEX lines_code; ALTER INDEX renamed RENAME TO lines_code")
        assert is_index_valid(writer)


def test_statement_reports_a_missing_block(start_cluster):
    cluster = start_cluster(*OPTIONS, "--migration-interval=10ms", replicas=0)
    block = create_lines(cluster)
    create_s3_client(cluster.store_status["endpoint"]).delete_object(Bucket=BUCKET, Key=block)
    with cluster.connect() as connection:
        with pytest.raises(psycopg.errors.IoError, match="cannot finish index"):
            connection.execute(CREATE)
        assert not is_index_valid(connection)


def test_statement_reports_refused_uploads(start_cluster):
    cluster = start_cluster("--migration-interval=10ms", replicas=0)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE lines (code bigint)")
        connection.execute("INSERT INTO lines SELECT generate_series(1, 5000)")
        # The count ends a build that would otherwise retry for ever.
        refusal = cluster.store.add_fault(
            "error", method="PUT", key="*.index", status=403, code="AccessDenied", count=50
        )
        with pytest.raises(psycopg.errors.IoError, match=r"cannot finish index.*AccessDenied"):
            connection.execute(CREATE)
        cluster.store.remove_fault(refusal)
        wait_until(lambda: is_index_valid(connection))


def test_statement_is_refused_in_a_transaction_block(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE lines (code bigint); INSERT INTO lines VALUES (1)")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction), connection.transaction():
            connection.execute(CREATE)
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            connection.execute(f"SELECT 1; {CREATE}")
        connection.execute(CREATE, prepare=True)
        with cluster.connect_after(connection) as reader:
            assert is_index_valid(reader)
        connection.execute("CREATE INDEX CONCURRENTLY IF NOT EXISTS lines_code ON lines (code)")


def test_drop_index_changes_only_metadata(start_index_cluster):
    cluster = start_index_cluster()
    create_lines(cluster)
    with cluster.connect() as connection:
        connection.execute(CREATE)
        keys = set(cluster.store.list_keys())
        connection.execute("DROP INDEX lines_code")
        new_keys = {key for key in cluster.store.list_keys() if "/objects/" in key} - keys
        assert [key.rpartition(".")[2] for key in new_keys] == ["table"]
        # The bounds of the column remain in the manifests, and must not hide this value.
        connection.execute("UPDATE lines SET code = -1 WHERE id = 5")
        check_lookups(connection)
        cluster.wait_for_collection()
        assert not [key for key in cluster.store.list_keys() if key.endswith(".index")]
        connection.execute(CREATE)
        check_lookups(connection)


@pytest.mark.parametrize("column", ["code", "note"])
def test_drop_column_releases_the_objects_of_its_index(start_index_cluster, column):
    cluster = start_index_cluster()
    create_lines(cluster)
    with cluster.connect() as connection:
        connection.execute("CREATE INDEX ON lines (code, note)")
        drop = f"ALTER TABLE lines DROP {column}"
        connection.execute(f"BEGIN; SAVEPOINT s; {drop}; ROLLBACK TO s; TRUNCATE staging; COMMIT")
        cluster.wait_for_collection()
        check_lookups(connection)
        connection.execute(drop)
    cluster.wait_for_collection()
    assert not [key for key in cluster.store.list_keys() if key.endswith(".index")]


def test_build_needs_no_two_busy_partitions_at_once(start_cluster):
    cluster = start_cluster(replicas=0)
    create_lines(cluster)
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        monitor, builder, *loaders = (stack.enter_context(cluster.connect()) for _ in range(4))
        for month in (1, 2):
            monitor.execute(format_insert("lines", month, 100, 30_000))
        hold = cluster.store.add_fault("hold_before", method="PUT", key="*.index", count=1)
        build = pool.submit(builder.execute, CREATE)
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        for month, loader in enumerate(loaders, start=1):
            loader.execute(f"BEGIN; {format_insert('lines', month, 1_000_000, 2500)}")
        wait_count = count_lock_waits(cluster)
        cluster.store.remove_fault(hold)
        wait_until(lambda: count_lock_waits(cluster) > wait_count)
        # The build awaits the last partition first.
        loaders[1].execute("ROLLBACK")
        wait_until(lambda: read_progress(monitor)[0][1:3] == (2, 3))
        loaders[0].execute("COMMIT")
        build.result()
        check_lookups(monitor)


def test_locked_tables_delay_no_build_of_another_table(start_cluster):
    cluster = start_cluster("--migration-interval=10ms", replicas=0)
    tables = [f"locked_{number}" for number in range(6)]
    with cluster.connect() as locker, cluster.connect() as builder:
        for table in [*tables, "lines"]:
            locker.execute(f"CREATE TABLE {table} (code bigint)")
            locker.execute(f"INSERT INTO {table} SELECT generate_series(1, 5000)")
        hold = cluster.store.add_fault("hold_before", method="PUT", key="*.index")
        for table in tables:
            with closing(cluster.connect()) as client:
                client.pgconn.send_query(f"CREATE INDEX CONCURRENTLY ON {table} (code)".encode())
                query = f"SELECT 1 FROM pg_indexes WHERE tablename = '{table}'"
                wait_until(lambda query=query: locker.execute(query).fetchone())
        with locker.transaction():
            locker.execute(f"TRUNCATE {', '.join(tables)}")
            cluster.store.remove_fault(hold)
            builder.execute(CREATE)
            assert is_index_valid(builder)
    assert "lock timeout" not in (cluster.directory / "candidate-1/output.log").read_text()


@pytest.mark.uninstrumented("it needs the manifest size of 20 million rows")
def test_build_gives_bounds_to_the_small_manifests_of_sliced_blocks(start_cluster):
    cluster = start_cluster("--memory-cache=1MiB", "--disk-cache=0", replicas=0)
    row_count = 20_000_000

    def get_downloaded_size():
        return cluster.store.get_statistics()["bytes"]["candidate"]["downloaded"]

    with cluster.connect() as connection:
        connection.execute(
            f"""CREATE TABLE lines (id bigint PRIMARY KEY, code bigint, amount bigint);
            INSERT INTO lines SELECT g * g, g / 5000, g * g % 10007
            FROM generate_series(1::bigint, {row_count}) g"""
        )
        earlier_keys = set(cluster.store.list_keys())
        ids = [number * number for number in range(1, row_count, 200_000)]
        connection.execute("UPDATE lines SET amount = 0 WHERE id = ANY(%s)", [ids])
        new_keys = cluster.store.list_keys().keys() - earlier_keys
        assert sum(key.endswith(".manifest") for key in new_keys) > 16
        connection.execute(CREATE)
        earlier_size = get_downloaded_size()
        query = "SELECT count(*) FROM lines WHERE code BETWEEN 1000 AND 1001"
        assert connection.execute(query).fetchone() == (10_000,)
        assert get_downloaded_size() - earlier_size < sum(cluster.store.list_keys().values()) / 10
