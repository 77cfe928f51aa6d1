"""Runs the profile month-end of fenceline-bench at a reduced size."""

import json
import subprocess

from support.programs import BIN_DIRECTORY

DATA_OPTIONS = ["--seed=1", "--tables=6", "--months=14", "--rows=40000", "--load-connections=4"]
CLIENT_OPTIONS = ["--rate=50", "--threads=1", "--connections=4", "--store-profile=fast"]
RUN_OPTIONS = [
    *("--warm-up-queries=200", "--steady=1", "--peak=1", "--ramp=0.5", "--peak-rate=50"),
    *("--correction-rate=2", "--report-rate=5", "--overtime=120", *CLIENT_OPTIONS),
]


def get_report(*arguments, profile="month-end", expected_status=0):
    command = [BIN_DIRECTORY / "fenceline-bench", f"--profile={profile}", "--json", *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr + result.stdout[:4000]
    return json.loads(result.stdout)
