"""Scenario 27: the store applies a slot write long after it checked the condition."""

import psycopg
import pytest
from faults.fault_steps import LOG_KEYS, add_commit_fault, wait_for_fault, wait_for_idle_log
from faults.workload import run_in_background
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until


class DelayedCommit:
    """The store holds the primary's COMMIT of id=1, and the standby cannot write a snapshot."""

    def __init__(self, deployment):
        self.deployment, self.store = deployment, deployment.store
        self.primary, self.successor = deployment.candidates
        with deployment.connect() as connection:
            connection.execute("CREATE TABLE payments (id integer PRIMARY KEY)")
        wait_for_idle_log(deployment)
        self.snapshot_fault = self.store.add_fault(
            "error", status=403, method="PUT", key="*/snapshots/*", access_key=self.successor.name
        )
        add_commit_fault(self.store, "ignore_preconditions")
        self.hold = add_commit_fault(self.store, "hold_before")
        self.insertions = {}
        self.start_insertion(self.primary, 1)
        self.slot_key = wait_for_fault(self.store, self.hold)["last_request"].split()[-1]
        # Each server learns the content of that slot only from its own write.
        self.store.add_fault("error", method="GET", key=self.slot_key, access_key=self.primary.name)
        for server in deployment.candidates:
            server.proxy.block_traffic()

    def start_insertion(self, server, row_id):
        def insert_row():
            with self.deployment.connect(server.name) as connection:
                connection.execute("INSERT INTO payments VALUES (%s)", [row_id])

        self.insertions[row_id] = run_in_background(insert_row)

    def expire_lease(self):
        self.store.add_fault("error", method="PUT", key="*/lease", access_key=self.primary.name)

    def apply_commit(self):
        """Returns once the former primary has the reply to its write."""
        lsn = self.primary.get_metric("fenceline_replay_lsn")
        self.store.remove_fault(self.hold)
        wait_until(lambda: self.primary.get_metric("fenceline_replay_lsn") > lsn)

    def check_outcomes(self):
        errors = {row_id: insertion.exception() for row_id, insertion in self.insertions.items()}
        for server in self.deployment.candidates:
            server.kill()
        self.store.remove_all_faults()
        self.successor.restart()
        self.deployment.wait_for_primary()
        with self.deployment.connect(self.successor.name) as connection:
            connection.execute("INSERT INTO payments VALUES (3)")
            rows = connection.execute("TABLE payments").fetchall()
        for row_id, error in errors.items():
            if error is None or isinstance(error, psycopg.errors.SerializationFailure):
                assert ((row_id,) in rows) == (error is None), f"id={row_id}: {error}"


@pytest.fixture
def deployment(start_deployment):
    deployment = start_deployment(replicas=0)
    deployment.store.set_listing_delay(0)
    return deployment


def test_commit_that_replaces_the_fence_is_not_acknowledged(deployment):
    commit = DelayedCommit(deployment)
    commit.expire_lease()
    deployment.wait_for_primary(excluded=commit.primary)
    commit.apply_commit()
    deployment.store.remove_fault(commit.snapshot_fault)
    commit.start_insertion(commit.successor, 2)
    commit.check_outcomes()


def test_commit_that_the_fence_replaces_is_not_acknowledged(deployment):
    commit, store = DelayedCommit(deployment), deployment.store
    fence_writes = {"method": "PUT", "key": LOG_KEYS, "access_key": commit.successor.name}
    store.add_fault("ignore_preconditions", **fence_writes)
    fence_hold = store.add_fault("hold_before", **fence_writes)
    commit.expire_lease()
    wait_for_fault(store, fence_hold)
    store.add_fault("error", method="GET", key=commit.slot_key)
    commit.apply_commit()
    store.remove_fault(fence_hold)
    deployment.wait_for_primary(excluded=commit.primary)
    wait_for_fault(store, commit.snapshot_fault, "injected", 2)
    store.remove_fault(commit.snapshot_fault)
    commit.check_outcomes()


def test_commit_of_the_successor_does_not_depend_on_a_replaced_fence(deployment):
    commit, store = DelayedCommit(deployment), deployment.store
    commit.primary.kill()
    deployment.wait_for_primary()
    commit.start_insertion(commit.successor, 2)
    wait_for_fault(store, commit.snapshot_fault, "injected", 5)
    commit.successor.kill()
    client = create_s3_client(deployment.endpoint)

    def read_slot():
        return client.get_object(Bucket=BUCKET, Key=commit.slot_key)["Body"].read()

    fence = read_slot()
    store.remove_fault(commit.hold)
    wait_until(lambda: read_slot() != fence)
    commit.check_outcomes()


@pytest.mark.parametrize(
    "failure",
    [{"action": "error", "status": 403}, {"action": "error"}, {"action": "hold_before"}],
    ids=["refusal", "transient_error", "stall"],
)
def test_successor_that_cannot_write_a_checkpoint_is_replaced(deployment, failure):
    primary, successor = deployment.candidates
    fault = deployment.store.add_fault(
        method="PUT", key="*/snapshots/*", access_key=successor.name, **failure
    )
    primary.kill()
    wait_for_fault(deployment.store, fault, "injected")
    primary.restart()
    deployment.wait_for_primary(excluded=successor)
