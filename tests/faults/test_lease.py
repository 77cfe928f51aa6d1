"""Deletes, damages and delays the lease, and checks who holds it and whom servers follow."""

import contextlib
import signal
import time

import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import SHORT_LEASE, add_request_counter, wait_for_fault
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

LEASE = {"Bucket": BUCKET, "Key": f"{KEY_PREFIX}lease"}
LEASE_PERIOD_S = 4
LEASE_VALIDITY_S = 0.9 * LEASE_PERIOD_S


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "damaged"])
def test_lost_lease_is_replaced_only_after_its_validity(start_deployment, is_deleted):
    deployment = start_deployment(f"--lease-period={LEASE_PERIOD_S}s", replicas=0)
    primary, standby = deployment.candidates
    client = create_s3_client(deployment.endpoint)
    deployment.store.add_fault("error", key="*/lease", method="GET", access_key=primary.name)
    start_time = time.monotonic()
    if is_deleted:
        client.delete_object(**LEASE)
    else:
        client.put_object(**LEASE, Body=b"damaged")
    deployment.wait_for_primary(excluded=primary)
    assert time.monotonic() - start_time >= LEASE_VALIDITY_S
    assert is_deleted or "cannot decode the lease" in standby.read_log()


def test_clock_jump_of_a_standby_does_not_end_a_valid_lease(start_deployment):
    deployment = start_deployment(
        f"--lease-period={LEASE_PERIOD_S}s", replicas=0, has_adjustable_clocks=True
    )
    primary, standby = deployment.candidates
    start_time = time.monotonic()
    renewals = add_request_counter(deployment.store, method="PUT", key="*/lease")
    wait_for_fault(deployment.store, renewals, "matched")
    primary.kill()
    reads = add_request_counter(deployment.store, key="*/lease", access_key=standby.name)
    wait_for_fault(deployment.store, reads, "matched", 3)
    standby.set_clock_offset("monotonic", 3600)
    deployment.wait_for_primary(excluded=primary)
    assert time.monotonic() - start_time >= LEASE_VALIDITY_S


@pytest.mark.parametrize(
    "rule",
    [{"action": "lose_reply"}, {"action": "hold_before", "delay_ms": 800}],
    ids=["lost_replies", "slow_writes"],
)
def test_holder_whose_renewals_are_never_confirmed_is_replaced(start_deployment, rule):
    deployment = start_deployment(replicas=0)
    primary = deployment.wait_for_primary()
    deployment.store.add_fault(**rule, method="PUT", access_key=primary.name)
    deployment.wait_for_primary(excluded=primary)


def test_restarted_primary_does_not_connect_to_itself(start_deployment):
    deployment = start_deployment(SHORT_LEASE, candidates=1, replicas=0)
    (primary,) = deployment.candidates
    peer_messages = []
    primary.proxy.rewrite_inbound_data = lambda data: peer_messages.append(data) or data
    primary.restart()
    assert deployment.count_followers() == 0
    assert peer_messages == []


def test_draining_standby_leaves_the_lease_to_others(start_deployment):
    deployment = start_deployment(f"--lease-period={LEASE_PERIOD_S}s", replicas=0)
    primary, standby = deployment.candidates
    with contextlib.closing(deployment.connect(standby.name)) as connection:
        connection.execute("BEGIN; SELECT 1")
        standby.process.terminate()
        wait_until(lambda: standby.get_role() is None)
        primary.process.send_signal(signal.SIGUSR1)
        assert standby.process.wait(60) == 0
    standby.kill()
    assert "role=primary" not in standby.read_log()


def test_switchover_reaches_a_standby_with_a_longer_lease_period(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    (primary,) = deployment.candidates
    standby = deployment.add_server("candidate")
    standby.restart("--lease-period=1h", "--max-staleness=0s")
    wait_until(lambda: deployment.count_followers() == 1)
    wait_until(
        lambda: primary.process.send_signal(signal.SIGUSR1) or standby.get_role() == "primary"
    )
