"""The location of the programs under test."""

import os
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("FENCELINE_BIN_DIRECTORY", REPOSITORY_DIRECTORY / "build/bin"))
