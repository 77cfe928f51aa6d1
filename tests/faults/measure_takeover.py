"""Measures the time from a kill or pause of the primary to the next acknowledged change.

Run it as `PYTHONPATH=tests python -m faults.measure_takeover`.
"""

import contextlib
import random
import statistics
import tempfile
import time
from pathlib import Path

from faults.deployment import Deployment
from faults.history import Outcome
from faults.workload import Workload, run_in_background
from support.waiting import wait_until

TRIAL_COUNT = 12


def measure_takeover(workload, writer, fault):
    """Returns the seconds until a standby is the primary, and until a change is acknowledged."""
    primary = workload.cluster.wait_for_primary()
    # The time since the last renewal of the lease affects the result.
    time.sleep(random.uniform(0.5, 1))
    writer.close()
    start_time = time.monotonic()
    getattr(primary, fault)()

    def measure_promotion():
        workload.cluster.wait_for_primary(excluded=primary)
        return time.monotonic() - start_time

    promotion = run_in_background(measure_promotion)
    group = writer.group
    plan = group.plan_drop_partition(3) if 3 in group.state.months else group.plan_add_partition(3)
    wait_until(lambda: writer.try_change(plan).outcome is Outcome.ACKNOWLEDGED)
    duration = time.monotonic() - start_time
    primary.restart()
    return promotion.result(), duration


def print_figures(deployment):
    deployment.start()
    workload = Workload(deployment)
    writer = workload.create_writer()
    replicas = [replica.name for replica in deployment.replicas]
    deployment.store.set_profile("s3")
    workload.start_readers(replicas, uses_consistency_settings=False)
    for fault in ("kill", "pause_process"):
        trials = [measure_takeover(workload, writer, fault) for _ in range(TRIAL_COUNT)]
        for event, durations in zip(
            ("promotion", "change"), zip(*trials, strict=True), strict=True
        ):
            print(
                f"{fault} to {event}: min={min(durations):.2f} s "
                f"median={statistics.median(durations):.2f} s max={max(durations):.2f} s"
            )
    workload.stop()
    waits = [read.end_time - read.start_time for read in workload.history.reads]
    failure_count = sum(failure.server in replicas for failure in workload.history.failures)
    print(f"replicas: reads={len(waits)} failures={failure_count} max_wait={max(waits):.3f} s")
    workload.check_history()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        deployment = Deployment(Path(directory))
        stack.callback(deployment.stop)
        print_figures(deployment)
