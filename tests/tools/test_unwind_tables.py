"""An exception can unwind every function of the programs."""

import re
import subprocess

import pytest
from support.programs import BIN_DIRECTORY

pytestmark = pytest.mark.uninstrumented(reason="examines the code that GCC generates")


def find_duckdb_library():
    libraries = subprocess.check_output(["ldd", BIN_DIRECTORY / "fenceline"], text=True)
    return re.search(r"libfenceline_duckdb\S* => (\S+)", libraries)[1]


def test_no_two_unwind_entries_start_at_the_same_address():
    for path in (BIN_DIRECTORY / "fenceline", find_duckdb_library()):
        command = ["x86_64-conda-linux-gnu-readelf", "--debug-dump=frames", path]
        addresses = re.findall(r"pc=(\w+)\.\.", subprocess.check_output(command, text=True))
        assert len(addresses) == len(set(addresses)) > 0, path
