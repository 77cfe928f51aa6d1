"""Runs the Makefile's checks side by side, each as soon as its prerequisites have ended.

Tests with servers depend on timing, so the suites of the release build share no core with
another suite. Other builds, lint and the fuzzers have a low priority,
and use the time that those suites leave on any core. A sanitizer's suite has the machine to itself.
"""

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
# With fewer cores, the stages run in sequence, each on all cores.
IS_CONCURRENT = len(ALL_CORES) >= 16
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


@dataclass(frozen=True)
class Outcome:
    status: str
    start_s: float = 0
    end_s: float = 0
    cpu_s: float = 0


def list_stages() -> list[Stage]:
    """Each stage names only earlier ones."""
    split_index = len(ALL_CORES) * 7 // 16
    first_cores, second_cores = ALL_CORES[:split_index], ALL_CORES[split_index:]
    release = ("build-all", "reference-programs")
    release_suites = ("test", "test-minio", "test-clients")
    return [
        Stage("reference-programs", niceness=0),
        Stage("client-programs", follows=("reference-programs",), niceness=0),
        Stage("configure", niceness=0),
        Stage("build-all", ("configure",), niceness=0),
        Stage("model", ("configure",)),
        Stage("build-all-tsan"),
        Stage("build-all-asan", ("configure",), follows=("build-all",)),
        Stage("lint", ("build-all",), follows=("build-all-asan", "build-all-tsan")),
        Stage("fuzz", ("build-all-asan",)),
        Stage("test", release, cores=first_cores),
        Stage("test-minio", release, cores=second_cores),
        Stage("demo", release, cores=second_cores),
        Stage("test-package", release, follows=("demo",), cores=second_cores),
        Stage("test-clients", (*release, "client-programs"), ("test-package",), second_cores),
        # Together, these two would need more than all cores.
        Stage(
            "test-sanitized-tsan",
            (*release, "build-all-tsan"),
            (*release_suites, "lint"),
            ALL_CORES,
        ),
        Stage(
            "test-sanitized-asan", (*release, "build-all-asan"), ("test-sanitized-tsan",), ALL_CORES
        ),
    ]


def make_command(stage: Stage) -> list[str]:
    command = ["make", stage.target]
    if not IS_CONCURRENT:
        return command
    if stage.cores is None:
        return ["nice", "-n", str(stage.niceness), *command]
    # A test worker mostly waits, so JOBS stays that of the whole machine.
    core_list = ",".join(map(str, stage.cores))
    return ["taskset", "--cpu-list", core_list, *command, f"JOBS={len(ALL_CORES)}"]


def run_stage(stage: Stage, outcomes: dict[str, Future[Outcome]], start_time: float) -> Outcome:
    wait([outcomes[target] for target in stage.follows])
    if any(outcomes[target].result().status != "passed" for target in stage.requires):
        return Outcome("not run")
    start_s = time.monotonic() - start_time
    log_path = LOG_DIRECTORY / f"{stage.target}.log"
    report_option = f"--junitxml='{log_path.with_suffix('.xml')}'"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            make_command(stage),
            stdout=log,
            stderr=subprocess.STDOUT,
            env={**os.environ, "PYTEST_ADDOPTS": report_option},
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
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, stop_stages)
    LOG_DIRECTORY.mkdir(exist_ok=True)
    stages = list_stages()
    start_time = time.monotonic()
    futures: dict[str, Future[Outcome]] = {}
    with ThreadPoolExecutor(len(stages) if IS_CONCURRENT else 1) as pool:
        for stage in stages:
            futures[stage.target] = pool.submit(run_stage, stage, futures, start_time)
    outcomes = {target: future.result() for target, future in futures.items()}
    print_summary(outcomes)
    return 0 if all(outcome.status == "passed" for outcome in outcomes.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
