"""The benchmark scripts fail with the exit status and the log of a server that has ended."""

import os
import signal
import subprocess

import pytest
from support.cluster_supervisor import UnexpectedExitError, read_process_names, supervise_cluster
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.waiting import wait_until

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("tests a Python module")]
PROGRAM = BIN_DIRECTORY / "fenceline"


def run_load(directory, signal_numbers, allows_restarts):
    """Ends replica-1 with each signal in turn, and starts it again."""
    cluster_directory = directory / "cluster"
    with supervise_cluster(
        *(PROGRAM, cluster_directory, f"--host={choose_loopback_host()}", "--store-profile=fast"),
        *("--replicas=1", "--standbys=0", "--", "--io-threads=2", "--compute-threads=2"),
        log_directory=directory / "logs",
        allows_restarts=allows_restarts,
    ):
        for signal_number in signal_numbers:
            names = read_process_names(cluster_directory)
            (process_id,) = (key for key, name in names.items() if name == "replica-1")
            os.kill(process_id, signal_number)
            wait_until(lambda path=f"/proc/{process_id}": not os.path.exists(path))
            subprocess.check_call(
                [PROGRAM, "cluster", "start-node", f"--dir={cluster_directory}", "replica-1"]
            )


def read_exit_statuses(directory):
    lines = (directory / "logs/exit-statuses.txt").read_text().splitlines()
    return sorted(line.partition(",")[0].replace(" ended with exit_status", "") for line in lines)


def test_accepts_one_kill_with_a_restart(tmp_path):
    run_load(tmp_path, [signal.SIGKILL], True)
    assert read_exit_statuses(tmp_path) == [
        "candidate-1=0",
        "replica-1=-9",
        "replica-1=0",
        "store=0",
    ]


@pytest.mark.parametrize(
    ("signal_numbers", "allows_restarts", "exit_status"),
    [
        ([signal.SIGKILL], False, -9),
        ([signal.SIGKILL, signal.SIGKILL], True, -9),
        ([signal.SIGUSR2], True, -12),
        ([signal.SIGTERM], True, 0),
    ],
)
def test_reports_any_other_exit(tmp_path, capsys, signal_numbers, allows_restarts, exit_status):
    with pytest.raises(UnexpectedExitError, match=f"^replica-1 ended with {exit_status=},"):
        run_load(tmp_path, signal_numbers, allows_restarts)
    assert f"replica-1={exit_status}" in read_exit_statuses(tmp_path)
    assert "ready: listen=" in (tmp_path / "logs/replica-1.log").read_text()
    assert "ready: listen=" in capsys.readouterr().err
