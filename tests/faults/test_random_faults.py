"""Checks the history of clients under a random schedule. See docs/internals/testing.md."""

import operator
import os

import pytest
from faults.fault_schedule import SERVER_OPTIONS, FaultSchedule
from faults.fault_steps import wait_for_collection

FIRST_SEED = int(os.environ.get("FENCELINE_FAULT_SEED", 1))
SEED_COUNT = int(os.environ.get("FENCELINE_FAULT_SEED_COUNT", 1))
FAULT_COUNT = int(os.environ.get("FENCELINE_FAULT_COUNT", 20))


def count_metadata_uploads(store):
    request_counts = store.get_statistics()["requests_by_class"]["candidate"]
    return [request_counts[kind]["PUT"] for kind in ("map", "manifest", "index")]


def run_covering_faults(schedule):
    """Continues the faults until the random changes have uploaded each kind of metadata."""
    initial_counts = count_metadata_uploads(schedule.store)
    for fault_count in range(FAULT_COUNT, FAULT_COUNT + 120, 5):
        schedule.run_faults(fault_count)
        if all(map(operator.gt, count_metadata_uploads(schedule.store), initial_counts)):
            return
    pytest.fail("a kind of metadata was not uploaded during the faults")


@pytest.mark.timeout(300 + 10 * FAULT_COUNT)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
@pytest.mark.parametrize("history_retention", ["0", "2s"])
@pytest.mark.slow
def test_random_faults_break_no_promise(start_workload, seed, history_retention):
    # With a cache that is smaller than the large tables, lookups read slices from their owners.
    cache_options = ["--memory-cache=256KiB"] * (seed % 2)
    options = [*SERVER_OPTIONS, *cache_options, f"--history-retention={history_retention}"]
    workload = start_workload(*options, candidates=3, replicas=2)
    workload.generator.seed(seed)
    workload.start_extended()
    workload.cluster.store.set_profile("s3" if seed % 4 == 0 else "fast")
    schedule = FaultSchedule(workload, seed)
    run_covering_faults(schedule)
    workload.cluster.store.set_profile("fast")
    workload.wait_for_changes()
    workload.check_history()
    wait_for_collection(workload.cluster)

    figures = {
        "faults": schedule.fault_counts.total(),
        "takeovers_during_upload": schedule.upload_takeover_count,
        **schedule.fault_counts,
        **workload.count_operations(),
    }
    print(f"checked: seed={seed}", *(f"{name}={value}" for name, value in figures.items()))
