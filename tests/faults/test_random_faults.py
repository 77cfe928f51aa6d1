"""Checks the history of clients under a random schedule. docs/guarantees.md has the long run."""

import os

import pytest
from faults.fault_schedule import SERVER_OPTIONS, FaultSchedule
from faults.fault_steps import wait_for_collection
from support.waiting import wait_until

FIRST_SEED = int(os.environ.get("FENCELINE_FAULT_SEED", 1))
SEED_COUNT = int(os.environ.get("FENCELINE_FAULT_SEED_COUNT", 1))
FAULT_COUNT = int(os.environ.get("FENCELINE_FAULT_COUNT", 20))


def has_each_metadata_kind(store):
    request_counts = store.get_statistics()["requests_by_class"]["candidate"]
    return all(request_counts[kind]["PUT"] for kind in ("map", "manifest", "index"))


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
    # Only some of the random changes write a separate manifest.
    wait_until(lambda: has_each_metadata_kind(workload.cluster.store), timeout_s=240)
    workload.cluster.store.set_profile("s3" if seed % 4 == 0 else "fast")
    schedule = FaultSchedule(workload, seed)
    schedule.run_faults(FAULT_COUNT)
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
