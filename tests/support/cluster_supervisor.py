"""Runs a command beside a local cluster, and keeps the log and the exit status of each process.

Clients retry on other servers, so a load run can pass although a server has ended. The exit status
is 1 in that case, and otherwise that of the command.
"""

import argparse
import collections
import contextlib
import ctypes
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
POLL_INTERVAL_S = 0.1
#: Holds most of a sanitizer's report.
PRINTED_LOG_SIZE = 8000


class UnexpectedExitError(Exception):
    pass


def adopt_orphaned_processes():
    """Makes this process the parent of detached servers, so that it gets their exit statuses."""
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0


def read_process_names(directory):
    """Returns the name of each node's latest process, by process ID."""
    paths = directory.glob("*/pid")
    return {int(line): path.parent.name for path in paths for line in path.read_text().split()[:1]}


def copy_logs(directory, log_directory=None):
    """Returns `log_directory`, which is by default a new one that nothing deletes."""
    log_directory = log_directory or Path(tempfile.mkdtemp(prefix="fenceline-logs-"))
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in directory.glob("*/output.log"):
        shutil.copy(path, log_directory / f"{path.parent.name}.log")
    return log_directory


class ExitRecorder:
    """Collects the exit statuses of the processes that start in `directory` from now on."""

    def __init__(self, directory):
        self.directory = directory
        self.ignored_process_ids = set(read_process_names(directory))
        self.process_names = {}
        self.exits = []

    def collect_exits(self, is_stopped=False):
        """With `is_stopped`, waits for every process, and expects the exit status 0."""
        self.process_names |= read_process_names(self.directory)
        for process_id in self.process_names.keys() - self.ignored_process_ids:
            try:
                ended_id, wait_status = os.waitpid(process_id, 0 if is_stopped else os.WNOHANG)
            except ChildProcessError:
                continue  # Its parent is still the command that has started it.
            if ended_id != 0:
                self.record_exit(process_id, os.waitstatus_to_exitcode(wait_status), is_stopped)

    def record_exit(self, process_id, exit_status, is_stopped):
        self.ignored_process_ids.add(process_id)
        name = self.process_names[process_id]
        line = f"{name} ended with {exit_status=}, pid={process_id}, time={time.strftime('%T')}"
        self.exits.append((name, exit_status, is_stopped, line))

    def find_failures(self, killed_names, allows_restarts):
        """Returns the line of each node's first unexpected exit, by name."""
        process_counts = collections.Counter(name for name, *_ in self.exits)
        restarted_names = (name for name, count in process_counts.items() if count > 1)
        killable_names = {*killed_names, *(restarted_names if allows_restarts else ())}
        failures = {}
        for name, exit_status, is_stopped, line in self.exits:
            if exit_status == -signal.SIGKILL and name in killable_names:
                killable_names.remove(name)
            elif exit_status != 0 or not is_stopped:
                failures.setdefault(name, line)
        return failures

    @contextlib.contextmanager
    def poll_in_background(self):
        """A restart replaces a node's process ID, so one look at the end would miss its exit."""
        stop_event = threading.Event()

        def poll_exits():
            while not stop_event.wait(POLL_INTERVAL_S):
                self.collect_exits()

        thread = threading.Thread(target=poll_exits)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()
            self.collect_exits()

    def report_exits(self, failures, log_directory):
        if log_directory is None and not failures:
            return
        log_directory = copy_logs(self.directory, log_directory)
        (log_directory / "exit-statuses.txt").write_text(
            "".join(f"{line}\n" for *_, line in self.exits)
        )
        for name in failures:
            log = (log_directory / f"{name}.log").read_text(errors="replace")
            print(f"--- {name}\n{log[-PRINTED_LOG_SIZE:]}", file=sys.stderr)
        if failures:
            summary = "; ".join(failures.values())
            raise UnexpectedExitError(f"{summary}. The logs are in {log_directory}")


@contextlib.contextmanager
def supervise_cluster(
    program, directory, *up_options, log_directory=None, killed_names=(), allows_restarts=False
):
    """Runs `fenceline cluster up` on entry, and `down` on exit.

    Raises UnexpectedExitError if a process ends in between, or does not stop with the exit status
    0. Each node of `killed_names` may end once by SIGKILL, and with `allows_restarts`, so may one
    that is started again. A signal is a negative status. Without `log_directory`, only a failure
    keeps the logs.
    """
    adopt_orphaned_processes()
    recorder = ExitRecorder(directory)

    def run_command(name, *options):
        subprocess.check_output([program, "cluster", name, "--dir", directory, *options])

    try:
        with recorder.poll_in_background():
            run_command("up", "--detach", *up_options)
            yield
    finally:
        if (directory / "cluster.json").exists():
            run_command("down")
            recorder.collect_exits(is_stopped=True)
            recorder.report_exits(
                recorder.find_failures(killed_names, allows_restarts), log_directory
            )


def run_program():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the path of fenceline")
    parser.add_argument("directory", type=Path, help="of the cluster")
    parser.add_argument("--up-options", type=shlex.split, default=[], help="in one argument")
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument("--killed", action="append", default=[], help="a node that gets SIGKILL")
    parser.add_argument("command", nargs="+", help="after --")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with supervise_cluster(
            *(arguments.program, arguments.directory, *arguments.up_options),
            log_directory=arguments.log_directory,
            killed_names=arguments.killed,
        ):
            return subprocess.call(arguments.command)
    except (UnexpectedExitError, subprocess.CalledProcessError) as error:
        return f"FAILED: {error}"


if __name__ == "__main__":
    sys.exit(run_program())
