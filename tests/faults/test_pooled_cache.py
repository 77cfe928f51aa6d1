"""A fault of a cache owner changes no answer, and fails no statement on another replica."""

import pytest
from faults.fault_steps import LONG_LEASE, corrupt_bytes, list_cache_files
from faults.table_group import QUERIES
from support.waiting import wait_until

# Objects that arrive with the stream would not be read through the pool.
POOL_OPTIONS = (LONG_LEASE, "--withhold-objects")
PEER_READS = 'fenceline_cache_reads_total{tier="peer"}'
STORE_READS = 'fenceline_cache_reads_total{tier="store"}'
BYPASSES = "fenceline_cache_bypasses_total"


def start_pool_workload(start_workload, replica_count=2):
    """Only the first replica has clients. With two, each of its peer reads is from the second."""
    workload = start_workload(*POOL_OPTIONS, candidates=1, replicas=replica_count)
    workload.start_writers()
    workload.start_readers(["replica-1"] * 3, uses_consistency_settings=False)
    return workload


def wait_for_peer_reads(replica):
    expected_count = replica.get_metric(PEER_READS) + 5
    wait_until(lambda: replica.get_metric(PEER_READS) >= expected_count)


def check_without_failures(workload):
    workload.wait_for_reads("replica-1")
    workload.check_history()
    assert workload.history.failures == []


@pytest.mark.parametrize(
    ("fault", "recovery"), [("pause_process", "resume_process"), ("kill", "restart")]
)
def test_lost_owner_is_bypassed_until_it_returns(start_workload, fault, recovery):
    workload = start_pool_workload(start_workload)
    replica, owner = workload.cluster.replicas

    def provoke_bypass():
        """Returns False if the primary removed the owner before the replica noticed the fault."""
        wait_for_peer_reads(replica)
        getattr(owner, fault)()
        if fault == "pause_process":
            return wait_until(lambda: replica.get_metric(BYPASSES))
        workload.wait_for_changes()
        if replica.get_metric(BYPASSES):
            return True
        getattr(owner, recovery)()
        return False

    wait_until(provoke_bypass)
    workload.wait_for_changes()
    workload.wait_for_reads(replica.name, 30)
    getattr(owner, recovery)()
    wait_for_peer_reads(replica)
    check_without_failures(workload)


def test_joining_replica_becomes_an_owner(start_workload):
    workload = start_pool_workload(start_workload, replica_count=1)
    (replica,) = workload.cluster.replicas
    workload.wait_for_reads(replica.name)
    assert replica.get_metric(PEER_READS) == 0
    workload.cluster.add_server("replica").restart()
    wait_for_peer_reads(replica)
    check_without_failures(workload)


def test_owner_without_the_store_fails_no_read(start_workload):
    workload = start_pool_workload(start_workload)
    replica, owner = workload.cluster.replicas
    wait_for_peer_reads(replica)
    store = workload.cluster.store
    outage = store.add_fault("disconnect", access_key=owner.name)
    workload.wait_for_changes()
    wait_until(lambda: owner.get_metric("fenceline_store_failures_total"))
    workload.wait_for_reads(replica.name, 3)
    store.remove_fault(outage)
    wait_for_peer_reads(replica)
    check_without_failures(workload)


def test_owner_with_a_corrupt_disk_reads_the_store(start_workload):
    workload = start_workload(*POOL_OPTIONS, candidates=1, replicas=2)
    replica, owner = workload.cluster.replicas
    # Ownership depends on the random addresses. Of this many tables, `owner` always owns several.
    writers = [workload.create_writer() for _ in range(16)]

    def read_through_cold_replica():
        """Returns whether the owner has read the store for it."""
        replica.restart("--disk-cache=0")
        wait_until(lambda: workload.cluster.count_followers() == 2)
        reader = workload.create_reader(replica.name)
        assert all(reader.try_read(writer.group, query) for writer in writers for query in QUERIES)
        return replica.get_metric(PEER_READS) and owner.get_metric(STORE_READS)

    def fill_owner_disk():
        """Reads that precede the replica's membership miss the owner, so the order must vary."""
        workload.generator.shuffle(writers)
        has_read = read_through_cold_replica()
        return has_read and sum(path.stat().st_size for path in list_cache_files(owner)) > 1000

    wait_until(fill_owner_disk)
    owner.kill()
    corrupt_bytes(list_cache_files(owner))
    owner.restart()
    wait_until(read_through_cold_replica)
    for writer in writers:
        workload.start_random_changes(writer)
    workload.start_readers([replica.name], uses_consistency_settings=False)
    wait_for_peer_reads(replica)
    check_without_failures(workload)


def test_owner_that_returns_corrupt_bytes_changes_no_answer(start_workload):
    workload = start_pool_workload(start_workload)
    replica, owner = workload.cluster.replicas
    wait_for_peer_reads(replica)
    owner.proxy.corrupts_outbound_data = True
    wait_until(lambda: owner.proxy.corruption_count >= 3)
    check_without_failures(workload)
