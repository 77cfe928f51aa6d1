"""Locates the programs under test and the reference programs, and isolates their environment."""

import os
import random
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[2]
BIN_DIRECTORY = Path(os.environ.get("FENCELINE_BIN_DIRECTORY", ROOT_DIRECTORY / "build/bin"))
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


def choose_loopback_host():
    """Returns a loopback address of its own, so that parallel tests never compete for a port."""
    return "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
