"""Scenario 27 with a late write of `checkpoint`, and the commands after a replaced fence."""

import psycopg
import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import (
    EAGER_COLLECTION,
    add_commit_fault,
    add_request_counter,
    list_slot_keys,
    wait_for_fault,
    wait_for_idle_log,
)
from faults.workload import run_in_background
from support.backup import Backup, parse_report
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

CHECKPOINT_KEY = f"{KEY_PREFIX}checkpoint"


def read_object(deployment, key):
    return create_s3_client(deployment.endpoint).get_object(Bucket=BUCKET, Key=key)["Body"].read()


def write_object(deployment, key, body):
    create_s3_client(deployment.endpoint).put_object(Bucket=BUCKET, Key=key, Body=body)


def create_payments(deployment):
    deployment.store.set_listing_delay(0)
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE payments (amount integer)")
    wait_until(lambda: "checkpoint" in deployment.list_keys())


def insert_payment(deployment, amount, name=None):
    with deployment.connect(name) as connection:
        connection.execute("INSERT INTO payments VALUES (%s)", [amount])


def fetch_amounts(connection):
    return {amount for (amount,) in connection.execute("TABLE payments")}


def commit_until(deployment, is_finished):
    wait_until(lambda: insert_payment(deployment, 0) or is_finished())


class LateCommit:
    """The store holds the first primary's COMMIT of amount=1, and the standby has taken over."""

    def __init__(self, deployment):
        self.deployment, store = deployment, deployment.store
        self.primary, self.successor = deployment.candidates
        create_payments(deployment)
        self.old_pointer = read_object(deployment, CHECKPOINT_KEY)
        add_commit_fault(store, "ignore_preconditions", count=1)
        self.hold = add_commit_fault(store, "hold_before", count=1)
        refusal = add_commit_fault(store, "error", skip=1)
        self.insertion = run_in_background(insert_payment, deployment, 1, self.primary.name)
        self.slot_key = wait_for_fault(store, self.hold)["last_request"].split()[-1]
        expiry = store.add_fault("error", method="PUT", key="*/lease", access_key=self.primary.name)
        deployment.wait_for_primary(excluded=self.primary)
        self.error = self.insertion.exception()
        self.primary.kill()
        for rule in (refusal, expiry):
            store.remove_fault(rule)

    def replace_fence(self):
        fence = read_object(self.deployment, self.slot_key)
        self.deployment.store.remove_fault(self.hold)
        wait_until(lambda: read_object(self.deployment, self.slot_key) != fence)


@pytest.mark.parametrize("acknowledged", [set(), {2}], ids=["failed_commit", "acknowledged_commit"])
def test_outcomes_stay_true_after_a_late_slot_and_a_late_checkpoint(start_deployment, acknowledged):
    deployment = start_deployment(replicas=0)
    commit = LateCommit(deployment)
    assert commit.error.sqlstate in ("40001", "08007")
    # The commit is discarded once a renewal names the successor's checkpoint.
    wait_until(lambda: read_object(deployment, CHECKPOINT_KEY) != commit.old_pointer)
    renewals = add_request_counter(deployment.store, method="PUT", key="*/lease")
    wait_for_fault(deployment.store, renewals, "matched", 3)
    for amount in acknowledged:
        insert_payment(deployment, amount)
    commit.successor.kill()
    commit.replace_fence()
    write_object(deployment, CHECKPOINT_KEY, commit.old_pointer)

    assert deployment.run_verify().returncode == 0
    backup = Backup(deployment)
    parse_report(backup.run_backup())
    with backup.connect() as connection:
        assert fetch_amounts(connection) == acknowledged
    commit.primary.restart()
    deployment.wait_for_primary()
    with deployment.connect() as connection:
        assert fetch_amounts(connection) == acknowledged


@pytest.mark.parametrize("has_copied_fence", [False, True], ids=["first_copy", "continued_copy"])
def test_database_with_a_replaced_fence_is_verified_copied_and_promoted(
    start_deployment, has_copied_fence
):
    deployment = start_deployment(*EAGER_COLLECTION, replicas=0)
    commit, backup = LateCommit(deployment), Backup(deployment)
    insert_payment(deployment, 2)
    if has_copied_fence:
        parse_report(backup.run_backup())
    commit.replace_fence()
    insert_payment(deployment, 0)
    uncopied_key = list_slot_keys(deployment.store)[-1]
    commit_until(deployment, lambda: uncopied_key not in list_slot_keys(deployment.store))
    commit.successor.kill()
    assert deployment.run_verify().returncode == 0
    parse_report(backup.run_backup())
    parse_report(backup.run_offline_command("verify"))
    parse_report(backup.run_offline_command("reincarnate"))
    with backup.connect("candidate") as connection:
        assert fetch_amounts(connection) == {0, 2}


def test_primary_replaces_its_own_late_checkpoint(start_deployment):
    deployment = start_deployment("--checkpoint-interval=4", candidates=1, replicas=0)
    store, (primary,) = deployment.store, deployment.candidates
    create_payments(deployment)
    selection = {"method": "PUT", "key": CHECKPOINT_KEY}
    store.add_fault("ignore_preconditions", **selection)
    hold = store.add_fault("hold_before", count=1, **selection)
    commit_until(deployment, lambda: store.get_fault(hold)["held"])
    # The third of these shows that the primary has the reply to the second.
    writes = add_request_counter(store, **selection)
    commit_until(deployment, lambda: store.get_fault(writes)["matched"] >= 3)
    reads = add_request_counter(store, method="GET", key=CHECKPOINT_KEY)
    wait_for_fault(store, reads, "matched", 2)
    repairs = add_request_counter(store, **selection)
    store.remove_fault(hold)
    wait_until(lambda: primary.process.poll() or store.get_fault(repairs)["matched"])
    insert_payment(deployment, 2)
    assert primary.process.poll() is None


def test_servers_outlast_a_late_checkpoint_of_a_predecessor_without_its_snapshot(start_deployment):
    deployment = start_deployment(*EAGER_COLLECTION, replicas=0)
    store, (primary, successor) = deployment.store, deployment.candidates
    create_payments(deployment)
    primary.kill()
    old_pointer = read_object(deployment, CHECKPOINT_KEY)
    old_snapshots = deployment.list_keys("snapshots/")
    deployment.wait_for_primary()
    commit_until(deployment, lambda: not old_snapshots & deployment.list_keys("snapshots/"))
    insert_payment(deployment, 2)
    refusal = store.add_fault("error", method="PUT", key=CHECKPOINT_KEY, access_key=successor.name)
    write_object(deployment, CHECKPOINT_KEY, old_pointer)
    replica = deployment.add_server("replica")
    replica.restart()
    with deployment.connect(replica.name) as connection:
        assert fetch_amounts(connection) == {0, 2}
    store.remove_fault(refusal)
    wait_until(lambda: read_object(deployment, CHECKPOINT_KEY) != old_pointer)
    insert_payment(deployment, 3)


@pytest.mark.parametrize("lease_fault", ["error", "hold_before"])
def test_latest_read_without_the_lease_takes_no_truncated_slot_for_the_end(
    start_deployment, lease_fault
):
    deployment = start_deployment(
        *("--retention=0s", "--checkpoint-interval=1", "--max-staleness=0s"),
        candidates=1,
        replicas=1,
    )
    store, (primary,), (replica,) = deployment.store, deployment.candidates, deployment.replicas
    create_payments(deployment)
    wait_for_idle_log(deployment)
    # The checkpoint is at the end of the log once it has superseded every slot but the fence.
    wait_until(lambda: len(list_slot_keys(store)) == 1)
    (snapshot_key,) = deployment.list_keys("snapshots/")
    old_pointer = read_object(deployment, CHECKPOINT_KEY)
    with deployment.connect(replica.name) as reader:
        reader.execute("SET fenceline.read_consistency = 'latest'")
        assert fetch_amounts(reader) == set()
        primary.proxy.block_traffic()
        outage = store.add_fault("error", access_key=replica.name)
        insert_payment(deployment, 2)
        wait_until(lambda: len(list_slot_keys(store)) == 1)
        assert snapshot_key not in deployment.list_keys("snapshots/")
        store.add_fault("error", method="PUT", key=CHECKPOINT_KEY, access_key=primary.name)
        write_object(deployment, CHECKPOINT_KEY, old_pointer)
        lease_outage = store.add_fault(lease_fault, key="*/lease", access_key=replica.name)
        store.remove_fault(outage)
        reader.execute("SET fenceline.replay_timeout = '3s'")
        with pytest.raises(psycopg.errors.SerializationFailure):
            fetch_amounts(reader)
        store.remove_fault(lease_outage)
        reader.execute("SET fenceline.replay_timeout = '60s'")
        assert fetch_amounts(reader) == {2}
