"""The definitions, history and backup of release 3 keep their meaning."""

import subprocess

import psycopg
import pytest
from support.cluster import ENVIRONMENT
from support.format_fixture import read_object, restore_fixture, run_backup, start_candidate
from support.format_migration import run_offline_command
from support.programs import BIN_DIRECTORY
from support.server import Server
from support.statements import expect_error
from support.store_emulator import BUCKET, StoreEmulator
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
PRESENT_ANSWERS = {
    "SELECT count(*), sum(gross)::text FROM open_invoices": (100, "6060.00"),
    "SELECT tags, profile, country FROM customers WHERE login = 'login-7'": (
        ["a", "7"],
        {"n": 7},
        "DE ",
    ),
    "SELECT document ->> 'login', document ->> 'gross' FROM invoice_documents"
    " WHERE invoice_id = 5": ("login-6", "6.00"),
    "SELECT count(*), sum(balance) FROM ledger": (8000, 8000 * 8001 // 2 - 4000),
    "SELECT (SELECT count(*) FROM payments_1), (SELECT count(*) FROM february),"
    " (SELECT count(*) FROM payments_3), (SELECT count(*) FROM credits_1)": (100, 100, 100, 20),
    "SELECT count(*) FROM payments WHERE login = 'login-3'": (10,),
    "SELECT count(*), max(id) FROM refunds": (11, 1000),
    "SELECT count(*), min(login) FROM credits": (40, "LOGIN-0"),
}
PAST_ANSWERS = {
    "SELECT balance FROM ledger {} WHERE id = 4000": (4000,),
    "SELECT count(*) FROM payments {}": (300,),
    "SELECT count(*) FROM refunds {}": (20,),
    "SELECT min(login) FROM credits {}": ("login-0",),
    "SELECT count(*) FROM drafts {}": (2,),
}


@pytest.fixture
def store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as running:
        yield running


def connect_to_primary(server):
    server.wait_until_ready()
    wait_until(lambda: "role=primary" in server.read_log())
    return psycopg.connect(server.dsn, autocommit=True)


def format_past_position(connection):
    (lsn,) = connection.execute("SELECT lsn FROM positions").fetchone()
    return f"FOR SYSTEM_VERSION AS OF {lsn}"


def check_answers(connection):
    position = format_past_position(connection)
    for query, expected in (PRESENT_ANSWERS | PAST_ANSWERS).items():
        assert connection.execute(query.format(position)).fetchone() == expected, query


@pytest.mark.parametrize("name", ["release_3", "release_3_crashed"])
def test_definitions_and_history_keep_their_meaning(store, tmp_path, name):
    restore_fixture(name, store)
    with (
        start_candidate(store, tmp_path / "server") as server,
        connect_to_primary(server) as admin,
    ):
        check_answers(admin)
        new_invoice = admin.execute(
            """INSERT INTO invoices (customer_id, net) VALUES (1, 10)
            RETURNING id > 100, document_number > 995, state, fee::text, gross::text"""
        )
        assert new_invoice.fetchone() == (True, True, "open", "1.00", "12.00")
        for sqlstate, assignment in [
            ("23503", "customer_id = 99"),
            ("23514", "net = -1"),
            ("23514", "fee = 1000"),
            ("23514", "issued_at = '2019-12-31 23:59+00'"),
            ("22P02", "state = 'unknown'"),
        ]:
            with expect_error(sqlstate):
                admin.execute(f"UPDATE invoices SET {assignment} WHERE id = 1")
        admin.execute("DELETE FROM customers WHERE id = 1")
        assert admin.execute("SELECT count(*) FROM open_invoices").fetchone() == (95,)
        with expect_error("42P01"):
            admin.execute("TABLE refunds_1")

        position = format_past_position(admin)
        admin.execute(f"RESTORE TABLE drafts {position}; RESTORE TABLE ledger {position}")
        assert admin.execute("INSERT INTO drafts DEFAULT VALUES RETURNING id > 2").fetchone()[0]
        assert admin.execute("SELECT balance FROM ledger WHERE id = 4000").fetchone() == (4000,)
    run_offline_command(store, "verify")


@pytest.mark.parametrize("is_continued", [False, True])
def test_backup_continues_and_is_promoted(store, tmp_path, is_continued):
    restore_fixture("release_3_backup", store)
    if is_continued:
        with (
            start_candidate(store, tmp_path / "source") as server,
            connect_to_primary(server) as admin,
        ):
            admin.execute("CREATE TABLE later AS SELECT 1 AS id")
            run_backup(store)
        # Programs of release 3 refuse the backup from now on.
        assert read_object(store, "backup/identity")[4:6] == b"\0\4"
    arguments = [f"--store=s3://{BUCKET}/backup", f"--endpoint={store.endpoint}"]
    environment = ENVIRONMENT | store.admin.listing_variables
    for command in ("reincarnate", "verify"):
        subprocess.run(
            [BIN_DIRECTORY / "fenceline", command, *arguments], env=environment, check=True
        )
    keys = {name: environment[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")}
    with (
        Server(tmp_path / "promoted", "--role=candidate", *arguments, **keys) as copy,
        connect_to_primary(copy) as admin,
    ):
        check_answers(admin)
        assert (
            admin.execute("SELECT to_regclass('later') IS NOT NULL").fetchone()[0] == is_continued
        )


def test_values_and_domains_beyond_the_present_depth_limits_are_readable(store, tmp_path):
    restore_fixture("release_3_nesting", store)
    with start_candidate(store, tmp_path / "server") as server, connect_to_primary(server) as admin:
        admin.execute("INSERT INTO nested (amount) VALUES (8)")
        rows = admin.execute("SELECT amount, document ->> 'b' FROM nested ORDER BY 1").fetchall()
        assert rows == [(7, "2"), (8, None)]
        admin.execute("DROP DOMAIN d0 CASCADE")
    run_offline_command(store, "verify")
