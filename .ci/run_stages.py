"""Runs the Makefile's checks side by side, each as soon as its prerequisites have ended.

Tests with servers depend on timing, so the suites of the release build share no core with
another suite. Other builds, lint and the fuzzers have a low priority,
and use the time that those suites leave on any core. A sanitizer's suite has the machine to itself.

Three suites repeat the tests of `make test`: under each sanitizer, and on MinIO. With fewer than
16 cores they run a fixed sample of its pytest cases, unless --complete is given.
"""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

LOG_DIRECTORY = Path("build-logs").resolve()
ALL_CORES = sorted(os.sched_getaffinity(0))
# With fewer cores, the suites run in sequence, each on all cores.
IS_LARGE_MACHINE = len(ALL_CORES) >= 16
SAMPLE_INTERVAL = 4
OUTPUT_LOCK = threading.Lock()
RUNNING_SESSIONS: set[int] = set()


@dataclass(frozen=True)
class Stage:
    target: str
    # The stages that must have passed.
    requires: tuple[str, ...] = ()
    # The stages that must have ended, because they use the same cores or memory.
    follows: tuple[str, ...] = ()
    # Set for tests with servers. Other stages use all cores, at `niceness`.
    cores: list[int] | None = None
    niceness: int = 19
    # The stage runs one of this many pytest cases of each file.
    sample_interval: int = 1


@dataclass(frozen=True)
class Outcome:
    status: str
    start_s: float = 0
    end_s: float = 0
    cpu_s: float = 0


def list_stages(sample_interval: int) -> list[Stage]:
    """Each stage names only earlier ones."""
    first_cores = second_cores = ALL_CORES
    if IS_LARGE_MACHINE:
        split_index = len(ALL_CORES) // 2
        first_cores, second_cores = ALL_CORES[:split_index], ALL_CORES[split_index:]
    after_test = () if IS_LARGE_MACHINE else ("test",)
    release = ("build-all", "reference-programs")
    release_suites = ("test", "test-minio", "test-clients")
    return [
        Stage("reference-programs", niceness=0),
        Stage("client-programs", follows=("reference-programs",), niceness=0),
        Stage("configure", niceness=0),
        Stage("build-all", ("configure",), niceness=0),
        Stage("model", ("configure",)),
        # One build at a time, because a compiler needs up to 2 GiB.
        Stage("build-all-tsan", ("configure",), follows=("build-all",)),
        Stage("build-all-asan", ("configure",), follows=("build-all-tsan",)),
        Stage("lint", ("build-all",), follows=("build-all-asan",)),
        Stage("fuzz", ("build-all-asan",)),
        Stage("test", release, cores=first_cores),
        Stage("test-minio", release, after_test, second_cores, sample_interval=sample_interval),
        Stage("demo", release, after_test, second_cores),
        Stage("test-package", release, follows=("demo",), cores=second_cores),
        Stage("test-clients", (*release, "client-programs"), ("test-package",), second_cores),
        # Together, these two would need more than all cores.
        Stage(
            "test-sanitized-tsan",
            (*release, "build-all-tsan"),
            (*release_suites, "lint", "fuzz"),
            ALL_CORES,
            sample_interval=sample_interval,
        ),
        Stage(
            "test-sanitized-asan",
            (*release, "build-all-asan"),
            ("test-sanitized-tsan",),
            ALL_CORES,
            sample_interval=sample_interval,
        ),
    ]


def make_command(stage: Stage) -> list[str]:
    command = ["make", stage.target]
    if stage.cores is None:
        return ["nice", "-n", str(stage.niceness), *command]
    return ["taskset", "--cpu-list", ",".join(map(str, stage.cores)), *command]


def run_stage(stage: Stage, outcomes: dict[str, Future[Outcome]], start_time: float) -> Outcome:
    wait([outcomes[target] for target in stage.follows])
    if any(outcomes[target].result().status != "passed" for target in stage.requires):
        return Outcome("not run")
    start_s = time.monotonic() - start_time
    log_path = LOG_DIRECTORY / f"{stage.target}.log"
    pytest_options = f"--junitxml='{log_path.with_suffix('.xml')}'"
    pytest_options += f" --sample-interval={stage.sample_interval}"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            make_command(stage),
            stdout=log,
            stderr=subprocess.STDOUT,
            env={**os.environ, "PYTEST_ADDOPTS": pytest_options},
            # Linux divides the CPU among sessions, so the builds must not share one with tests.
            start_new_session=stage.cores is not None,
        )
    if stage.cores is not None:
        RUNNING_SESSIONS.add(process.pid)
    _, process.returncode, usage = os.wait4(process.pid, 0)
    RUNNING_SESSIONS.discard(process.pid)
    status = "FAILED" if process.returncode else "passed"
    end_s = time.monotonic() - start_time
    with OUTPUT_LOCK:
        print(log_path.read_text(errors="replace"), end="")
        print(f"make {stage.target} {status}: elapsed_s={end_s:.0f}", flush=True)
    return Outcome(status, start_s, end_s, usage.ru_utime + usage.ru_stime)


def print_summary(outcomes: dict[str, Outcome]) -> None:
    for target, outcome in outcomes.items():
        if outcome.status == "FAILED":
            lines = (LOG_DIRECTORY / f"{target}.log").read_text(errors="replace").splitlines()
            print(f"\nThe last lines of make {target}:", *lines[-20:], sep="\n")
    print(f"\n{'target':<22}{'status':<9}{'start_s':>8}{'end_s':>8}{'cpu_s':>8}")
    for target, outcome in outcomes.items():
        times = f"{outcome.start_s:8.0f}{outcome.end_s:8.0f}{outcome.cpu_s:8.0f}"
        print(f"{target:<22}{outcome.status:<9}{times}")


def stop_stages(signal_number: int, _frame: object) -> None:
    """A signal to this process group does not reach the stages that have their own session."""
    for session_id in RUNNING_SESSIONS.copy():
        os.killpg(session_id, signal_number)
    os._exit(128 + signal_number)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--complete", action="store_true", default=IS_LARGE_MACHINE)
    sample_interval = 1 if parser.parse_args().complete else SAMPLE_INTERVAL
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, stop_stages)
    LOG_DIRECTORY.mkdir(exist_ok=True)
    stages = list_stages(sample_interval)
    start_time = time.monotonic()
    futures: dict[str, Future[Outcome]] = {}
    with ThreadPoolExecutor(len(stages)) as pool:
        for stage in stages:
            futures[stage.target] = pool.submit(run_stage, stage, futures, start_time)
    outcomes = {target: future.result() for target, future in futures.items()}
    print_summary(outcomes)
    print(f"The suites of MinIO and the sanitizers had {sample_interval=}")
    return 0 if all(outcome.status == "passed" for outcome in outcomes.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
