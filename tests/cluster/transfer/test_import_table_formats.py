"""Import refuses every part of a table whose transaction log decides which rows are current."""

import subprocess

import pytest
from support.programs import BIN_DIRECTORY
from support.transfer import run_duckdb


def write_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("id\n1\n")


@pytest.mark.parametrize(
    ("format_name", "marker"),
    [
        ("Delta Lake", "_delta_log/00000000000000000000.json"),
        ("Hudi", ".hoodie/hoodie.properties"),
        ("Hudi", "data/month=1/.hoodie_partition_metadata"),
        ("Iceberg", "metadata/v2.metadata.json"),
        ("Iceberg", "metadata/00001-409702ba-4735-4645-8f14-09537cc0b2c8.gz.metadata.json"),
        ("Paimon", "manifest/manifest-list-4ccc-0"),
        ("Spark Structured Streaming", "_spark_metadata/0"),
    ],
)
def test_refuses_each_part_of_a_table_with_a_log(run_import, tmp_path, format_name, marker):
    write_files(tmp_path / "lake/table", marker, "data/month=1/rows.csv")
    file_path = tmp_path / "lake/table/data/month=1/rows.csv"
    for path in (file_path, *file_path.parents[:4]):
        assert f"transaction log ({format_name}," in run_import("id int", path)


@pytest.mark.parametrize(
    ("format_name", "name"),
    [
        ("Hive ACID", "base_0000005/000000_0"),
        ("Hive ACID", "base_0000005_v0000123/000000_0"),
        ("Hive ACID", "delta_0000006_0000006_0000/000000_0"),
        ("DuckLake", "ducklake-019711dd-6f55-7f41-ab99-6ac7d9de6ef3.parquet"),
    ],
)
def test_refuses_a_table_whose_log_is_in_a_database(run_import, tmp_path, format_name, name):
    write_files(tmp_path / "table", name)
    for path in ("table", f"table/{name}"):
        assert f"transaction log ({format_name}," in run_import("id int", path)


@pytest.mark.parametrize("key", ["iceberg.schema", "hoodie_min_record_key"])
def test_refuses_a_data_file_that_was_copied_without_its_log(run_import, tmp_path, key):
    run_duckdb(f"COPY (SELECT 1 id) TO '{tmp_path}/rows.parquet' (KV_METADATA {{'{key}': '1'}})")
    assert f'identified by "{key}"' in run_import("id int", "rows.parquet")


def test_finds_the_log_through_symbolic_links_and_relative_paths(run_import, tmp_path):
    write_files(tmp_path, "table/_delta_log/0.json", "table/a/rows.csv", "plain/rows.csv")
    links = {
        "file_link": "table/a/rows.csv",
        "directory_link": "table/a",
        "table/b": "../plain",
        "table/a/moved.csv": "../../plain/rows.csv",
    }
    for name, target in links.items():
        (tmp_path / name).symlink_to(target)
    for path in (*links, "directory_link/moved.csv", "directory_link/../a/rows.csv"):
        assert "transaction log" in run_import("id int", path), path
    assert "transaction log" in run_import("id int", "plain", "plain/../table/a/rows.csv")
    assert run_import("id int", "table/../plain") == [(1,)]


@pytest.mark.parametrize("name", [".", "rows.csv", "-", "/dev/stdin"])
def test_finds_the_log_above_the_working_directory(cluster, database, tmp_path, name):
    database.execute("CREATE TABLE target (id int)")
    write_files(tmp_path, "_delta_log/0.json", "a/rows.csv")
    options = ["--dsn", cluster.primary_dsn, "--table=target", name]
    command = [BIN_DIRECTORY / "fenceline", "import", *options]
    with (tmp_path / "a/rows.csv").open() as file:
        result = subprocess.run(command, stdin=file, cwd=tmp_path / "a", capture_output=True)
    assert result.returncode == 1 and b"transaction log" in result.stderr


def test_loads_directories_that_only_resemble_such_a_table(run_import, tmp_path):
    names = ["base_20260101/rows.csv", "delta_20260101_20260131/ducklake-export.parquet"]
    write_files(tmp_path, "metadata/2026-01.metadata.json", "manifest", *names)
    assert run_import("id int", *names) == [(1,), (1,)]
