"""The result of AS OF a past time depends on no clock, and on no delay of the store."""

import datetime
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.fault_steps import wait_for_fault
from support.statements import expect_error
from support.waiting import wait_until


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def commit(connection, script):
    """Returns the time of the commit."""
    connection.execute(script)
    return fetch_value(connection, "SELECT max(committed_at) FROM fenceline.history")


def read_amount(connection, time):
    return fetch_value(connection, f"SELECT amount FROM lines FOR SYSTEM_TIME AS OF '{time}'")


def test_clock_that_is_set_back_dates_no_commit_before_an_earlier_one(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0, has_adjustable_clocks=True)
    with deployment.connect() as writer:
        times = [commit(writer, "CREATE TABLE lines AS SELECT 0 AS amount")]
        deployment.candidates[0].set_clock_offset("wall", -600)
        times += [commit(writer, f"UPDATE lines SET amount = {amount}") for amount in (1, 2)]
        assert [read_amount(writer, time) for time in times] == [0, 1, 2]


@pytest.mark.parametrize("offset", [600, -600])
def test_replica_finds_a_commit_by_the_time_of_the_primary(start_deployment, offset):
    deployment = start_deployment(candidates=1, replicas=1, has_adjustable_clocks=True)
    deployment.replicas[0].set_clock_offset("wall", offset)
    with deployment.connect() as writer, deployment.connect("replica-1") as reader:
        reader.execute("SET fenceline.replay_timeout = '60s'")
        time = commit(writer, "CREATE TABLE lines AS SELECT 0 AS amount")
        reader.execute("SET fenceline.read_consistency = 'latest'; TABLE lines")
        reader.execute("RESET fenceline.read_consistency")
        assert read_amount(reader, time) == 0
        if offset > 0:
            reader.execute("SELECT * FROM lines FOR SYSTEM_TIME AS OF now()")
        deployment.candidates[0].proxy.block_traffic()
        assert read_amount(reader, commit(writer, "UPDATE lines SET amount = 1")) == 1


def test_time_after_a_pending_intent_awaits_its_outcome(start_deployment):
    deployment = start_deployment("--lease-period=60s", candidates=1, replicas=1)
    store = deployment.store
    with (
        deployment.connect() as writer,
        deployment.connect("replica-1") as reader,
        ThreadPoolExecutor() as pool,
    ):
        earlier_time = commit(writer, "CREATE TABLE lines AS SELECT 0 AS amount")
        upload_hold = store.add_fault("hold_before", method="PUT", key="*.table")
        update = pool.submit(writer.execute, "UPDATE lines SET amount = 1")
        wait_until(lambda: reader.execute("TABLE fenceline.pending_changes").fetchall())
        slot_hold = store.add_fault("hold_before", method="PUT", key="*/log/*")
        store.remove_fault(upload_hold)
        wait_for_fault(store, slot_hold)
        time = fetch_value(reader, "SELECT clock_timestamp()")
        wait_until(
            lambda: fetch_value(reader, "SELECT now()") > time + datetime.timedelta(seconds=1)
        )
        assert read_amount(reader, earlier_time + datetime.timedelta(microseconds=1)) == 0
        reader.execute("SET fenceline.replay_timeout = '100ms'")
        with expect_error("40001"):
            read_amount(reader, time)
        store.remove_fault(slot_hold)
        update.result()
        reader.execute("SET fenceline.replay_timeout = '60s'")
        assert read_amount(reader, time) == 1
