"""Statements and transactions that are open while their table changes or their blocks fail."""

import contextlib

import psycopg
import pytest
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    LONG_LEASE,
    SHORT_LEASE,
    add_request_counter,
    wait_for_collection,
    wait_for_fault,
)
from faults.table_group import QUERIES
from faults.workload import run_in_background
from support.waiting import wait_until

ROW_COUNT = 200_000


def load_large_table(deployment):
    """Afterwards the replica has replayed the load, and has read none of its blocks."""
    with deployment.connect() as connection:
        connection.execute(
            "CREATE TABLE large (id bigint PRIMARY KEY, note text);"
            f"INSERT INTO large SELECT i, md5(i::text) FROM generate_series(1, {ROW_COUNT}) AS i"
        )
    deployment.replicas[0].restart("--disk-cache=0")


@pytest.mark.parametrize(
    "fault",
    [{"action": "error", "status": 404}, {"action": "corrupt_body"}],
    ids=["lost", "corrupt"],
)
def test_scan_that_loses_a_block_fails_instead_of_ending_early(start_workload, fault):
    deployment = start_workload(LONG_LEASE, candidates=1, replicas=1).cluster
    load_large_table(deployment)
    deployment.store.add_fault(**fault, key="*.parquet", access_key="replica*", skip=2)
    with deployment.connect("replica-1") as connection:
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("SELECT count(note) FROM large")
        with pytest.raises(psycopg.errors.SerializationFailure):
            with connection.cursor().copy("COPY large TO STDOUT") as copy:
                list(copy)
        deployment.store.remove_all_faults()

        def try_count_rows():
            """Returns None if the scan joined a read that the fault had already damaged."""
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                return connection.execute("SELECT count(note) FROM large").fetchone()
            return None

        assert (try_count_rows() or try_count_rows()) == (ROW_COUNT,)


def test_open_cursor_on_a_replica_keeps_its_blocks_from_collection(start_workload):
    workload = start_workload(SHORT_LEASE, *EAGER_COLLECTION, candidates=1, replicas=1)
    deployment = workload.cluster
    load_large_table(deployment)
    wait_until(lambda: deployment.count_followers() == 1)
    connection = deployment.connect("replica-1")
    with connection, connection.transaction(), connection.cursor("scan") as cursor:
        cursor.execute("SELECT id, note FROM large")
        assert len(cursor.fetchmany(1)) == 1
        with deployment.connect() as primary:
            primary.execute("DROP TABLE large")
        # Six renewals span several rounds of the collector.
        renewals = add_request_counter(deployment.store, method="PUT", key="*/lease")
        wait_until(lambda: deployment.store.get_fault(renewals)["matched"] >= 6)
        assert len(cursor.fetchall()) == ROW_COUNT - 1
    wait_for_collection(deployment)


@pytest.mark.parametrize("query", ["rows", "lookup"])
def test_repeatable_read_never_answers_from_a_replaced_definition(start_workload, query):
    workload = start_workload(LONG_LEASE, candidates=1, replicas=1)
    writer, observer = workload.create_writer(), workload.create_reader("replica-1")
    group = writer.group
    statement = QUERIES[query].format(group=group.name)
    writer.apply_change(group.plan_load_staging(1))
    for plan_change in (
        lambda: group.plan_exchange_partition(1),
        lambda: group.plan_drop_partition(2),
        group.plan_replace_column,
        group.plan_create_tables,
    ):
        observer.read_state(group, min_lsn=writer.last_lsn)
        with workload.cluster.connect("replica-1") as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute(statement)
            writer.apply_change(plan_change())
            observer.read_state(group, min_lsn=writer.last_lsn)
            with pytest.raises(psycopg.errors.SerializationFailure):
                connection.execute(statement)


COMPARISON = "SELECT debits.amount - credits.amount FROM debits, credits"
LOCK_WAITS = 'fenceline_transaction_waits_total{reason="lock"}'
COMMIT_WAITS = 'fenceline_transaction_waits_total{reason="commit"}'


@pytest.mark.parametrize("first_writer_state", ["open", "committing"])
@pytest.mark.parametrize(
    "statements",
    [
        [f"INSERT INTO debits {COMPARISON}", "SELECT min(abs(amount)) FROM debits"],
        ["BEGIN", "UPDATE debits SET amount = amount", COMPARISON],
    ],
    ids=["same_statement", "later_statement"],
)
def test_writer_sees_all_tables_of_the_change_that_it_waited_for(
    start_workload, first_writer_state, statements
):
    deployment = start_workload(LONG_LEASE, candidates=1, replicas=0).cluster
    store, primary = deployment.store, deployment.candidates[0]
    with deployment.connect() as first, deployment.connect() as second:
        for table in ("debits", "credits"):
            first.execute(f"CREATE TABLE {table} (amount int); INSERT INTO {table} VALUES (5)")
        first.execute("BEGIN; UPDATE debits SET amount = 7; UPDATE credits SET amount = 7")
        hold = store.add_fault("hold_before", method="PUT", key=LOG_KEYS)
        if first_writer_state == "committing":
            commit = run_in_background(first.execute, "COMMIT")
            wait_for_fault(store, hold)
        cursors = run_in_background(lambda: [second.execute(text) for text in statements])
        if first_writer_state == "open":
            wait_until(lambda: primary.get_metric(LOCK_WAITS) == 1)
            commit = run_in_background(first.execute, "COMMIT")
        wait_until(lambda: primary.get_metric(COMMIT_WAITS) == 1)
        store.remove_fault(hold)
        commit.result()
        assert cursors.result()[-1].fetchall() == [(0,)]
