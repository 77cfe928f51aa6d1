"""The result of AS OF a past time depends on no clock, and on no delay of the store."""

import datetime
import signal
import time as system_time
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import wait_for_fault
from support.backup import Backup, parse_report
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


def wait_for_time_after(connection, time):
    """Returns the server's time once `time` is over a second in its past."""
    query = f"SELECT now() WHERE now() > timestamptz '{time}' + interval '1.1 s'"
    return wait_until(lambda: connection.execute(query).fetchone())[0]


def take_past_time(connection):
    """Returns a time that is over a second after the earlier commits, and before the later ones."""
    time = wait_for_time_after(connection, fetch_value(connection, "SELECT now()"))
    wait_for_time_after(connection, time)
    return time


@pytest.mark.parametrize(("first_offset_s", "second_offset_s"), [(120, 0), (0, -120)])
def test_past_time_selects_the_rows_of_that_time(start_deployment, first_offset_s, second_offset_s):
    # No step of the clock may end the lease.
    deployment = start_deployment(
        "--lease-period=600s", candidates=1, replicas=0, has_adjustable_clocks=True
    )
    primary = deployment.candidates[0]

    def commit_with_offset(offset_s, statement):
        primary.set_clock_offset("wall", offset_s)
        with deployment.connect() as writer:
            writer.execute(statement)
        primary.set_clock_offset("wall", 0)

    commit_with_offset(0, "CREATE TABLE lines AS SELECT 0 AS amount")
    commit_with_offset(first_offset_s, "CREATE TABLE unrelated (id integer)")
    commit_with_offset(0, "UPDATE lines SET amount = 1")
    with deployment.connect() as reader:
        time = take_past_time(reader)
    commit_with_offset(second_offset_s, "UPDATE lines SET amount = 2")
    with deployment.connect() as reader:
        assert read_amount(reader, time) == 1


def restart_with_offset(deployment, offset_s):
    """Returns a connection to the only candidate, which has stopped and taken over again."""
    (server,) = deployment.candidates
    if server.process:
        server.process.send_signal(signal.SIGTERM)
        server.process.wait()
    server.set_clock_offset("wall", offset_s)
    server.restart()
    deployment.wait_for_primary()
    return deployment.connect()


@pytest.mark.parametrize("offset_s", [600, -600])
def test_primary_with_a_wrong_clock_continues_the_time_of_its_predecessor(
    start_deployment, offset_s
):
    deployment = start_deployment("--lease-period=20s", candidates=1, replicas=0)
    with deployment.connect() as writer:
        writer.execute("CREATE TABLE lines AS SELECT 0 AS amount")
        times = [take_past_time(writer)]
    for amount, next_offset_s in enumerate([offset_s, 0], 1):
        with restart_with_offset(deployment, next_offset_s) as writer:
            start_time = system_time.time()
            commit_time = commit(writer, f"UPDATE lines SET amount = {amount}")
            assert start_time - 3 < commit_time.timestamp() < system_time.time() + 3
            times.append(take_past_time(writer))
    with deployment.connect() as writer:
        writer.execute("UPDATE lines SET amount = 3")
        assert [read_amount(writer, time) for time in times] == [0, 1, 2]


def test_present_time_selects_a_commit_that_is_dated_ahead_of_the_clock(start_deployment):
    """The step is too small for a correction."""
    deployment = start_deployment(
        "--lease-period=600s", candidates=1, replicas=0, has_adjustable_clocks=True
    )
    with deployment.connect() as writer:
        deployment.candidates[0].set_clock_offset("wall", 1)
        writer.execute("CREATE TABLE lines AS SELECT 0 AS amount")
        deployment.candidates[0].set_clock_offset("wall", 0)
        times = []
        for amount in (1, 2):
            writer.execute(f"UPDATE lines SET amount = {amount}")
            times.append(fetch_value(writer, "SELECT now()"))
        assert [read_amount(writer, time) for time in times] == [1, 2]


@pytest.mark.parametrize("offset_s", [600, -600])
@pytest.mark.parametrize("is_backup", [False, True], ids=["same_bucket", "backup"])
def test_first_primary_of_an_incarnation_continues_the_time(start_deployment, is_backup, offset_s):
    deployment = start_deployment("--lease-period=20s", candidates=1, replicas=0)
    with deployment.connect() as writer:
        writer.execute("CREATE TABLE lines AS SELECT 0 AS amount")
        time = take_past_time(writer)
    (server,) = deployment.candidates
    server.process.send_signal(signal.SIGTERM)
    server.process.wait()
    database = Backup(deployment, "backup" if is_backup else KEY_PREFIX[:-1])
    if is_backup:
        parse_report(database.run_backup())
        server.command[server.command.index(deployment.store_options[0])] = (
            f"--store={database.url}"
        )
    parse_report(database.run_offline_command("reincarnate"))
    with restart_with_offset(deployment, offset_s) as writer:
        start_time = system_time.time()
        commit_time = commit(writer, "UPDATE lines SET amount = 1")
        assert start_time - 3 < commit_time.timestamp() < system_time.time() + 3
        assert read_amount(writer, time) == 0


def find_error_message(connection, time):
    with expect_error("22023") as raised:
        read_amount(connection, time)
    return str(raised.value)


def test_time_that_the_primaries_have_shown_twice_is_refused(start_deployment):
    """The first primary has no predecessor, so only the store contradicts its clock."""
    deployment = start_deployment("--lease-period=20s", candidates=0, replicas=0)
    deployment.candidates.append(deployment.add_server("candidate"))
    with restart_with_offset(deployment, 600) as writer:
        commit_times = [commit(writer, "CREATE TABLE lines AS SELECT 0 AS amount")]
        ambiguous_times = [take_past_time(writer)]
    with restart_with_offset(deployment, 0) as writer:
        early_time = take_past_time(writer)
        # No commit has followed the step.
        wait_until(lambda: "is ambiguous" in find_error_message(writer, early_time))
        commit_times.append(commit(writer, "UPDATE lines SET amount = 1"))
        ambiguous_times.append(fetch_value(writer, "SELECT now()"))
        commit_times.append(commit(writer, "UPDATE lines SET amount = 2"))
    # The second start reads the ranges from a snapshot.
    restart_with_offset(deployment, 0).close()
    with restart_with_offset(deployment, 0) as connection:
        assert [read_amount(connection, time) for time in commit_times] == [0, 1, 2]
        for time in (early_time, *ambiguous_times):
            assert "is ambiguous" in find_error_message(connection, time)
        with expect_error("22023"):
            connection.execute(f"RESTORE TABLE lines FOR SYSTEM_TIME AS OF '{ambiguous_times[1]}'")
