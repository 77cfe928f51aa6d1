"""Blocks are plain Parquet files."""

import subprocess

import pytest
from support.programs import REFERENCE_BIN_DIRECTORY
from support.store_emulator import BUCKET, create_s3_client

pytestmark = pytest.mark.emulator


def download_new_blocks(cluster, old_keys, directory):
    client = create_s3_client(cluster.store_status["endpoint"])
    keys = [key for key in cluster.store.list_keys().keys() - old_keys if key.endswith(".parquet")]
    paths = [directory / f"{index}.parquet" for index in range(len(keys))]
    for key, path in zip(keys, paths, strict=True):
        path.write_bytes(client.get_object(Bucket=BUCKET, Key=key)["Body"].read())
    return paths


def query_with_duckdb(directory, query):
    command = [REFERENCE_BIN_DIRECTORY / "duckdb", "-list", "-noheader", "-init", "/dev/null"]
    script = "SET autoinstall_known_extensions = false; SET autoload_known_extensions = false;"
    script += query.format(blocks=f"read_parquet('{directory}/*.parquet')")
    result = subprocess.run([*command, "-c", script], capture_output=True, text=True, check=True)
    return result.stdout.splitlines()


def test_duckdb_reads_every_type(cluster, tmp_path):
    columns = [
        ("integer PRIMARY KEY", "1", "INTEGER", "1"),
        ("boolean", "true", "BOOLEAN", "true"),
        ("smallint", "-32768", "SMALLINT", "-32768"),
        ("bigint", "-9223372036854775807", "BIGINT", "-9223372036854775807"),
        ("numeric(18,4)", "-12.5", "DECIMAL(18,4)", "-12.5000"),
        ("numeric(30,2)", "-1e25", "DECIMAL(30,2)", "-10000000000000000000000000.00"),
        ("real", "1.5", "FLOAT", "1.5"),
        ("double precision", "0.1", "DOUBLE", "0.1"),
        ("text", "'Grüße'", "VARCHAR", "Grüße"),
        ("varchar(3)", "NULL", "VARCHAR", "NULL"),
        ("date", "'2026-01-31'", "DATE", "2026-01-31"),
        ("timestamp", "'2026-01-31 01:02:03.5'", "TIMESTAMP", "2026-01-31 01:02:03.5"),
        ("uuid", f"'{'0f' * 16}'", "UUID", "0f0f0f0f-0f0f-0f0f-0f0f-0f0f0f0f0f0f"),
        ("bytea", r"'\x00ff'", "BLOB", r"\x00\xFF"),
        ("char(2)", "'a'", "VARCHAR", "a "),
        ("numeric", "1.50", "VARCHAR", "1.50"),
        ("time", "'01:02:03.5'", "TIME", "01:02:03.5"),
        ("interval", "'65 months'", "BLOB", r"\x00" * 15 + "A"),
        ("jsonb", "'[1,2]'", "JSON", "[1, 2]"),
        ("inet", "'0::1'", "VARCHAR", "::1"),
        ("integer[]", "ARRAY[1, 2]", "VARCHAR", "{1,2}"),
    ]
    types, values, expected_types, expected_values = zip(*columns, strict=True)
    old_keys = cluster.store.list_keys().keys()
    with cluster.connect() as client:
        definitions = ", ".join(f"c{index} {name}" for index, name in enumerate(types))
        client.execute(f"CREATE TABLE all_types ({definitions}, moment timestamptz)")
        client.execute(f"INSERT INTO all_types VALUES ({', '.join(values)}, '1970-01-02 01:00+01')")
    download_new_blocks(cluster, old_keys, tmp_path)

    assert query_with_duckdb(tmp_path, "SELECT * EXCLUDE moment, epoch(moment) FROM {blocks}") == [
        "|".join([*expected_values, "86400.0"])
    ]
    assert query_with_duckdb(tmp_path, "SELECT column_type FROM (DESCRIBE FROM {blocks})") == [
        *expected_types,
        "TIMESTAMP WITH TIME ZONE",
    ]


def test_blocks_are_sorted_and_near_target_size(cluster, tmp_path):
    old_keys = cluster.store.list_keys().keys()
    with cluster.connect() as client:
        client.execute("CREATE TABLE large (id bigint PRIMARY KEY, note text)")
        client.execute(
            "INSERT INTO large SELECT g::bigint * 7919 % 700001, md5(g::text)"
            " FROM generate_series(1, 700000) g"
        )
    paths = download_new_blocks(cluster, old_keys, tmp_path)

    assert len(paths) > 1
    assert all(2 << 20 < path.stat().st_size < 6 << 20 for path in paths)
    for path in paths:
        ids = [int(line) for line in query_with_duckdb(tmp_path, f"SELECT id FROM '{path}'")]
        assert ids == list(range(ids[0], ids[0] + len(ids)))
    assert query_with_duckdb(tmp_path, "SELECT count(DISTINCT id) FROM {blocks}") == ["700000"]


def test_duckdb_reads_a_block_with_copied_row_groups(cluster, tmp_path):
    with cluster.connect() as client:
        client.execute(
            """CREATE TABLE patched (id bigint PRIMARY KEY, note text);
            INSERT INTO patched SELECT g, 'old' FROM generate_series(1, 10000) g"""
        )
        client.execute("DELETE FROM patched WHERE id = 1")
        old_keys = cluster.store.list_keys().keys()
        client.execute("UPDATE patched SET note = 'new' WHERE id = 5000")
    download_new_blocks(cluster, old_keys, tmp_path)

    query = "SELECT note, count(*), sum(id) FROM {blocks} GROUP BY note ORDER BY note"
    assert query_with_duckdb(tmp_path, query) == ["new|1|5000", "old|9998|49999999"]


def test_duckdb_reads_the_file_of_a_corrected_row_group(cluster, tmp_path):
    with cluster.connect() as client:
        client.execute(
            """CREATE TABLE sliced (id bigint PRIMARY KEY, note text);
            INSERT INTO sliced SELECT g, md5(g::text) FROM generate_series(1, 10000) g"""
        )
        old_keys = cluster.store.list_keys().keys()
        client.execute("UPDATE sliced SET note = 'new' WHERE id = 5000")
    download_new_blocks(cluster, old_keys, tmp_path)

    query = "SELECT count(*), min(id), max(id), max(note) FROM {blocks}"
    assert query_with_duckdb(tmp_path, query) == ["1024|4097|5120|new"]


def test_row_groups_that_deletes_made_small_are_merged(cluster, tmp_path):
    group_size, group_count = 1024, 40
    row_count = group_size * group_count
    with cluster.connect() as client:
        client.execute(
            f"""CREATE TABLE thinned (id bigint PRIMARY KEY);
            INSERT INTO thinned SELECT generate_series(0, {row_count - 1})"""
        )
        for first in range(0, row_count, group_size):
            old_keys = cluster.store.list_keys().keys()
            client.execute(f"DELETE FROM thinned WHERE id > {first} AND id < {first + group_size}")
    (path,) = download_new_blocks(cluster, old_keys, tmp_path)

    query = f"SELECT num_rows, num_row_groups <= 8 FROM parquet_file_metadata('{path}')"
    assert query_with_duckdb(tmp_path, query) == [f"{group_count}|true"]
