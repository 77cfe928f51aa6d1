"""A retry confirms an earlier attempt only once `lease` records the slot of that commit."""

import psycopg
import pytest
from faults.fault_steps import add_commit_fault, add_request_counter, wait_for_fault
from faults.workload import run_in_background
from support.waiting import wait_until

RARE_RENEWALS = ("--lease-period=1h", "--max-staleness=0s")
LEASE_WRITES = {"method": "PUT", "key": "*/lease"}
INSERT = "INSERT INTO requests VALUES (1)"


@pytest.fixture
def deployment(start_deployment):
    deployment = start_deployment(*RARE_RENEWALS, candidates=1, replicas=0)
    deployment.store.set_listing_delay(0)
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE requests (id integer PRIMARY KEY)")
    return deployment


def count_waits(deployment, reason):
    (primary,) = deployment.candidates
    return primary.get_metric(f'fenceline_transaction_waits_total{{reason="{reason}"}}')


def assert_retries_wait(connection):
    for statement in (INSERT, f"{INSERT} ON CONFLICT DO NOTHING"):
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(f"SET LOCAL statement_timeout = '300ms'; {statement}")


def assert_retries_wait_for_lease(deployment, hold):
    wait_for_fault(deployment.store, hold)
    with deployment.connect() as connection:
        assert_retries_wait(connection)
        deployment.store.remove_fault(hold)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(INSERT)


def test_retry_waits_until_the_lease_records_the_first_attempt(deployment):
    hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
    with deployment.connect() as connection:
        first_attempt = run_in_background(connection.execute, INSERT)
        assert_retries_wait_for_lease(deployment, hold)
        first_attempt.result()


def test_retry_waits_although_another_retry_has_the_lock_of_its_key(deployment):
    hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
    with deployment.connect() as first, deployment.connect() as second:
        first_attempt = run_in_background(first.execute, INSERT)
        wait_for_fault(deployment.store, hold)
        wait_count = count_waits(deployment, "commit")
        retry = run_in_background(second.execute, INSERT)
        wait_until(lambda: count_waits(deployment, "commit") > wait_count)
        try:
            assert_retries_wait_for_lease(deployment, hold)
        except BaseException:
            deployment.store.remove_fault(hold)
            raise
        first_attempt.result()
        assert retry.exception().sqlstate == "23505"


@pytest.mark.uninstrumented(reason="it waits 30 s for the commit timeout")
def test_primary_follows_a_setval_whose_outcome_was_unknown(deployment):
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE notes (id serial)")
        connection.execute("INSERT INTO notes VALUES (DEFAULT), (DEFAULT)")
        (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
        hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
        with pytest.raises(psycopg.errors.SerializationFailure, match="may or may not"):
            connection.execute("SELECT setval('notes_id_seq', 1, false)")
        deployment.store.remove_fault(hold)
        position = connection.execute("SELECT last_value, is_called FROM notes_id_seq").fetchone()
        connection.execute(f"RESTORE TABLE notes FOR SYSTEM_VERSION AS OF {lsn}")
        assert connection.execute("SELECT nextval('notes_id_seq')").fetchone()[0] > 2
        assert position == (1, False)


@pytest.mark.uninstrumented(reason="it waits 30 s for the commit timeout")
def test_open_restore_skips_the_values_before_a_setval_whose_outcome_was_unknown(deployment):
    with deployment.connect() as restorer, deployment.connect() as other:
        restorer.execute("CREATE TABLE notes (id serial); INSERT INTO notes DEFAULT VALUES")
        (lsn,) = restorer.execute("SELECT fenceline_commit_lsn()").fetchone()
        restorer.execute("BEGIN; DROP TABLE notes")
        restorer.execute(f"RESTORE TABLE notes FOR SYSTEM_VERSION AS OF {lsn}")
        query = "SELECT max(nextval('notes_id_seq')) FROM generate_series(1, 5000)"
        (last_value,) = other.execute(query).fetchone()
        hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
        with pytest.raises(psycopg.errors.SerializationFailure, match="may or may not"):
            other.execute("SELECT setval('notes_id_seq', 100000)")
        deployment.store.remove_fault(hold)
        restorer.execute("COMMIT")
        assert other.execute("SELECT nextval('notes_id_seq')").fetchone()[0] > last_value


@pytest.mark.parametrize(
    "statement", ["CREATE TABLE IF NOT EXISTS added (id int)", "DROP TABLE IF EXISTS requests"]
)
def test_retry_without_a_lock_waits_until_the_lease_records_the_first_attempt(
    deployment, statement
):
    hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
    with deployment.connect() as first, deployment.connect() as second:
        first_attempt = run_in_background(first.execute, statement)
        wait_until(lambda: second.execute("TABLE fenceline.tables").rowcount != 1)
        wait_for_fault(deployment.store, hold)
        wait_count = count_waits(deployment, "commit")
        retry = run_in_background(second.execute, statement)
        wait_until(lambda: retry.done() or count_waits(deployment, "commit") > wait_count)
        is_acknowledged = retry.done()
        deployment.store.remove_fault(hold)
        first_attempt.result()
        retry.result()
    assert not is_acknowledged


def test_write_without_effect_does_not_wait_for_ddl_of_another_table(deployment):
    hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
    with deployment.connect() as first, deployment.connect() as second:
        creation = run_in_background(first.execute, "CREATE TABLE added (id int)")
        wait_until(lambda: second.execute("TABLE fenceline.tables").rowcount == 2)
        try:
            second.execute("SET lock_timeout = '50ms'; DELETE FROM requests")
        finally:
            deployment.store.remove_fault(hold)
        creation.result()


def test_retry_waits_until_the_lease_records_the_takeover(deployment):
    (primary,) = deployment.candidates
    with deployment.connect() as connection:
        connection.execute(INSERT)
    primary.process.terminate()
    primary.process.wait()
    # The first write is the acquisition.
    hold = deployment.store.add_fault("hold_before", skip=1, **LEASE_WRITES)
    primary.restart()
    deployment.wait_for_primary()
    assert_retries_wait_for_lease(deployment, hold)


@pytest.mark.uninstrumented(reason="it waits 30 s for the commit timeout")
def test_retry_waits_for_a_commit_that_is_visible_before_its_write_has_an_outcome(deployment):
    slot_hold = add_commit_fault(deployment.store, "hold_after")
    lease_hold = deployment.store.add_fault("hold_before", **LEASE_WRITES)
    with deployment.connect() as connection:
        with pytest.raises(psycopg.errors.TransactionResolutionUnknown):
            connection.execute(INSERT)
        connection.execute("SET fenceline.read_consistency = 'latest'")
        assert connection.execute("TABLE requests").fetchall() == [(1,)]
        assert_retries_wait(connection)
        deployment.store.remove_fault(slot_hold)
        deployment.store.remove_fault(lease_hold)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(INSERT)


@pytest.mark.uninstrumented(reason="waits for the timeouts of a stop")
@pytest.mark.parametrize(
    ("key", "expected_sqlstate"), [("*/lease", "08007"), ("*/log/*", "40001")], ids=["lease", "log"]
)
def test_stopping_primary_answers_an_undecided_commit(deployment, key, expected_sqlstate):
    (primary,) = deployment.candidates
    deployment.store.add_fault("error", method="PUT", key=key)
    uploads = add_request_counter(deployment.store, method="PUT", key="*.table")
    with deployment.connect() as connection:
        attempt = run_in_background(connection.execute, INSERT)
        wait_for_fault(deployment.store, uploads, "matched")
        primary.process.terminate()
        assert attempt.exception().sqlstate == expected_sqlstate
    assert primary.process.wait(60) == 0


@pytest.mark.uninstrumented(reason="waits for the timeouts of a stop")
def test_stopping_primary_answers_a_commit_that_waited_for_a_lock(deployment):
    (primary,) = deployment.candidates
    deployment.store.add_fault("error", method="PUT", key="*/log/*")
    uploads = add_request_counter(deployment.store, method="PUT", key="*.table")
    with deployment.connect() as first, deployment.connect() as second:
        change = run_in_background(first.execute, "ALTER TABLE requests ADD memo text")
        wait_for_fault(deployment.store, uploads, "matched")
        insert = run_in_background(second.execute, INSERT)
        wait_until(lambda: count_waits(deployment, "lock"))
        primary.process.terminate()
        assert (change.exception().sqlstate, insert.exception().sqlstate) == ("40001", "40001")
    assert primary.process.wait(60) == 0


@pytest.mark.xfail(
    reason="L86: each serial commit adds a version of `lease`", raises=AssertionError, strict=True
)
def test_commits_do_not_add_versions_of_the_lease(deployment):
    counter = add_request_counter(deployment.store, **LEASE_WRITES)
    with deployment.connect() as connection:
        connection.execute(INSERT)
    assert deployment.store.get_fault(counter)["matched"] == 0
