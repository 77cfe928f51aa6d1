"""Definitions that only an earlier release could store."""

import psycopg
import pytest
from support.format_fixture import restore_fixture, start_candidate
from support.programs import BIN_DIRECTORY
from support.statements import copy_in, expect_error
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


@pytest.fixture
def client(request, tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as store:
        restore_fixture(getattr(request, "param", "release_3_definitions"), store)
        with start_candidate(store, tmp_path / "server") as server:
            server.wait_until_ready()
            wait_until(lambda: "role=primary" in server.read_log())
            with psycopg.connect(server.dsn, autocommit=True) as connection:
                yield connection


def test_default_whose_literal_depends_on_the_time_zone_is_refused(client):
    # Release 3 stored a literal that is read as two types as written, as release 1 did each one.
    for sql in ("INSERT INTO zoned VALUES (1)", "UPDATE zoned SET due = DEFAULT"):
        with expect_error("55000"):
            client.execute(sql)
    with expect_error("55000"):
        copy_in(client, "COPY zoned (id) FROM STDIN", "1\n")
    copy_in(client, "COPY zoned FROM STDIN", "1\tf\n")
    default = "('2020-01-01 00:00+01' BETWEEN date '2000-01-01' AND now())"
    client.execute(f"ALTER TABLE zoned ALTER due SET DEFAULT {default}")
    copy_in(client, "COPY zoned (id) FROM STDIN", "2\n")
    assert client.execute("TABLE zoned ORDER BY id").fetchall() == [(1, False), (2, True)]


def test_view_has_the_columns_that_its_join_had(client):
    assert client.execute("TABLE report").fetchall() == [(500,)]


@pytest.mark.parametrize("renamed", ["lines", "lines_eu"])
def test_name_of_two_partitions_keeps_its_meaning(client, renamed):
    parent = """SELECT inhparent::regclass::text FROM pg_inherits
        WHERE inhrelid = 'lines_eu_2'::regclass"""
    assert client.execute(parent).fetchall() == [("lines_eu",)]
    client.execute(f"ALTER TABLE {renamed} RENAME TO entries")
    assert client.execute("TABLE lines_eu_2").fetchall() == [(2, 99)]


@pytest.mark.parametrize("client", ["release_3_views"], indirect=True)
def test_printed_view_keeps_the_meaning_of_the_name_value(client):
    expected_rows = {
        "comma": [("1", 9)],
        "subquery": [("9",)],
        "unaliased": [(9,)],
        "numbered": [("1", 9, 1)],
        "listed": [("1", 9)],
        "selected": [(9, "1")],
    }
    for name, rows in expected_rows.items():
        assert client.execute(f"TABLE {name}").fetchall() == rows
        for view in (name, f"{name}_copy"):
            (definition,) = client.execute(f"SELECT pg_get_viewdef('{view}')").fetchone()
            assert client.execute(definition).fetchall() == rows, definition
            client.execute(f"CREATE VIEW {view}_copy AS {definition}")
