"""Compares index lookups with scans while random changes race with index rebuilds and merges.

Whether a rebuild overlaps a change depends on timing, so pytest runs this only if it is named.
"""

import contextlib
import random
import time

import psycopg
import pytest
from faults.fault_steps import wait_for_collection
from faults.table_group import format_add_partition
from faults.test_random_faults import FIRST_SEED, SEED_COUNT
from faults.workload import run_in_background
from support.waiting import wait_until

DURATION = 30
ROW_COUNT = 24_000
# Below an eighth of a partition even if counted twice, so that only the background rebuilds.
CHANGE_SIZE = 1200
CODE_COUNT = 5003
TABLE_KEYS = {
    "keyed": ", PRIMARY KEY (id, month)",
    "ordered": ", PRIMARY KEY (id, month)",
    "keyless": "",
}


def format_code(table, generator):
    if table == "ordered":
        return f"id / 5 + {generator.choice([0, 0, 0, 1])}"
    return f"nullif((id * 7919 + {generator.randrange(CODE_COUNT)}) % {CODE_COUNT}, 0)"


def format_insert(table, code, first_id, row_count):
    return (
        f"INSERT INTO {table} SELECT id, 0, {code}, md5(id || 'a') || md5(id || 'b') "
        f"FROM generate_series({first_id}, {first_id + row_count - 1}) id"
    )


def generate_change(table, generator):
    start, code = generator.randrange(ROW_COUNT), format_code(table, generator)
    condition = f"id >= {start} AND id < {start + CHANGE_SIZE}"
    update = f"UPDATE {table} SET code = {code} WHERE {condition}"
    delete = f"DELETE FROM {table} WHERE {condition}"
    staging = f"{table}_staging"
    weights = {
        update: 40,
        delete: 5,
        f"UPDATE {table} SET code = {code} WHERE id = {start}": 10,
        f"{delete}; {format_insert(table, code, start, CHANGE_SIZE)}": 15,
        f"BEGIN; SAVEPOINT s; {delete}; ROLLBACK TO s; {update}; {update}; COMMIT": 5,
        f"BEGIN; {update}; ROLLBACK": 3,
        f"ALTER TABLE {table} EXCHANGE PARTITION p0 WITH TABLE {staging}": 2,
        f"TRUNCATE {table}; {format_insert(table, code, 0, ROW_COUNT)}": 1,
        f"DROP INDEX {table}_code_idx": 3,
        f"ALTER TABLE {table} ADD COLUMN extra int; ALTER TABLE {table} DROP COLUMN extra": 1,
    }
    return generator.choices(list(weights), weights.values())[0]


def compare_lookups(connection, table, generator):
    """Returns the number of rows that both the index and a scan found."""
    codes = ", ".join(str(generator.randrange(CODE_COUNT)) for _ in range(40))
    with connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        actual, expected = (
            sorted(connection.execute(f"SELECT id, code FROM {table} WHERE {column} IN ({codes})"))
            for column in ("code", "code + 0 * id")
        )
    assert actual == expected, table
    return len(actual)


def start_index_build(deployment, primary, table):
    """Returns once the index is defined. A later change may drop it before the build ends."""

    def create_index():
        with deployment.connect() as builder, contextlib.suppress(psycopg.errors.UndefinedObject):
            builder.execute(f"CREATE INDEX CONCURRENTLY ON {table} (code)")

    build = run_in_background(create_index)
    sql = f"SELECT 1 FROM pg_indexes WHERE indexname = '{table}_code_idx'"
    wait_until(lambda: primary.execute(sql).fetchone())
    return build


def run_changes(deployment, table, seed):
    generator = random.Random(f"{seed} {table}")
    end_time, row_count, builds = time.monotonic() + DURATION, 0, []
    with deployment.connect() as primary, deployment.connect("replica-1") as replica:
        primary.execute(
            f"CREATE TABLE {table} (id int, month int, code int, padding text{TABLE_KEYS[table]}) "
            f"PARTITION BY RANGE (month); ALTER TABLE {table} {format_add_partition(0)};"
            f"CREATE INDEX ON {table} (code);"
            f"CREATE TABLE {table}_staging (LIKE {table} INCLUDING ALL)"
        )
        for target in (table, f"{table}_staging"):
            primary.execute(format_insert(target, format_code(table, generator), 0, ROW_COUNT))
        (lsn,) = primary.execute("SELECT fenceline_commit_lsn()").fetchone()
        replica.execute(f"SET fenceline.min_lsn = {lsn}")
        while time.monotonic() < end_time:
            change = generate_change(table, generator)
            primary.execute(change)
            if change.startswith("DROP INDEX"):
                builds.append(start_index_build(deployment, primary, table))
            # The replica may replay a change of structure during the comparison.
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                row_count += compare_lookups(replica, table, generator)
    for build in builds:
        build.result()
    return row_count


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_index_lookups_match_scans_during_rebuilds(start_workload, seed):
    options = ("--migration-interval=20ms", "--retention=5s", "--lease-period=10s")
    deployment = start_workload(*options, candidates=1, replicas=1).cluster
    # Only a rebuild reads whole blocks from the store. The delay lets changes commit meanwhile.
    deployment.store.add_fault(
        "hold_before", method="GET", key="*.parquet", access_key="candidate-1", delay_ms=150
    )
    runs = [run_in_background(run_changes, deployment, table, seed) for table in TABLE_KEYS]
    row_counts = [run.result() for run in runs]
    rebuild_count = deployment.candidates[0].get_metric("fenceline_migrated_partitions_total")
    print(f"checked: seed={seed} rebuilds={rebuild_count:.0f} rows={row_counts}")
    assert rebuild_count > 0 and all(row_counts)
    wait_for_collection(deployment)


def run_month_changes(deployment, month, seed):
    """Changes one partition of `lines`, and compares lookups in all of them."""
    generator = random.Random(f"{seed} {month}")
    staging = f"staging_{month}"

    def format_load(table, row_count):
        return (
            f"DELETE FROM {table} WHERE month = {month} AND id <= {row_count};"
            f"INSERT INTO {table} SELECT id, {month}, {format_code('lines', generator)} "
            f"FROM generate_series(1, {row_count}) id"
        )

    end_time, row_count = time.monotonic() + DURATION, 0
    with deployment.connect() as primary, deployment.connect("replica-1") as replica:
        primary.execute(f"CREATE TABLE {staging} (LIKE lines INCLUDING ALL)")
        (lsn,) = primary.execute("SELECT fenceline_commit_lsn()").fetchone()
        replica.execute(f"SET fenceline.min_lsn = {lsn}")
        while time.monotonic() < end_time:
            changes = [
                *(format_load("lines", count) for count in (2, 30, 300, 9000)),
                format_load(staging, 9000),
                f"ALTER TABLE lines EXCHANGE PARTITION p{month} WITH TABLE {staging}",
            ]
            primary.execute(generator.choice(changes))
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                row_count += compare_lookups(replica, "lines", generator)
    return row_count


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_index_lookups_match_scans_during_merges(start_workload, seed):
    options = ("--migration-interval=20ms", "--retention=5s", "--lease-period=10s")
    deployment = start_workload(*options, candidates=1, replicas=1).cluster
    months = range(5)
    with deployment.connect() as primary:
        primary.execute(
            "CREATE TABLE lines (id int, month int, code int, PRIMARY KEY (id, month)) "
            "PARTITION BY RANGE (month); CREATE INDEX ON lines (code);"
            f"ALTER TABLE lines {', '.join(map(format_add_partition, months))}"
        )
    runs = [run_in_background(run_month_changes, deployment, month, seed) for month in months]
    row_counts = [run.result() for run in runs]
    step_count = deployment.candidates[0].get_metric("fenceline_index_merge_steps_total")
    print(f"checked: seed={seed} merge_steps={step_count:.0f} rows={row_counts}")
    assert step_count > 0 and all(row_counts)
    wait_for_collection(deployment)
