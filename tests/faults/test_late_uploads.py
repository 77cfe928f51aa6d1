"""An upload that no commit references keeps no erased value."""

import contextlib

import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import add_commit_fault, add_request_counter, wait_for_fault
from faults.workload import run_in_background
from support.backup import Backup, parse_report
from support.erasure import INDEXED_SECRET, find_stored_secrets
from support.statements import expect_error
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

ERASURE_OPTIONS = ("--retention=0s", "--history-retention=168h")


def insert_secret(deployment):
    with deployment.connect() as writer:
        writer.execute("INSERT INTO customers VALUES (%s)", [INDEXED_SECRET])


def create_customers(deployment):
    deployment.store.set_listing_delay(0)
    with deployment.connect() as writer:
        writer.execute("CREATE TABLE customers (email text)")


def erase_customers(deployment):
    with deployment.connect() as writer:
        writer.execute("TRUNCATE customers")
        writer.execute("ALTER TABLE customers PURGE HISTORY")
    primary = deployment.wait_for_primary()
    wait_until(lambda: primary.get_metric("fenceline_erased_purges"))


def find_secrets(deployment):
    return find_stored_secrets(Backup(deployment, KEY_PREFIX[:-1]))


@pytest.mark.parametrize("action", ["late_write", "hold_before"], ids=["retry", "duplicate"])
def test_upload_that_lands_after_the_deletion_is_deleted_again(start_deployment, action):
    deployment = start_deployment(*ERASURE_OPTIONS, candidates=1, replicas=0)
    store = deployment.store
    create_customers(deployment)
    fault = store.add_fault(action, method="PUT", key="*.parquet", count=1)
    insert_secret(deployment)
    key = store.get_fault(fault)["last_request"].split()[-1]
    erase_customers(deployment)
    refusal = store.add_fault("error", method="DELETE")
    store.remove_fault(fault)
    wait_until(lambda: store.list_keys(key))
    store.remove_fault(refusal)
    wait_until(lambda: not find_secrets(deployment))


@pytest.mark.uninstrumented("waits for two sweeps")
def test_upload_of_a_failed_statement_that_lands_after_both_sweeps_is_deleted(start_deployment):
    deployment = start_deployment(*ERASURE_OPTIONS, candidates=1, replicas=0)
    store, (primary,) = deployment.store, deployment.candidates
    create_customers(deployment)
    fault = store.add_fault("late_write", status=400, method="PUT", key="*.parquet", count=1)
    with expect_error("40001"):
        insert_secret(deployment)
    key = store.get_fault(fault)["last_request"].split()[-1]
    sweeps = add_request_counter(store, method="LIST", key=f"{key.rpartition('/')[0]}*")
    wait_for_fault(store, sweeps, "matched", 2)
    wait_until(lambda: primary.get_metric("fenceline_garbage_backlog_batches") == 0)
    refusal = store.add_fault("error", method="DELETE")
    store.remove_fault(fault)
    wait_until(lambda: store.list_keys(key))
    store.remove_fault(refusal)
    wait_until(lambda: not store.list_keys(key))


def test_purge_is_counted_after_the_sweep_of_a_crashed_primary(start_deployment):
    deployment = start_deployment(*ERASURE_OPTIONS, replicas=0)
    primary = deployment.candidates[0]
    create_customers(deployment)
    refusal = add_commit_fault(deployment.store, "error")
    insertion = run_in_background(insert_secret, deployment)
    wait_for_fault(deployment.store, refusal, "matched")
    primary.kill()
    assert insertion.exception()
    assert find_secrets(deployment)
    deployment.wait_for_primary()
    erase_customers(deployment)
    assert not find_secrets(deployment)


def test_upload_that_lands_after_a_takeover_keeps_no_erased_value(start_deployment):
    deployment = start_deployment(*ERASURE_OPTIONS, replicas=0)
    store, sender = deployment.store, deployment.candidates[0]
    create_customers(deployment)
    fault = store.add_fault("late_write", method="PUT", key="*.parquet", count=1)
    insert_secret(deployment)
    key = store.get_fault(fault)["last_request"].split()[-1]
    erase_customers(deployment)
    sender.kill()
    deployment.wait_for_primary()
    refusal = store.add_fault("error", method="DELETE")
    store.remove_fault(fault)
    wait_until(lambda: store.list_keys(key))
    store.remove_fault(refusal)
    wait_until(lambda: not find_secrets(deployment))


@pytest.mark.parametrize("follows", [False, True], ids=["later_run", "follow"])
def test_late_upload_of_an_earlier_run_leaves_the_backup(start_deployment, follows):
    deployment = start_deployment(*ERASURE_OPTIONS, candidates=1, replicas=0)
    store, backup = deployment.store, Backup(deployment)
    create_customers(deployment)
    insert_secret(deployment)
    fault = store.add_fault("late_write", method="PUT", key="backup/*.parquet", count=1)
    parse_report(backup.run_backup())
    key = store.get_fault(fault)["last_request"].split()[-1]
    erase_customers(deployment)
    parse_report(backup.run_backup())
    assert not find_stored_secrets(backup)
    with backup.start_backup("--follow") if follows else contextlib.nullcontext():
        refusal = store.add_fault("error", method="DELETE")
        store.remove_fault(fault)
        wait_until(lambda: store.list_keys(key))
        store.remove_fault(refusal)
        if not follows:
            parse_report(backup.run_backup())
        wait_until(lambda: not find_stored_secrets(backup))
    assert backup.run_offline_command("verify").returncode == 0


def test_search_for_orphans_delays_only_the_count_and_spares_open_uploads(start_deployment):
    deployment = start_deployment(*ERASURE_OPTIONS, candidates=1, replicas=0)
    store, (primary,) = deployment.store, deployment.candidates
    create_customers(deployment)
    insert_secret(deployment)
    with deployment.connect() as writer, deployment.connect() as loader:
        writer.execute("CREATE TABLE lines (id int PRIMARY KEY, note text)")
        load = "INSERT INTO lines SELECT id, md5(id::text) FROM generate_series({}, {}) id"
        loader.execute(f"BEGIN; {load.format(1, 200000)}")
        hold = store.add_fault("hold_before", method="LIST", key=f"{KEY_PREFIX}objects/")
        writer.execute("TRUNCATE customers")
        writer.execute("ALTER TABLE customers PURGE HISTORY")
        wait_for_fault(store, hold)
        writer.execute("CREATE TABLE notes AS SELECT generate_series(1, 20000) AS id")
        wait_until(lambda: not find_secrets(deployment))
        assert primary.get_metric("fenceline_erased_purges") == 0
        store.remove_fault(hold)
        wait_until(lambda: primary.get_metric("fenceline_erased_purges"))
        loader.execute("COMMIT")
    result = deployment.run_verify()
    assert result.returncode == 0, result.stdout
