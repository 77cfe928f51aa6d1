"""A file of another table loads only if the history shows each origin of the target's rows."""

import uuid

import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.object_source import MONTH_FILES, MONTH_ROWS, ObjectSource
from support.rewriting_proxy import start_rewriting_proxy
from support.statements import copy_in, copy_out


def test_entry_without_a_batch_hides_no_other_copy(database, source):
    """As after batches that share a commit, the entries have more times than there are commits."""
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    source.run_import(key="month=1", table="source")
    copy_in(database, "COPY target FROM STDIN", copy_out(database, "COPY source TO STDOUT"))
    source.run_import(key="month=2")
    database.execute(
        """INSERT INTO fenceline_imported_files
        SELECT table_oid, url || '.old', entity_tag, now(), table_name, table_identity
        FROM fenceline_imported_files WHERE table_oid = 'target'::regclass::oid::bigint"""
    )
    assert "another table" in source.run_import(exit_status=1)


@pytest.mark.parametrize("removal", ["DROP TABLE target", "ALTER TABLE target RENAME TO retired"])
def test_refuses_files_of_a_rebuilt_table(database, source, removal):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    source.run_import(table="source")
    database.execute(
        """CREATE TABLE rebuilt (LIKE target) PARTITION BY LIST (month);
        ALTER TABLE rebuilt ADD PARTITION p1 FOR VALUES IN (1, 2, 3);
        INSERT INTO rebuilt TABLE source"""
    )
    database.execute(
        f"""{removal}; ALTER TABLE rebuilt RENAME TO target;
        ALTER TABLE target ADD PARTITION p4 FOR VALUES IN (4)"""
    )
    assert "another table" in source.run_import(exit_status=1)
    assert source.read_rows() == MONTH_ROWS


@pytest.mark.parametrize("reloaded_table", ["target", "target_1"])
@pytest.mark.parametrize("entry_table", ["target", "target_1"])
def test_corrected_file_loads_after_the_deletion_of_either_entry(
    database, source, entry_table, reloaded_table
):
    database.execute(
        """DROP TABLE target; CREATE TABLE target (month int, id int) PARTITION BY LIST (month);
        CREATE TABLE target_1 PARTITION OF target FOR VALUES IN (1);
        CREATE TABLE target_2 PARTITION OF target DEFAULT"""
    )
    source.write_objects({"month=1/part.csv": "id\n1\n", "month=2/part.csv": "id\n2\n"})
    for month in (1, 2):
        source.run_import(key=f"month={month}", table=f"target_{month}")
    source.write_objects({"month=1/part.csv": "id\n9\n"})
    database.execute(
        f"""TRUNCATE target_1; DELETE FROM fenceline_imported_files
        WHERE table_oid = '{entry_table}'::regclass::oid::bigint AND url LIKE '%month=1%'"""
    )
    source.run_import(key="month=1", table=reloaded_table)
    assert "imported 0 rows" in source.run_import()
    assert source.read_rows() == [(1, 9), (2, 2)]


@pytest.mark.parametrize("has_later_namesake", [False, True])
def test_refuses_the_entries_of_a_namesake_in_another_database(
    database, source, has_later_namesake
):
    """A restored dump can give a table the OID of the dropped one that had its name."""
    source.write_objects(MONTH_FILES)
    source.run_import(key="month=1")
    source.run_import(key="month=2")
    database.execute(
        """UPDATE fenceline_imported_files SET table_identity = 'other/1'
        WHERE table_oid = 'target'::regclass::oid::bigint"""
    )
    assert "imported 0 rows" in source.run_import(key="month=1")
    if has_later_namesake:
        database.execute(
            "INSERT INTO fenceline_imported_files VALUES (1, %s, '', now(), 'target', 'other/2')",
            [source.url],
        )
    else:
        database.execute("CREATE TABLE source AS TABLE target; DROP TABLE target")
        database.execute("CREATE TABLE target (LIKE source)")
        database.execute(
            f"""INSERT INTO target TABLE source; UPDATE fenceline_imported_files
            SET table_oid = 'target'::regclass::oid::bigint
            WHERE table_identity = 'other/1' AND starts_with(url, '{source.url}')"""
        )
    source.run_import(key="month=3")
    output = source.run_import(exit_status=1)
    database.execute(output.partition(", run ")[2])
    assert "imported 0 rows" in source.run_import()


def test_batch_that_spans_the_entry_of_another_table_is_its_own(cluster, database, source):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target); INSERT INTO target VALUES (1, 0)")

    def import_before_commit(data):
        if b"COMMIT\0" in data:
            source.run_import(key="month=2", table="source")
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], import_before_commit) as dsn:
        source.run_import(key="month=1", dsn=dsn)
    source.run_import()
    assert source.read_rows() == [(1, 0), *MONTH_ROWS]


@pytest.mark.parametrize("is_entry_older", [False, True])
def test_refuses_files_whose_rows_arrive_during_an_import_without_the_history(
    start_cluster, is_entry_older
):
    cluster = start_cluster("--history-retention=0", replicas=0)
    if cluster.store:
        cluster.store.set_listing_delay(0)
    with cluster.connect() as database:
        database.execute(
            "CREATE TABLE source (month int, id int); CREATE TABLE target (LIKE source)"
        )
        source = ObjectSource(cluster, database)
        source.write_objects(MONTH_FILES)
        batches = []
        if is_entry_older:
            source.run_import(key="month=2", table="source")

        def copy_before_its_batch(data):
            if b"BEGIN ISOLATION" in data:
                batches.append(data)
                # The file of an older entry loads first.
                if len(batches) == (1 if is_entry_older else 2):
                    if not is_entry_older:
                        source.run_import(key="month=2", table="source")
                    database.execute("INSERT INTO target TABLE source")
            return data

        with start_rewriting_proxy(cluster.dsns["candidate-1"], copy_before_its_batch) as dsn:
            assert "another table" in source.run_import(dsn=dsn, exit_status=1)
        assert source.read_rows() == MONTH_ROWS[2 if is_entry_older else 0 : 4]


def copy_rows(database):
    copy_in(database, "COPY target FROM STDIN", copy_out(database, "COPY source TO STDOUT"))


def replace_imported_partition(database):
    """Keeps the row count of `target`."""
    database.execute(
        "ALTER TABLE target TRUNCATE PARTITION p1, EXCHANGE PARTITION p2 WITH TABLE source"
    )


def replace_imported_rows(database):
    """Keeps the row count and the definition of `target`."""
    database.execute("DELETE FROM target; INSERT INTO target TABLE source")


@pytest.fixture
def loader_dsn(cluster, database, source):
    """That of a user who cannot read `target`, and therefore sees none of its history."""
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (LIKE target)")
    source.run_import(key="month=2", table="source")
    name = f"loader_{uuid.uuid4().hex}"
    database.execute(
        f"""CREATE USER {name} PASSWORD 'loader'; GRANT INSERT ON target TO {name};
        GRANT SELECT, INSERT ON fenceline_imported_files TO {name}"""
    )
    return make_conninfo(cluster.primary_dsn, user=name, password="loader")


@pytest.mark.parametrize("sees_history", [False, True])
@pytest.mark.parametrize(
    "move_rows", [copy_rows, replace_imported_partition, replace_imported_rows]
)
def test_refuses_the_rows_of_an_older_entry_that_arrive_during_an_import(
    cluster, database, source, loader_dsn, move_rows, sees_history
):
    batches = []

    def move_before_their_batch(data):
        if b"BEGIN ISOLATION" in data:
            batches.append(data)
            # Without a history, the file of another table loads first.
            if len(batches) == (2 if sees_history else 1):
                move_rows(database)
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], move_before_their_batch) as dsn:
        if not sees_history:
            user = conninfo_to_dict(loader_dsn)["user"]
            dsn = make_conninfo(dsn, user=user, password="loader")
        assert "another table" in source.run_import("--jobs=1", dsn=dsn, exit_status=1)
    assert source.read_rows().count((2, 2)) == 2


@pytest.mark.parametrize("batch_number", [1, 2, 3])
def test_replacement_of_equally_many_rows_doubles_no_file_without_the_history(
    cluster, database, source, loader_dsn, batch_number
):
    batches = []

    def replace_before_batch(data):
        if b"BEGIN ISOLATION" in data:
            batches.append(data)
            if len(batches) == batch_number:
                replace_imported_rows(database)
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], replace_before_batch) as dsn:
        dsn = make_conninfo(dsn, user=conninfo_to_dict(loader_dsn)["user"], password="loader")
        with source.start_import("--jobs=1", dsn=dsn) as process:
            output = process.communicate()[0]
    assert source.read_rows().count((2, 2)) == 2
    assert len(batches) >= batch_number
    assert process.returncode == int(batch_number == 1), output


@pytest.mark.parametrize("batch_number", [1, 2])
def test_replacement_of_equally_many_rows_doubles_no_file_without_retention(
    start_cluster, batch_number
):
    cluster = start_cluster("--history-retention=0", replicas=0)
    if cluster.store:
        cluster.store.set_listing_delay(0)
    with cluster.connect() as database:
        database.execute(
            "CREATE TABLE source (month int, id int); CREATE TABLE target (LIKE source)"
        )
        source = ObjectSource(cluster, database)
        source.write_objects(MONTH_FILES)
        source.run_import(key="month=2", table="source")
        batches = []

        def replace_before_batch(data):
            if b"BEGIN ISOLATION" in data:
                batches.append(data)
                if len(batches) == batch_number:
                    replace_imported_rows(database)
            return data

        with start_rewriting_proxy(cluster.dsns["candidate-1"], replace_before_batch) as dsn:
            source.run_import(dsn=dsn, exit_status=int(batch_number == 1))
        assert len(batches) >= batch_number
        assert source.read_rows().count((2, 2)) == 2


@pytest.mark.parametrize("has_earlier_rows", [False, True])
@pytest.mark.parametrize("loaded_file_count", [0, 1])
def test_refuses_rows_that_arrive_during_the_initial_transaction(
    cluster, database, source, loader_dsn, loaded_file_count, has_earlier_rows
):
    """The rows go to a partition that the open transaction has not locked yet."""
    source.run_import(key="month=1", table="source")
    copy_messages = []
    insertion = "INSERT INTO target SELECT * FROM source WHERE month = 2"

    def move_before_copy(data):
        if has_earlier_rows and b"BEGIN ISOLATION" in data:
            database.execute("INSERT INTO target VALUES (3, 0), (3, 0)")
        if b"FROM STDIN" in data:
            copy_messages.append(data)
            if len(copy_messages) == loaded_file_count + 1:
                # With earlier rows, this keeps the row count.
                database.execute(f"DELETE FROM target WHERE month = 3; {insertion}")
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], move_before_copy) as dsn:
        dsn = make_conninfo(dsn, user=conninfo_to_dict(loader_dsn)["user"], password="loader")
        assert "another table" in source.run_import(dsn=dsn, exit_status=1)
    assert source.read_rows() == [(2, 2)] * 2


@pytest.mark.parametrize("shared_keys", [[""], ["month=2"], ["month=1", "month=3"]])
def test_loads_shared_and_new_files_without_a_retained_history(start_cluster, shared_keys):
    cluster = start_cluster("--history-retention=0", replicas=0)
    if cluster.store:
        cluster.store.set_listing_delay(0)
    with cluster.connect() as database:
        database.execute(
            "CREATE TABLE source (month int, id int); CREATE TABLE target (LIKE source)"
        )
        source = ObjectSource(cluster, database)
        source.write_objects(MONTH_FILES)
        for key in shared_keys:
            source.run_import(key=key, table="source")
        assert "imported 6 rows" in source.run_import()
        assert "imported 0 rows" in source.run_import()
        assert source.read_rows() == MONTH_ROWS


@pytest.mark.parametrize("job_count", [1, 8])
def test_loads_the_files_of_another_table_into_an_empty_one_without_the_history(
    database, source, loader_dsn, job_count
):
    source.run_import(table="source")
    source.run_import(f"--jobs={job_count}", dsn=loader_dsn)
    assert source.read_rows() == MONTH_ROWS


@pytest.mark.parametrize("sees_history", [False, True])
@pytest.mark.parametrize("moves_rows", [False, True])
def test_batch_reads_its_proof_on_its_own_connection(
    cluster, database, source, loader_dsn, sees_history, moves_rows
):
    """A second connection would wait for ever in a pool that the batches occupy."""
    startup_messages = []

    def observe_messages(data):
        if b"application_name\0fenceline\0" in data:
            startup_messages.append(data)
        # This follows the load.
        if moves_rows and b"set_config" in data:
            database.execute("INSERT INTO target SELECT 3, id FROM source")
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], observe_messages) as dsn:
        if not sees_history:
            dsn = make_conninfo(dsn, user=conninfo_to_dict(loader_dsn)["user"], password="loader")
        output = source.run_import(key="month=2", dsn=dsn, exit_status=int(moves_rows))
    assert ("another table" if moves_rows else "imported 2 rows") in output
    # One connection prepares the import, and one loads the batch.
    assert len(startup_messages) == 2
