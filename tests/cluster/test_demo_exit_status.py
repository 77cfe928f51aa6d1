"""`scripts/demo` on a real cluster, with a stub for the benchmark."""

import subprocess

import pytest
from support.cluster import ENVIRONMENT
from support.programs import BIN_DIRECTORY, ROOT_DIRECTORY, choose_loopback_host

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("tests a shell script")]

#: Gives `cluster up` its own address, and prints a status in which no replica's probe timed out.
PROGRAM_WRAPPER = """
[ "$2" = up ] || exec "{program}" "$@"
status=$("{program}" "$@" --host {host} -- --io-threads=2 --compute-threads=2)
until [ "$(echo "$status" | grep -c ' replica ')" = 3 ]; do
  status=$("{program}" cluster status --dir "$4")
done
echo "$status"
"""


def write_script(path, content):
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/sh -e\n{content}\n")
    path.chmod(0o755)


def test_fails_if_a_replica_dies_although_the_benchmark_passes(tmp_path):
    wrapper = PROGRAM_WRAPPER.format(
        program=BIN_DIRECTORY / "fenceline", host=choose_loopback_host()
    )
    write_script(tmp_path / "bin/fenceline", wrapper)
    write_script(
        tmp_path / "bin/fenceline-bench",
        f"kill -KILL $(awk '{{ print $1; exit }}' '{tmp_path}/demo/replica-2/pid')",
    )
    result = subprocess.run(
        [ROOT_DIRECTORY / "scripts/demo", tmp_path], env=ENVIRONMENT, capture_output=True, text=True
    )
    assert result.returncode == 1, result.stderr
    assert "FAILED: replica-2 ended with exit_status=-9" in result.stderr
