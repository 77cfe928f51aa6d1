"""The history of release 3 records no rewrite and no transfer of rows."""

import contextlib

import psycopg
import pytest
from support.format_fixture import restore_fixture, start_candidate
from support.format_migration import run_offline_command
from support.programs import BIN_DIRECTORY
from support.statements import expect_error
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


@contextlib.contextmanager
def connect_to_candidate(store, directory, *options):
    with start_candidate(store, directory, *options) as server:
        server.wait_until_ready()
        wait_until(lambda: "role=primary" in server.read_log())
        with psycopg.connect(server.dsn, autocommit=True) as connection:
            yield connection


@pytest.fixture
def admin(request, tmp_path):
    """`past` selects the position before the last changes of release 3."""
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture(getattr(request, "param", "release_3"), store)
        with connect_to_candidate(store, tmp_path / "server") as connection:
            (lsn,) = connection.execute("SELECT lsn FROM positions").fetchone()
            connection.past = f"FOR SYSTEM_VERSION AS OF {lsn}"
            yield connection
        run_offline_command(store, "verify")


def test_partition_is_restored_only_without_a_rewrite(admin):
    with expect_error("42804"):
        admin.execute(f"RESTORE TABLE credits PARTITION m2 {admin.past}")
    (lsn,) = admin.execute("SELECT fenceline_replay_lsn()").fetchone()
    admin.execute(f"DROP TABLE credits; RESTORE TABLE credits FOR SYSTEM_VERSION AS OF {lsn}")
    with expect_error("42804"):
        admin.execute(f"RESTORE TABLE credits PARTITION m2 {admin.past}")
    admin.execute(f"RESTORE TABLE refunds PARTITION m2 {admin.past}")
    admin.execute(f"RESTORE TABLE payments PARTITION february {admin.past}")
    assert admin.execute("SELECT count(*) FROM refunds").fetchone() == (20,)


@pytest.mark.parametrize(
    ("table", "source"), [("payments_3", "payments"), ("new_refunds", "refunds")]
)
def test_purge_reaches_the_source_of_a_transfer(admin, table, source):
    admin.execute(f"VACUUM FULL {table}, {source}")
    admin.execute(f"ALTER TABLE {table} PURGE HISTORY")
    with expect_error("22023"):
        admin.execute(f"SELECT * FROM {source} {admin.past}")
    assert admin.execute(f"SELECT count(*) FROM credits {admin.past}").fetchone() == (40,)


def check_purge_of_receivers(admin):
    (lsn,) = admin.execute("SELECT fenceline_replay_lsn()").fetchone()
    for table, source in [("payments_3", "payments"), ("new_refunds", "refunds")]:
        query = f"SELECT count(*) > 0 FROM {table} FOR SYSTEM_VERSION AS OF {lsn}"
        admin.execute(f"DELETE FROM {table}")
        assert admin.execute(query).fetchone() == (True,)
        admin.execute(f"ALTER TABLE {source} PURGE HISTORY")
        with expect_error("22023"):
            admin.execute(query)


def test_purge_reaches_the_target_of_an_expired_transfer(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture("release_3", store)
        options = ["--retention=1s", "--history-retention=2s"]
        with connect_to_candidate(store, tmp_path / "expiry", *options) as admin:
            wait_until(lambda: not admin.execute("TABLE fenceline.history").fetchall())
        with connect_to_candidate(store, tmp_path / "purge") as admin:
            check_purge_of_receivers(admin)


def test_purge_reaches_the_target_of_a_transfer_again(admin):
    admin.execute("VACUUM FULL payments, payments_3, refunds, new_refunds")
    for table in ("payments_3", "new_refunds"):
        admin.execute(f"ALTER TABLE {table} PURGE HISTORY")
    check_purge_of_receivers(admin)


@pytest.mark.parametrize("admin", ["release_3_keys"], indirect=True)
def test_partition_is_restored_across_a_new_key(admin):
    admin.execute(f"RESTORE TABLE keyed PARTITION m2 {admin.past}")
    assert admin.execute("SELECT sum(amount) FROM keyed").fetchone() == (200,)
    with expect_error("23505"):
        admin.execute("INSERT INTO keyed VALUES (2, 1, 0)")
    with expect_error("42804"):
        admin.execute(f"RESTORE TABLE rewritten PARTITION m2 {admin.past}")


@pytest.mark.parametrize("admin", ["release_3_keys"], indirect=True)
def test_rewrite_of_an_empty_or_an_intermediate_table_is_noticed(admin):
    (lsn,) = admin.execute("TABLE later_positions").fetchone()
    restore = f"RESTORE TABLE {{}} PARTITION m1 FOR SYSTEM_VERSION AS OF {lsn}"
    admin.execute(restore.format("extended"))
    for table in ("reloaded", "recreated"):
        with expect_error("42804"):
            admin.execute(restore.format(table))


@pytest.mark.parametrize("admin", ["release_3_keys"], indirect=True)
def test_rewrite_beside_a_truncation_is_noticed(admin):
    (lsn,) = admin.execute("TABLE last_positions").fetchone()
    admin.execute(f"RESTORE TABLE grown PARTITION m1 FOR SYSTEM_VERSION AS OF {lsn}")
    with expect_error("42804"):
        admin.execute(f"RESTORE TABLE emptied PARTITION m1 FOR SYSTEM_VERSION AS OF {lsn}")
