"""A transaction uploads no block that it has replaced, unless something can still read it."""

import contextlib

import pytest
from support.statements import expect_error

# The manifest of so many rows is not inline.
ROW_COUNT = 20000


@pytest.fixture
def own_cluster(start_cluster):
    """The cache retains no block, so a read of one that was released too early fails."""
    return start_cluster("--memory-cache=1KiB", "--disk-cache=0", replicas=0)


@pytest.fixture
def client(own_cluster):
    with own_cluster.connect() as connection:
        create_table(connection, "t")
        yield connection
    result = own_cluster.run_offline_command("verify")
    assert result.returncode == 0, result.stdout + result.stderr


def create_table(client, name):
    client.execute(
        f"""CREATE TABLE {name} (id int PRIMARY KEY, amount int); CREATE INDEX ON {name} (amount);
        INSERT INTO {name} SELECT g, 0 FROM generate_series(1, {ROW_COUNT}) g"""
    )


def increment_amount(client, statement_count, table="t"):
    # After DDL, each statement writes blocks instead of pending rows.
    client.execute(f"ALTER TABLE {table} ALTER amount DROP DEFAULT")
    for _ in range(statement_count):
        client.execute(f"UPDATE {table} SET amount = amount + 1 WHERE id = {ROW_COUNT}")


def fetch_total(client, table="t"):
    return client.execute(f"SELECT sum(amount) FROM {table}").fetchone()[0]


@pytest.mark.emulator
@pytest.mark.parametrize("uses_savepoints", [False, True])
def test_only_the_first_two_and_the_last_version_are_uploaded(own_cluster, client, uses_savepoints):
    initial_keys = set(own_cluster.store.list_keys())
    with client.transaction():
        for _ in range(20):
            with client.transaction() if uses_savepoints else contextlib.nullcontext():
                increment_amount(client, 1)
    new_keys = set(own_cluster.store.list_keys()) - initial_keys
    # So few index entries stay in the partition map.
    for suffix, expected_count in ((".parquet", 3), (".index", 0), (".manifest", 3)):
        assert sum(key.endswith(suffix) for key in new_keys) == expected_count
    assert fetch_total(client) == 20


def test_rollback_to_a_savepoint_restores_a_deferred_block(client):
    with client.transaction():
        increment_amount(client, 4)
        with client.transaction(force_rollback=True):
            increment_amount(client, 4)
        with expect_error("23505"), client.transaction():
            increment_amount(client, 4)
            client.execute("INSERT INTO t VALUES (1, 0)")
    assert fetch_total(client) == 4


@pytest.mark.emulator
def test_truncated_partition_with_a_deferred_manifest_is_collected(start_cluster):
    cluster = start_cluster("--retention=0s", replicas=0)
    cluster.store.set_listing_delay(0)
    with cluster.connect() as client:
        create_table(client, "t")
        with client.transaction():
            increment_amount(client, 4)
            client.execute("TRUNCATE t")
    cluster.wait_for_collection()


def test_more_blocks_than_can_be_deferred_are_all_uploaded(client):
    with client.transaction():
        increment_amount(client, 4)
        for index in range(70):
            client.execute(f"CREATE TABLE u{index} (amount int); INSERT INTO u{index} VALUES (1)")
    assert [fetch_total(client, f"u{index}") for index in range(70)] == [1] * 70


@pytest.mark.parametrize("drops_table", [False, True])
def test_held_cursor_reads_a_replaced_block_after_the_commit(client, drops_table):
    series_length = 1_000_000
    with client.transaction():
        create_table(client, "u")
        increment_amount(client, 4, "u")
        # The series exceeds what the cursor computes ahead, so it reads the table only later.
        client.execute(
            f"""DECLARE c CURSOR WITH HOLD FOR SELECT -g FROM generate_series(1, {series_length}) g
            UNION ALL SELECT amount FROM u WHERE id = {ROW_COUNT}"""
        )
        increment_amount(client, 4, "u")
        if drops_table:
            client.execute("DROP TABLE u")
    result = client.execute("FETCH ALL c").pgresult
    assert (result.ntuples, result.get_value(series_length, 0)) == (series_length + 1, b"4")
