"""Runs `fenceline import` and `fenceline export`, and DuckDB as another reader and writer."""

import os
import subprocess

from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY


def run_duckdb(sql):
    command = [REFERENCE_BIN_DIRECTORY / "duckdb", "-csv", "-noheader", "-c", sql]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def run_transfer_command(dsn, directory, *arguments, stderr=subprocess.PIPE):
    """Returns the completed process."""
    return subprocess.run(
        [BIN_DIRECTORY / "fenceline", *arguments],
        env={**os.environ, "FENCELINE_DSN": dsn},
        cwd=directory,
        stdout=subprocess.PIPE,
        stderr=stderr,
        text=True,
    )
