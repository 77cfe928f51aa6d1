"""`fenceline import s3://...` loads each object once, whatever fails."""

import gzip

import pytest
from support.object_source import MONTH_FILES, MONTH_ROWS
from support.rewriting_proxy import start_rewriting_proxy
from support.transfer import run_duckdb
from support.waiting import wait_until


def test_imports_each_data_file_once(source, tmp_path):
    run_duckdb(f"COPY (SELECT 3 AS id) TO '{tmp_path}/rows.parquet'")
    source.write_objects(
        {
            "month=1/a b+%20&'.csv": "id\n1\n",
            "month=1/b.csv.gz": gzip.compress(b"id\n2\n"),
            "month=2/c": (tmp_path / "rows.parquet").read_bytes(),
            "month=2/part-1.csv": "",
            "month=2/_temporary/d.csv": "id\n9\n",
            "_SUCCESS": "done",
        }
    )
    assert "imported 1 rows" in source.run_import(key="month=1/a b+%20&'.csv")
    assert "imported 2 rows into target\nskipped 1 files" in source.run_import()
    assert "imported 0 rows into target\nskipped 2 files" in source.run_import(key="month=1")
    assert source.read_rows() == [(1, 1), (1, 2), (2, 3)]


def test_continues_after_a_malformed_file(source):
    source.write_objects(MONTH_FILES | {"month=2/part-0.csv": "id\n2\ntwo\n"})
    output = source.run_import("--jobs=1", exit_status=1)
    assert f"{source.url}month=2/part-0.csv: line 3" in output
    assert "1 files with 2 rows are imported" in output
    assert source.read_rows() == MONTH_ROWS[:2]
    source.write_objects({"month=2/part-0.csv": MONTH_FILES["month=2/part-0.csv"]})
    assert "imported 4 rows" in source.run_import()
    assert source.read_rows() == MONTH_ROWS


def test_repeats_a_batch_whose_commit_is_lost(cluster, source):
    source.write_objects(MONTH_FILES)
    lost_commits = []

    def replace_first_commit(data):
        if b"COMMIT\0" not in data or lost_commits:
            return data
        lost_commits.append(data)
        return b"X\0\0\0\4"  # Terminate

    with start_rewriting_proxy(cluster.dsns["candidate-1"], replace_first_commit) as dsn:
        output = source.run_import(dsn=dsn)
    assert "retrying" in output
    assert "imported 6 rows" in output
    assert source.read_rows() == MONTH_ROWS


@pytest.mark.emulator
def test_loads_nothing_that_the_late_commit_of_a_killed_import_has(cluster, source):
    source.write_objects(MONTH_FILES)
    source.run_import(key="month=3")
    fault = cluster.store.add_fault("hold_before", method="PUT", key="*.table")
    with source.start_import("--jobs=1") as first:
        wait_until(lambda: cluster.store.get_fault(fault)["held"])
        first.kill()
    insertions = []

    def record_insertion(data):
        if b"INSERT" in data:
            insertions.append(data)
        return data

    with (
        start_rewriting_proxy(cluster.dsns["candidate-1"], record_insertion) as dsn,
        source.start_import("--jobs=1", dsn=dsn) as second,
    ):
        wait_until(lambda: insertions)
        cluster.store.remove_fault(fault)
        output = second.communicate()[0]
    assert second.returncode == 0, output
    assert source.read_rows() == MONTH_ROWS


def test_concurrent_imports_load_each_file_once(source):
    source.write_objects(MONTH_FILES)
    with source.start_import() as other:
        source.run_import()
        output = other.communicate()[0]
    assert other.returncode == 0, output
    assert source.read_rows() == MONTH_ROWS


def test_refuses_a_table_that_is_replaced_between_batches(cluster, database, source):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (month int, id int)")
    transactions = []

    def replace_table_before_second_batch(data):
        if b"BEGIN ISOLATION" in data:
            transactions.append(data)
            if len(transactions) == 2:
                database.execute("DROP TABLE target; ALTER TABLE source RENAME TO target")
        return data

    primary_dsn = cluster.dsns["candidate-1"]
    with (
        start_rewriting_proxy(primary_dsn, replace_table_before_second_batch) as dsn,
        source.start_import("--jobs=1", dsn=dsn) as process,
    ):
        output = process.communicate()[0]
    source.run_import()
    assert source.read_rows() == MONTH_ROWS
    assert process.returncode == 1
    assert "another table has replaced" in output


def test_refuses_files_whose_rows_a_restored_table_has(database, source):
    source.write_objects(MONTH_FILES)
    source.run_import(key="month=1")
    database.execute("DROP TABLE target")
    (drop_lsn,) = database.execute("SELECT fenceline_commit_lsn()").fetchone()
    database.execute(f"RESTORE TABLE target FOR SYSTEM_VERSION AS OF {drop_lsn - 1}")
    database.execute(source.run_import(exit_status=1).partition(", run ")[2])
    assert "imported 4 rows" in source.run_import()
    assert source.read_rows() == MONTH_ROWS


@pytest.mark.parametrize("initial_rows", [[], [(1, 0)]])
def test_imports_the_same_files_into_a_second_table(database, source, initial_rows):
    source.write_objects(MONTH_FILES)
    database.execute("CREATE TABLE source (month int, id int)")
    source.run_import(table="source")
    for row in initial_rows:
        database.execute("INSERT INTO target VALUES (%s, %s)", row)
        assert "another table" in source.run_import(exit_status=1)
        database.execute(
            "INSERT INTO fenceline_imported_files VALUES ('target'::regclass::oid::bigint, '', '')"
        )
    source.run_import(key="month=1")
    source.run_import()
    assert source.read_rows() == initial_rows + MONTH_ROWS


def test_refuses_entries_that_contradict_the_object_or_the_table(database, source):
    source.write_objects(MONTH_FILES)
    source.run_import()
    database.execute("TRUNCATE target")
    database.execute(source.run_import(exit_status=1).partition(", run ")[2])
    assert "imported 6 rows" in source.run_import()
    source.write_objects({"month=1/part-0.csv": "id\n7\n7\n"})
    assert "has changed since its import" in source.run_import(exit_status=1)
    assert source.read_rows() == MONTH_ROWS
    for _ in range(2):
        assert "now has 2" in source.run_import("--partition=p1", key="month=1")
    assert source.read_rows() == [(1, 7), (1, 7), *MONTH_ROWS[2:]]


@pytest.mark.emulator
def test_refuses_an_object_that_changes_after_its_listing(cluster, source):
    source.write_objects({"a.csv": "month,id\n1,1\n"})
    fault = cluster.store.add_fault("hold_before", method="GET", key="*/a.csv")
    with source.start_import() as process:
        wait_until(lambda: cluster.store.get_fault(fault)["held"])
        source.write_objects({"a.csv": "month,id\n1,1234\n"})
        cluster.store.remove_fault(fault)
        assert "the object changed during the import" in process.communicate()[0]
    assert source.read_rows() == []


def test_refuses_ambiguous_sets_of_files(source, tmp_path):
    source.write_objects({"delta/_delta_log/0.json": "{}", "delta/month=1/a.csv": "id\n1\n"})
    source.write_objects(MONTH_FILES)
    for key, arguments, message in [
        ("", [], "Delta Lake"),
        ("delta/month=1/a.csv", [], "Delta Lake"),
        ("month", [], "no data file is below it"),
        ("month=1", [f"{source.url}month=1/part-0.csv"], "twice"),
        ("month=1", [tmp_path], "separate commands"),
    ]:
        assert message in source.run_import(*arguments, key=key, exit_status=1)
    assert source.read_rows() == []


def test_large_files_of_one_batch_share_a_copy(cluster, database, source):
    database.execute("ALTER TABLE target ADD note text")
    # The first one takes two ranged reads.
    sizes = {"a": 9000, "b": 1, "c": 1}
    row = f"1,1,{'x' * 1000}\n"
    source.write_objects({name: "month,id,note\n" + row * size for name, size in sizes.items()})
    source.write_objects({"d": "id,month\n1,1\n"})
    statements = []

    def record_copy(data):
        statements.extend([data] if b"FROM STDIN" in data else [])
        return data

    with start_rewriting_proxy(cluster.dsns["candidate-1"], record_copy) as dsn:
        output = source.run_import(dsn=dsn)
    assert len(statements) <= 2 * (1 + output.count("retrying"))
    totals = database.execute("SELECT count(*), sum(length(note)) FROM target").fetchone()
    assert totals == (9003, 9_002_000)
