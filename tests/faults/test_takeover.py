"""Scenarios 10 to 12, planned switchover and latest reads: there is one primary."""

import re
import signal
import time

import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    LONG_LEASE,
    SHORT_LEASE,
    add_commit_fault,
    add_request_counter,
    count_takeovers,
    read_verification,
    wait_for_fault,
    wait_for_truncation,
)
from faults.history import Outcome
from faults.tcp_proxy import DIRECTIONS
from faults.workload import run_in_background
from support.bucket_alias import start_alias_proxy
from support.waiting import wait_until


def pause_until_truncation(workload, primary, hold):
    """The request that `hold` holds lands once the successor has truncated the log."""
    store = workload.cluster.store
    wait_for_fault(store, hold)
    primary.pause_process()
    workload.cluster.wait_for_primary(excluded=primary)
    # The existing writers wait for the paused server, as does its reader.
    workload.start_writers(1)
    wait_for_truncation(store)
    store.remove_fault(hold)
    primary.resume_process()


def check_after_resumption(workload, paused):
    workload.wait_for_reads(paused.name)
    workload.wait_for_changes()
    workload.check_history()
    wait_until(lambda: read_verification(workload.cluster))


@pytest.mark.parametrize(
    ("method", "held_key"),
    [
        *(("PUT", key) for key in ("log/*", "objects/*", "snapshots/*", "checkpoint", "lease")),
        *(("DELETE", key) for key in ("log/*", "objects/*", "snapshots/*")),
    ],
)
def test_paused_primary_does_no_harm_after_its_successor_truncates(
    start_workload, method, held_key
):
    workload = start_workload(SHORT_LEASE, *EAGER_COLLECTION)
    deployment, store = workload.cluster, workload.cluster.store
    store.set_listing_delay(0)
    workload.start_all()
    primary = deployment.wait_for_primary()
    hold = store.add_fault(
        "hold_before", method=method, key=KEY_PREFIX + held_key, access_key=primary.name
    )
    pause_until_truncation(workload, primary, hold)
    check_after_resumption(workload, primary)


def test_paused_primary_does_not_acknowledge_a_commit_behind_the_checkpoint(start_workload):
    workload = start_workload(*EAGER_COLLECTION, replicas=1)
    deployment, store = workload.cluster, workload.cluster.store
    primary, writer = deployment.candidates[0], workload.create_writer()
    workload.start_readers()
    hold = add_commit_fault(store, "hold_before")
    change = run_in_background(writer.try_change, writer.group.plan_drop_partition(1))
    pause_until_truncation(workload, primary, hold)
    assert not change.result().is_applied()
    check_after_resumption(workload, primary)


def list_primary_epochs(server):
    return [int(epoch) for epoch in re.findall(r"role=primary epoch=(\d+)", server.read_log())]


def test_takeover_slot_of_a_paused_candidate_is_never_applied(start_workload):
    workload = start_workload(SHORT_LEASE, *EAGER_COLLECTION, replicas=2)
    deployment, store = workload.cluster, workload.cluster.store
    workload.start_writers()
    workload.start_readers([replica.name for replica in deployment.replicas])
    primary = deployment.wait_for_primary()
    (candidate,) = set(deployment.candidates) - {primary}

    # The primary's own write to the contested slot is held too, and lands first.
    primary_hold = store.add_fault(
        "hold_before", method="PUT", key=LOG_KEYS, access_key=primary.name
    )
    takeover_hold = store.add_fault(
        "hold_before", method="PUT", key=LOG_KEYS, access_key=candidate.name
    )
    wait_for_fault(store, primary_hold)
    primary.pause_process()
    takeover_key = wait_for_fault(store, takeover_hold)["last_request"].split()[-1]
    candidate.pause_process()
    stale_epoch = max(list_primary_epochs(primary)) + 1
    # This replica's next slot is the contested one.
    lagging = deployment.replicas[0]
    lagging.pause_process()
    store.remove_fault(primary_hold)
    wait_until(lambda: store.list_keys(takeover_key))
    primary.restart()
    wait_until(lambda: not store.list_keys(takeover_key) or store.set_listing_delay(0))

    # Without deletion, the stale TAKEOVER stays in the truncated slot for everyone to read.
    store.add_fault("fail_delete_key", key=takeover_key)
    store.remove_fault(takeover_hold)
    wait_until(lambda: store.list_keys(takeover_key))
    for server in (candidate, lagging):
        server.resume_process()
    workload.start_readers([candidate.name])
    check_after_resumption(workload, candidate)
    assert stale_epoch not in list_primary_epochs(candidate)


@pytest.mark.parametrize("directions", [["inbound"], ["outbound"], DIRECTIONS], ids="_".join)
def test_cut_between_candidates_causes_no_takeover(start_workload, directions):
    workload = start_workload("--lease-period=4s")
    deployment = workload.cluster
    workload.start_all()
    for candidate in deployment.candidates:
        candidate.proxy.block_traffic(directions)
    # Six renewals span more than the lease period.
    renewals = add_request_counter(deployment.store, method="PUT", key="*/lease")
    wait_for_fault(deployment.store, renewals, "matched", 6)
    workload.wait_for_changes()
    workload.check_history()
    assert [server.get_role() for server in deployment.candidates] == ["primary", "standby"]
    assert count_takeovers(deployment) == 1


@pytest.mark.parametrize("action", ["disconnect", "hold_before"])
def test_primary_that_loses_only_the_store_is_replaced_once(start_workload, action):
    workload = start_workload("--lease-period=3s")
    deployment = workload.cluster
    primary, standby = deployment.candidates
    workload.start_all()
    outage = deployment.store.add_fault(action, access_key=primary.name)
    assert deployment.wait_for_primary(excluded=primary) is standby
    assert primary.get_role() == "standby"
    workload.start_writers(1)
    workload.wait_for_changes()
    deployment.store.remove_fault(outage)
    check_after_resumption(workload, primary)
    assert standby.get_role() == "primary"
    assert count_takeovers(deployment) == 2


def test_replicas_answer_every_read_during_repeated_takeovers(start_cluster, start_workload):
    cluster = start_cluster(standbys=1, replicas=2, store_profile="s3")
    workload = start_workload(cluster=cluster)
    workload.start_writers()
    replicas = ["replica-1", "replica-2"]
    for replica in replicas:
        for group, creation_lsn in workload.groups:
            workload.create_reader(replica).read_state(group, min_lsn=creation_lsn)
    workload.history.failures.clear()
    workload.start_readers(replicas, uses_consistency_settings=False)
    for _ in range(2):
        workload.wait_for_changes(2)
        primary = cluster.wait_for_primary()
        # No standby can take over during this outage, so a read that waited for one would not end.
        outage = cluster.store.add_fault("error", method="PUT", key="*/lease")
        cluster.send_signal(primary)
        for replica in replicas:
            workload.wait_for_reads(replica)
        cluster.store.remove_fault(outage)
        # The writers find the successor through `target_session_attrs`.
        workload.wait_for_changes(2)
        cluster.start_node(primary)
    workload.check_history()
    assert [item for item in workload.history.failures if item.server in replicas] == []


def test_primary_reports_a_store_that_is_too_slow_for_its_lease(start_workload):
    workload = start_workload(candidates=1, replicas=1)
    deployment, (primary,) = workload.cluster, workload.cluster.candidates
    workload.start_all()
    delay = deployment.store.add_fault("hold_before", delay_ms=1000)
    wait_until(lambda: "a third of --lease-period" in primary.read_log())
    wait_until(lambda: primary.get_role() == "standby")
    deployment.store.remove_fault(delay)
    check_after_resumption(workload, primary)


def test_standby_delays_new_connections_during_its_takeover(start_workload):
    deployment = start_workload(LONG_LEASE, replicas=0).cluster
    primary, standby = deployment.candidates
    hold = deployment.store.add_fault(
        "hold_before", method="PUT", key=LOG_KEYS, access_key=standby.name
    )
    primary.process.send_signal(signal.SIGUSR1)
    wait_for_fault(deployment.store, hold)
    start_time = time.monotonic()
    # The takeover cannot end, so the connection waits for the whole limit of 1 s, and then reads.
    with deployment.connect(standby.name) as connection:
        assert time.monotonic() - start_time >= 1
        assert connection.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)


def reject_slot_writes(store, server):
    return store.add_fault("error", status=403, method="PUT", key=LOG_KEYS, access_key=server.name)


def test_primary_that_cannot_write_slots_releases_the_lease(start_workload):
    workload = start_workload(SHORT_LEASE, replicas=1)
    deployment = workload.cluster
    workload.start_all()
    primary = deployment.wait_for_primary()
    reject_slot_writes(deployment.store, primary)
    deployment.wait_for_primary(excluded=primary)
    check_after_resumption(workload, primary)


def test_candidate_that_cannot_write_its_takeover_releases_the_lease(start_workload):
    workload = start_workload(SHORT_LEASE, replicas=0)
    deployment = workload.cluster
    workload.start_all()
    primary = deployment.wait_for_primary()
    (candidate,) = set(deployment.candidates) - {primary}
    rejection = reject_slot_writes(deployment.store, candidate)
    primary.kill()
    wait_for_fault(deployment.store, rejection, "injected")
    primary.restart()
    assert deployment.wait_for_primary() is primary
    check_after_resumption(workload, candidate)


def read_start_refusal(server):
    """Starts `server`, which must exit with status 1. Returns its log."""
    server.start()
    assert server.process.wait(timeout=60) == 1
    server.kill()
    return server.read_log()


@pytest.mark.parametrize(
    "fault",
    [{"action": "ignore_preconditions"}, {"action": "non_atomic_preconditions", "delay_ms": 1000}],
    ids=["ignored", "non_atomic"],
)
def test_candidate_refuses_a_store_without_atomic_preconditions(start_workload, fault):
    deployment = start_workload(candidates=0, replicas=0).cluster
    deployment.store.add_fault(**fault)
    log = read_start_refusal(deployment.add_server("candidate"))
    assert "does not enforce If-None-Match atomically" in log
    assert deployment.list_keys() == {"store-refusal"}


@pytest.mark.parametrize(
    ("role", "method", "expected_message"),
    [
        ("candidate", "GET", "a missing key must give 404"),
        ("replica", "GET", "a missing key must give 404"),
        ("candidate", "PUT", "a candidate needs write permission"),
        ("candidate", "DELETE", "a candidate needs the permission to delete"),
    ],
)
def test_server_refuses_a_store_that_denies_access(start_workload, role, method, expected_message):
    deployment = start_workload(candidates=0, replicas=0).cluster
    deployment.store.add_fault("error", status=403, method=method)
    assert expected_message in read_start_refusal(deployment.add_server(role))


def test_planned_switchover_leaves_no_outcome_unknown(start_workload):
    workload = start_workload("--lease-period=3s")
    deployment = workload.cluster
    workload.start_all()
    primary = deployment.wait_for_primary()
    primary.process.send_signal(signal.SIGUSR1)
    deployment.wait_for_primary(excluded=primary)
    workload.wait_for_changes()
    workload.check_history()
    outcomes = {change.outcome for change in workload.history.changes}
    assert outcomes <= {Outcome.ACKNOWLEDGED, Outcome.FAILED}
    assert workload.history.counter.unknown_statements == []
    assert count_takeovers(deployment) == 2


def test_switchover_command_moves_the_primary(start_cluster, start_workload):
    cluster = start_cluster(standbys=1)
    workload = start_workload(cluster=cluster)
    workload.start_writers()
    workload.start_readers(["replica-1"])
    for expected_primary in ("candidate-2", "candidate-1"):
        workload.wait_for_changes()
        assert expected_primary in cluster.run_command("switchover")
        assert cluster.wait_for_primary() == expected_primary
    workload.wait_for_changes()
    workload.check_history()


def test_latest_read_sees_what_the_stream_has_not_delivered(start_workload):
    workload = start_workload(LONG_LEASE, "--log-delay=300ms", candidates=1, replicas=1)
    writer, reader = workload.create_writer(), workload.create_reader("replica-1")
    for query in ("rows", "lookup") * 5:
        writer.apply_change(writer.group.plan_recreate_partition(1))
        read = reader.try_read(writer.group, query, is_latest=True)
        assert read.answer == writer.group.state.compute_answers()[query]

    workload.cluster.store.add_fault("error", key=LOG_KEYS, access_key="replica*")
    assert reader.try_read(writer.group, is_latest=True) is None
    assert reader.last_error.sqlstate == "40001"
    workload.cluster.store.remove_all_faults()
    workload.check_history()


def test_first_primary_replaces_its_successor_with_another_endpoint(start_deployment):
    deployment = start_deployment(candidates=1, replicas=0)
    (primary,), successor = deployment.candidates, deployment.add_server("candidate")
    primary.pause_process()
    with start_alias_proxy(deployment.endpoint) as endpoint:
        successor.restart(f"--endpoint={endpoint}", "--store-relation=same")
        wait_until(lambda: successor.get_role() == "primary")
        successor.kill()
    primary.resume_process()
    wait_until(lambda: re.search("not taking over|role=primary epoch=3", primary.read_log()))
    assert "not taking over" not in primary.read_log()
