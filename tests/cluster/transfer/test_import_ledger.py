"""Import loads an object only if the table provably lacks its rows, wherever they have moved."""

import pytest
from psycopg.conninfo import make_conninfo
from support.object_source import MONTH_FILES, MONTH_ROWS, ObjectSource
from support.programs import run_reference_program
from support.rewriting_proxy import start_rewriting_proxy
from support.waiting import wait_until

DECLARATION = """INSERT INTO fenceline_imported_files
    VALUES ('target'::regclass::oid::bigint, '', '', now())
    ON CONFLICT (table_oid, url) DO UPDATE SET imported_at = excluded.imported_at"""
RELEASE_3_LEDGER = """CREATE TABLE fenceline_imported_files (table_oid bigint, url text,
    entity_tag text NOT NULL, imported_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (table_oid, url))"""


def run_printed_statement(source, **options):
    """Requires a refusal that changes no row."""
    rows = source.read_rows()
    output = source.run_import(exit_status=1, **options)
    assert source.read_rows() == rows
    source.database.execute(output.partition(", run ")[2])


def copy_rows_through_client(database):
    with database.cursor().copy("COPY source TO STDOUT") as copy:
        data = b"".join(copy)
    with database.cursor().copy("COPY target FROM STDIN") as copy:
        copy.write(data)


@pytest.mark.parametrize(
    "move_rows",
    [
        lambda database: database.execute(
            "ALTER TABLE target EXCHANGE PARTITION p2 WITH TABLE source"
        ),
        lambda database: database.execute("INSERT INTO target TABLE source"),
        copy_rows_through_client,
    ],
    ids=["exchange", "insert", "copy"],
)
def test_refuses_files_whose_rows_came_through_a_staging_table(database, source, move_rows):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    source.run_import(key="month=1")
    source.run_import(key="month=2", table="source")
    move_rows(database)
    database.execute("DROP TABLE source")
    run_printed_statement(source)
    source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_refuses_files_whose_rows_replaced_as_many_imported_rows(database, source):
    source.write_objects({"first.csv": "month,id\n1,1\n", "second.csv": "month,id\n1,2\n"})
    database.execute("CREATE SCHEMA staging; CREATE TABLE staging.source (LIKE target)")
    source.run_import(key="first.csv")
    source.run_import(key="second.csv", table="staging.source")
    database.execute("DELETE FROM target; INSERT INTO target TABLE staging.source")
    run_printed_statement(source)
    assert "imported 0 rows" in source.run_import()


def test_refuses_files_whose_rows_arrive_during_the_import(cluster, database, source):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    batches = []

    def exchange_before_second_batch(data):
        if b"BEGIN ISOLATION" in data:
            batches.append(data)
            if len(batches) == 2:
                source.run_import(key="month=2", table="source")
                database.execute("ALTER TABLE target EXCHANGE PARTITION p2 WITH TABLE source")
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], exchange_before_second_batch) as dsn:
        assert "another table" in source.run_import("--jobs=1", dsn=dsn, exit_status=1)
    assert source.read_rows() == MONTH_ROWS[:4]


def test_records_the_files_that_replace_a_partition(source):
    source.write_objects(MONTH_FILES | {"month=2/part-0.csv": "id\n9\n"})
    source.run_import("--partition=p2", key="month=2")
    source.write_objects(MONTH_FILES)
    source.run_import("--partition=p2", key="month=2")
    assert "skipped 1 files" in source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_declaration_covers_only_earlier_entries(database, source):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    source.run_import(key="month=1", table="source")
    database.execute("INSERT INTO target VALUES (1, 0)")
    source.run_import(key="month=1", exit_status=1)
    database.execute(DECLARATION)
    source.run_import(key="month=1")
    source.run_import(key="month=2", table="source")
    database.execute("INSERT INTO target SELECT * FROM source WHERE month = 2")
    run_printed_statement(source)


def test_continues_in_a_recreated_table(database, source):
    source.write_objects(MONTH_FILES)
    source.run_import()
    database.execute("DROP TABLE target; CREATE TABLE target (month int, id int)")
    for key in ("month=1", "month=2", ""):
        source.run_import(key=key)
    assert source.read_rows() == MONTH_ROWS


def test_feeds_two_tables_from_one_directory(database, source):
    database.execute("CREATE TABLE source (LIKE target); INSERT INTO target VALUES (1, 0)")
    for name, content in MONTH_FILES.items():
        source.write_objects({name: content})
        source.run_import(table="source")
        source.run_import()
    assert source.read_rows() == [(1, 0), *MONTH_ROWS]


def test_refuses_old_files_of_a_restored_table_after_a_new_one(database, source):
    source.write_objects(MONTH_FILES)
    source.run_import(key="month=1")
    database.execute("DROP TABLE target")
    (drop_lsn,) = database.execute("SELECT fenceline_commit_lsn()").fetchone()
    database.execute(f"RESTORE TABLE target FOR SYSTEM_VERSION AS OF {drop_lsn - 1}")
    source.run_import(key="month=2")
    run_printed_statement(source)
    source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_refuses_files_that_were_recorded_under_a_former_oid(database, source):
    """An object whose hash collides with the table's gives it the next OID for a while."""
    source.write_objects(MONTH_FILES)
    source.run_import(key="month=1")
    source.run_import(key="month=2")
    database.execute(
        "UPDATE fenceline_imported_files SET table_oid = table_oid + 1 WHERE starts_with(url, %s)",
        [source.url + "month=2"],
    )
    run_printed_statement(source)
    source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_refuses_without_the_history(start_cluster):
    cluster = start_cluster("--history-retention=0", replicas=0)
    if cluster.store:
        cluster.store.set_listing_delay(0)
    with cluster.connect() as database:
        database.execute(
            "CREATE TABLE source (month int, id int); CREATE TABLE target (LIKE source)"
        )
        source = ObjectSource(cluster, database)
        source.write_objects(MONTH_FILES)
        source.run_import(key="month=1")
        source.run_import(key="month=2", table="source")
        database.execute("INSERT INTO target TABLE source")
        run_printed_statement(source)
        source.run_import()
        assert source.read_rows() == MONTH_ROWS


def test_refuses_if_the_user_may_not_read_the_history(cluster, database, source):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    source.run_import(key="month=2", table="source")
    database.execute(
        """INSERT INTO target TABLE source; CREATE USER loader PASSWORD 'loader';
        GRANT INSERT ON target TO loader;
        GRANT SELECT, INSERT ON fenceline_imported_files TO loader"""
    )
    dsn = make_conninfo(cluster.primary_dsn, user="loader", password="loader")
    run_printed_statement(source, dsn=dsn)
    source.run_import(dsn=dsn)
    assert source.read_rows() == MONTH_ROWS


def test_tables_that_swap_oids_in_a_dump_keep_each_row_once(start_cluster):
    clusters = [start_cluster(replicas=0) for _ in range(2)]
    for cluster in clusters:
        if cluster.store:
            cluster.store.set_listing_delay(0)
    with clusters[0].connect() as database, clusters[1].connect() as restored:
        database.execute(
            "CREATE TABLE target (month int, id int); CREATE TABLE source (LIKE target)"
        )
        source = ObjectSource(clusters[0], database)
        source.write_objects(MONTH_FILES)
        source.run_import(key="month=1")
        source.run_import(key="month=2", table="source")
        restored.execute(
            "CREATE TABLE source (month int, id int); CREATE TABLE target (LIKE source)"
        )
        query = "SELECT '{}'::regclass::oid"
        assert (
            restored.execute(query.format("target")).fetchone()
            == database.execute(query.format("source")).fetchone()
        )
        for options in (
            ["--table=fenceline_imported_files"],
            ["--data-only", "--table=source", "--table=target"],
        ):
            dump = run_reference_program("pg_dump", *options, clusters[0].get_dsn())
            run_reference_program("psql", "-X", clusters[1].get_dsn(), script=dump)
        source.database = restored
        dsn = clusters[1].get_dsn()
        # The first file is in the table, and the second one has an entry under its new OID.
        run_printed_statement(source, key="month=1", dsn=dsn)
        run_printed_statement(source, key="month=2", dsn=dsn)
        restored.execute(DECLARATION)
        assert "imported 4 rows" in source.run_import(dsn=dsn)
        assert source.read_rows() == MONTH_ROWS


def test_continues_with_a_ledger_of_release_3(cluster, database, source):
    source.write_objects(MONTH_FILES)
    source.run_import(key="month=1")
    database.execute(
        f"""ALTER TABLE fenceline_imported_files RENAME TO source;
        ALTER TABLE source DROP CONSTRAINT fenceline_imported_files_pkey; {RELEASE_3_LEDGER};
        INSERT INTO fenceline_imported_files
        SELECT table_oid, url, entity_tag, imported_at FROM source;
        CREATE USER clerk PASSWORD 'clerk';
        GRANT SELECT, INSERT ON target, fenceline_imported_files TO clerk"""
    )
    dsn = make_conninfo(cluster.primary_dsn, user="clerk", password="clerk")
    assert "imported 0 rows" in source.run_import(key="month=1", dsn=dsn)
    assert "imported 2 rows" in source.run_import(key="month=2", dsn=dsn)
    assert "imported 2 rows" in source.run_import()
    database.execute("ALTER TABLE target RENAME TO renamed")
    assert "imported 0 rows" in source.run_import(table="renamed")
    database.execute("ALTER TABLE renamed RENAME TO target")
    assert source.read_rows() == MONTH_ROWS


@pytest.fixture
def partition_tables(database, source):
    database.execute(
        """DROP TABLE target; CREATE TABLE target (month int, id int) PARTITION BY LIST (month);
        CREATE TABLE target_1 PARTITION OF target FOR VALUES IN (1);
        CREATE TABLE target_2 PARTITION OF target DEFAULT"""
    )
    source.write_objects(MONTH_FILES)


@pytest.mark.usefixtures("partition_tables")
def test_continues_in_a_partition_table(database, source):
    source.run_import(key="month=2", table="target_2")
    source.run_import(key="month=3", table="target_2")
    assert "imported 0 rows" in source.run_import(key="month=2", table="target_2")
    assert "imported 2 rows" in source.run_import()
    run_printed_statement(source, key="month=1", table="target_1")
    assert "imported 0 rows" in source.run_import(key="month=1", table="target_1")
    database.execute("TRUNCATE target_1")
    run_printed_statement(source, key="month=1", table="target_1")
    source.run_import(key="month=1", table="target_1")
    assert source.read_rows() == MONTH_ROWS


@pytest.mark.usefixtures("partition_tables")
@pytest.mark.parametrize("tables", [("target", "target_1"), ("target_1", "target")])
def test_concurrent_imports_into_parent_and_partition(cluster, source, tables):
    def import_before_batch(data):
        if b"BEGIN ISOLATION" in data:
            source.run_import(key="month=1", table=tables[0])
        return data

    with (
        start_rewriting_proxy(cluster.dsns["candidate-1"], import_before_batch) as dsn,
        source.start_import(key="month=1", table=tables[1], dsn=dsn) as process,
    ):
        process.communicate()
    assert source.read_rows() == MONTH_ROWS[:2]


def test_refuses_an_object_that_another_import_records_with_other_content(cluster, source):
    source.write_objects({"a.csv": "month,id\n1,1\n"})

    def import_other_content_before_batch(data):
        if b"BEGIN ISOLATION" in data:
            source.write_objects({"a.csv": "month,id\n1,2\n"})
            source.run_import()
        return data

    primary_dsn = cluster.dsns["candidate-1"]
    with start_rewriting_proxy(primary_dsn, import_other_content_before_batch) as dsn:
        assert "has changed since its import" in source.run_import(dsn=dsn, exit_status=1)


@pytest.mark.emulator
def test_loads_the_batches_of_added_partitions_in_parallel(cluster, database, source):
    source.write_objects(MONTH_FILES)
    fault = cluster.store.add_fault("hold_before", method="GET", key=f"{source.prefix}*")
    query = """SELECT count(*) FROM pg_stat_activity
        WHERE application_name = 'fenceline' AND state = 'idle in transaction'"""
    with source.start_import() as process:
        try:
            wait_until(lambda: database.execute(query).fetchone() == (len(MONTH_FILES),))
        finally:
            cluster.store.remove_fault(fault)
        assert "imported 6 rows" in process.communicate()[0]


@pytest.mark.usefixtures("partition_tables")
@pytest.mark.parametrize("tables", [("target", "target_2"), ("target_2", "target")])
def test_deleted_entry_of_a_partition_or_its_parent_applies_to_both(database, source, tables):
    source.run_import(key="month=2", table="target_2")
    database.execute("TRUNCATE target_2")
    database.execute(
        "DELETE FROM fenceline_imported_files WHERE table_oid = %s::regclass::oid::bigint",
        [tables[0]],
    )
    source.run_import(key="month=3")
    source.run_import(key="month=2", table=tables[1])
    assert source.read_rows() == MONTH_ROWS[2:]


def test_refuses_entries_of_release_3_that_are_older_than_the_table(database, source):
    source.write_objects(MONTH_FILES)
    source.run_import()
    database.execute("CREATE TABLE source AS TABLE target WITH NO DATA")
    database.execute("INSERT INTO source TABLE target")
    # A restored dump can give the table the OID of these entries.
    database.execute(
        """UPDATE fenceline_imported_files SET table_oid = 'source'::regclass::oid::bigint,
        table_name = NULL, table_identity = NULL WHERE starts_with(url, %s)""",
        [source.url],
    )
    run_printed_statement(source, table="source")
    assert "imported 0 rows" in source.run_import(table="source")


RECREATION = "CREATE TABLE target_2 PARTITION OF target DEFAULT"


@pytest.mark.usefixtures("partition_tables")
@pytest.mark.parametrize(
    "statements",
    [
        ["DROP TABLE target_2", RECREATION],
        [f"DROP TABLE target_2; {RECREATION}"],
        [f"ALTER TABLE target DROP PARTITION target_2; {RECREATION}"],
        [f"ALTER TABLE target DETACH PARTITION target_2; DROP TABLE target_2; {RECREATION}"],
    ],
)
def test_refuses_the_entries_of_a_dropped_partition_table(database, source, statements):
    source.run_import(key="month=2", table="target_2")
    for statement in statements:
        database.execute(statement)
    source.run_import(key="month=3", table="target_2")
    assert "imported 0 rows" in source.run_import(key="month=3", table="target_2")
    output = source.run_import(key="month=2", table="target_2", exit_status=1)
    database.execute(output.partition(", use ")[2].partition(";")[0])
    source.run_import(key="month=2", table="target_2")
    assert source.read_rows() == MONTH_ROWS[2:]


REPLACEMENT = f"DROP TABLE target_2; {RECREATION}"
NEW_ROW = "INSERT INTO target VALUES (3, 3)"


@pytest.mark.usefixtures("partition_tables")
@pytest.mark.parametrize(
    "transactions",
    [
        [f"{REPLACEMENT}; {NEW_ROW}"],
        [f"UPDATE target SET id = 0 WHERE month = 1; {REPLACEMENT}", NEW_ROW],
        [f"DELETE FROM target WHERE month = 1; {REPLACEMENT}", NEW_ROW],
        [f"TRUNCATE target_2; {REPLACEMENT}", NEW_ROW],
        ["DELETE FROM target_2", REPLACEMENT, NEW_ROW],
        [
            "CREATE TABLE staging (LIKE target); INSERT INTO staging VALUES (3, 3)",
            """ALTER TABLE target DETACH PARTITION target_2; DROP TABLE target_2;
            ALTER TABLE staging RENAME TO target_2;
            ALTER TABLE target ATTACH PARTITION target_2 DEFAULT""",
        ],
    ],
)
def test_refuses_the_entries_of_a_partition_that_one_transaction_replaces(
    database, source, transactions
):
    source.run_import(key="month=1", table="target")
    source.run_import(key="month=2", table="target_2")
    for transaction in transactions:
        database.execute(transaction)
    assert "former partition" in source.run_import(key="month=2", table="target_2", exit_status=1)


@pytest.mark.usefixtures("partition_tables")
@pytest.mark.parametrize(
    "transaction",
    [
        f"BEGIN; SAVEPOINT s; {REPLACEMENT}; ROLLBACK TO s; {NEW_ROW}; COMMIT",
        f"""DROP TABLE target_1; CREATE TABLE target_1 PARTITION OF target FOR VALUES IN (1);
        {NEW_ROW}""",
    ],
)
def test_skips_the_entries_of_a_partition_that_is_not_replaced(database, source, transaction):
    source.run_import(key="month=2", table="target_2")
    database.execute(transaction)
    assert "imported 0 rows" in source.run_import(key="month=2", table="target_2")


@pytest.mark.usefixtures("partition_tables")
def test_one_statement_confirms_the_entries_of_a_reattached_partition(database, source):
    source.run_import(key="month=2", table="target_2")
    database.execute("ALTER TABLE target DETACH PARTITION target_2")
    database.execute("ALTER TABLE target ATTACH PARTITION target_2 DEFAULT")
    run_printed_statement(source, key="month=2", table="target_2")
    for table in ("target_2", "target"):
        assert "imported 0 rows" in source.run_import(key="month=2", table=table)


@pytest.mark.usefixtures("partition_tables")
def test_refuses_the_entries_of_a_dropped_partition_after_a_rename(database, source):
    source.run_import(key="month=2", table="target_2")
    database.execute("DROP TABLE target_2")
    database.execute(f"{RECREATION}; INSERT INTO target VALUES (3, 3)")
    database.execute("ALTER TABLE target RENAME TO source")
    assert "former partition" in source.run_import(key="month=2", table="target_2", exit_status=1)


@pytest.mark.usefixtures("partition_tables")
def test_refuses_the_entries_of_a_partition_dropped_under_a_temporary_name(database, source):
    source.run_import(key="month=2", table="target_2")
    database.execute("ALTER TABLE target RENAME TO source")
    database.execute("DROP TABLE target_2; CREATE TABLE target_2 PARTITION OF source DEFAULT")
    database.execute(f"ALTER TABLE source RENAME TO target; {NEW_ROW}")
    database.execute("CREATE TABLE source (id int)")
    assert "former partition" in source.run_import(key="month=2", table="target_2", exit_status=1)


@pytest.mark.usefixtures("partition_tables")
def test_one_statement_confirms_that_the_dropped_partition_was_of_another_table(database, source):
    source.run_import(key="month=2", table="target_2")
    database.execute("CREATE TABLE source (month int) PARTITION BY LIST (month)")
    database.execute("ALTER TABLE source ADD PARTITION target_2 DEFAULT")
    database.execute("ALTER TABLE source DROP PARTITION target_2")
    run_printed_statement(source, key="month=2", table="target_2")
    assert "imported 0 rows" in source.run_import(key="month=2", table="target_2")
