"""The garbage that real commits log is what `diff_versions` unlinks, plus their unused uploads."""

import contextlib
import random
import re
import subprocess

import psycopg
import pytest
from support.format_fixture import restore_fixture, run_fixture_script, start_candidate
from support.programs import BIN_DIRECTORY
from support.server import fetch_metrics
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
#: Only format 1 has the sixth, the index summary.
OBJECT_KIND_COUNT = 5
EXCHANGE = "ALTER TABLE events EXCHANGE PARTITION p2 WITH TABLE staging"
#: For the tables of `format_1_indexes`. `n` is a row's ID, and `day` a partition's number.
CHANGES = [
    "INSERT INTO events (day, id, code) VALUES ({day}, {n}, 1) ON CONFLICT DO NOTHING",
    "INSERT INTO staging (day, id) VALUES (2, {n}) ON CONFLICT (id, day) DO UPDATE SET code = 2",
    "INSERT INTO keyless SELECT {day}, n, n * 7919 % 1009 FROM generate_series(1, {n}) AS s(n)",
    "UPDATE events SET code = code + 1 WHERE id BETWEEN {n} AND {n} + 10",
    "UPDATE keyless SET day = {day} WHERE id = {n}",
    "DELETE FROM keyless WHERE day = {day} AND id > {n}",
    "DELETE FROM events WHERE day = {day} AND id < {n}",
    """MERGE INTO events USING (VALUES ({n})) AS source(n) ON id = n
    WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (day, id) VALUES ({day}, n)""",
    EXCHANGE,
    f"{EXCHANGE}; DROP TABLE staging; CREATE TABLE staging (LIKE events INCLUDING ALL)",
    "ALTER TABLE events TRUNCATE PARTITION p{day}",
    """ALTER TABLE keyless DROP PARTITION p{day};
    ALTER TABLE keyless ADD PARTITION p{day} FOR VALUES FROM ({day}) TO ({next_day})""",
    "TRUNCATE staging",
    "DROP INDEX IF EXISTS events_code, keyless_code",
    "CREATE INDEX IF NOT EXISTS events_code ON events (code)",
    "CREATE INDEX IF NOT EXISTS keyless_code ON keyless (code)",
    """ALTER TABLE events DROP batch, ADD batch integer DEFAULT {n};
    ALTER TABLE staging DROP batch, ADD batch integer""",
    "ALTER TABLE keyless RENAME TO renamed; ALTER TABLE renamed RENAME TO keyless",
]


@pytest.fixture
def store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "store") as emulator:
        yield emulator


@contextlib.contextmanager
def start_primary(store, directory, *options):
    with start_candidate(store, directory / "server", "--retention=24h", *options) as server:
        server.wait_until_ready()
        wait_until(lambda: "role=primary" in server.read_log())
        with psycopg.connect(server.dsn, autocommit=True, prepare_threshold=None) as connection:
            yield server, connection


def check_garbage(store, directory, old_keys=()):
    """Checks the slots that are not in `old_keys`, and returns the checker's counts by name."""
    client = create_s3_client(store.endpoint)
    for key in store.admin.list_keys():
        (directory / key).parent.mkdir(parents=True, exist_ok=True)
        (directory / key).write_bytes(client.get_object(Bucket=BUCKET, Key=key)["Body"].read())
    slot_keys = store.admin.list_keys("database/log/").keys() - old_keys
    command = [BIN_DIRECTORY / "fenceline-garbage-checker", directory / "database"]
    command += sorted(key.removeprefix("database/") for key in slot_keys)
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", result.stdout)}


def test_each_table_layout(store, tmp_path):
    statements = [
        "UPDATE days SET day = 201 WHERE day = 0",
        # The map of several pages becomes an inline one.
        "ALTER TABLE days " + ", ".join(f"DROP PARTITION p{n}" for n in range(399)),
        # The manifest becomes an inline one.
        "DELETE FROM readings WHERE id > 10",
        "DROP TABLE lines, staging, days, codes",
        "DROP SCHEMA sales CASCADE",
        "DROP USER auditor",
    ]
    with start_primary(store, tmp_path) as (server, connection):
        run_fixture_script("release_2", server.dsn)
        with connection.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write_row([1])
        for statement in statements:
            connection.execute(statement)
        (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    counts = check_garbage(store, tmp_path)
    assert counts["commit_count"] >= lsn
    assert counts["unlinked_kind_count"] == OBJECT_KIND_COUNT


def test_commits_of_release_2_and_changes_of_its_tables(store, tmp_path):
    restore_fixture("release_2", store)
    with start_primary(store, tmp_path) as (_, connection):
        connection.execute("UPDATE readings SET code = 1 WHERE id = 1")
        connection.execute("ALTER TABLE lines EXCHANGE PARTITION p7 WITH TABLE staging")
        connection.execute("DROP TABLE days, codes")
    assert check_garbage(store, tmp_path)["unlinked_kind_count"] == OBJECT_KIND_COUNT


def test_migration_from_format_1(store, tmp_path):
    restore_fixture("format_1", store)
    old_keys = store.admin.list_keys()
    with start_primary(store, tmp_path, "--migration-interval=50ms") as (server, connection):
        metric = "fenceline_migrated_partitions_total"
        wait_until(lambda: fetch_metrics(server.http_url).get(metric) == 8)
        connection.execute("DROP TABLE lines, days")
    assert check_garbage(store, tmp_path, old_keys)["commit_count"] >= 2


@pytest.mark.parametrize("seed", range(4))
def test_random_transactions(store, tmp_path, seed):
    generator = random.Random(seed)
    restore_fixture("format_1_indexes", store)
    old_keys = store.admin.list_keys()
    with start_primary(store, tmp_path, "--migration-interval=1h") as (_, connection):
        connection.autocommit = False
        for change in generator.sample(CHANGES * 3, len(CHANGES) * 3):
            day = generator.randrange(8)
            statement = change.format(n=generator.randrange(44000), day=day, next_day=day + 1)
            if generator.random() < 0.2:
                statement = f"SAVEPOINT attempt; {statement}; ROLLBACK TO attempt; RELEASE attempt"
            connection.execute(statement)
            if generator.random() < 0.5:
                connection.commit()
    assert check_garbage(store, tmp_path, old_keys)["commit_count"] >= 10
