"""Locates the programs under test and the reference programs, and isolates their environment."""

import contextlib
import errno
import os
import random
import socket
import subprocess
import threading
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[2]
BIN_DIRECTORY = Path(os.environ.get("FENCELINE_BIN_DIRECTORY", ROOT_DIRECTORY / "build/bin"))
JDBC_DRIVER = os.environ.get("JDBC_DRIVER", "/usr/share/java/postgresql.jar")
REFERENCE_BIN_DIRECTORY = (ROOT_DIRECTORY / ".deps/reference/bin").resolve()

# The programs inherit the environment, where the user's settings describe another store.
for variable in list(os.environ):
    if variable.startswith("AWS_") or variable.lower().endswith("_proxy"):
        del os.environ[variable]
os.environ |= {
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AWS_EC2_METADATA_DISABLED": "true",
}


def generate_loopback_hosts():
    """An abstract socket reserves each /24 network for this process until it exits."""
    with contextlib.ExitStack() as reservations:
        while True:
            network = "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))
            reservation = reservations.enter_context(socket.socket(socket.AF_UNIX))
            try:
                reservation.bind(f"\0fenceline-tests-{network}")
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                yield from (f"{network}.{index}" for index in range(1, 255))


LOOPBACK_HOSTS = generate_loopback_hosts()
LOOPBACK_HOSTS_LOCK = threading.Lock()


def choose_loopback_host():
    """Returns a loopback address of its own, so that parallel tests never compete for a port."""
    with LOOPBACK_HOSTS_LOCK:
        return next(LOOPBACK_HOSTS)


def make_history_environment(serve_options):
    """A test that sets --retention awaits collection, so by default its servers keep no history."""
    sets_retention = any(str(option).startswith("--retention") for option in serve_options)
    return {"FENCELINE_HISTORY_RETENTION": "0"} if sets_retention else {}


def run_reference_program(name, *arguments, script=None):
    command = [REFERENCE_BIN_DIRECTORY / name, *arguments]
    result = subprocess.run(command, input=script, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, ""), result.stderr
    return result.stdout
