"""Runs the commands of docs/getting-started.md, and expects the output that it shows."""

import os
import re
import subprocess

from support.programs import (
    BIN_DIRECTORY,
    REFERENCE_BIN_DIRECTORY,
    ROOT_DIRECTORY,
    choose_loopback_host,
)


def test_commands_print_the_documented_output(tmp_path):
    page = (ROOT_DIRECTORY / "docs/getting-started.md").read_text()
    script, expected_output = (
        "".join(re.findall(f"```{language}\n(.*?)```", page, re.DOTALL))
        for language in ("sh", "text")
    )
    # An address of its own, and a lease that outlasts a pause on a loaded machine.
    options = f"--detach --host {choose_loopback_host()} -- --lease-period=20s --compute-threads=2"
    script = "trap 'fenceline cluster down --dir cluster' ERR\n" + script.replace(
        "--detach", options
    )
    path = os.pathsep.join(map(str, [BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY, os.environ["PATH"]]))
    result = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=tmp_path,
        env={**os.environ, "PATH": path, "HOME": tmp_path},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    assert expected_output in re.sub(" +\n", "\n", result.stdout)
