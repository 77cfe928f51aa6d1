#!/usr/bin/env python3
"""Runs clang-tidy on every .cpp file, or on the given ones.

It checks the units of the unity build, so each header is parsed once for several sources. A unit
that has passed is skipped until one of its inputs changes.
"""

import argparse
import dataclasses
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from unity_build import ROOT_DIRECTORY, group_sources, read_source

DEPENDENCY_DIRECTORY = (ROOT_DIRECTORY / ".deps").resolve()
TOOLCHAIN_DIRECTORY = DEPENDENCY_DIRECTORY / "toolchain"
CACHE_DIRECTORY = DEPENDENCY_DIRECTORY / "clang-tidy-cache"
# The toolchain determines the libraries' headers. The name of DuckDB's directory has its patches.
SHARED_INPUTS = [
    ROOT_DIRECTORY / ".clang-tidy",
    TOOLCHAIN_DIRECTORY / ".installed.yml",
    Path(__file__),
]
INCLUDE = re.compile(r'^\s*#\s*include "(.+)"', re.MULTILINE)
USING_DECLARATION = re.compile(r"^\s*(?:using [\w:]+::|namespace (?=\w+ =))(\w+)", re.MULTILINE)


@dataclasses.dataclass(frozen=True)
class Unit:
    sources: tuple[Path, ...]
    compiler_arguments: tuple[str, ...]


def split_by_using_declarations(paths: list[Path]) -> Iterator[tuple[Path, ...]]:
    """Another source's use of the same name would hide an unused declaration."""
    declared_names = {path: set(USING_DECLARATION.findall(path.read_text())) for path in paths}
    all_declared_names = set().union(*declared_names.values())
    sources = []
    for source in map(read_source, paths):
        # A qualified use hides it too.
        mentioned_names = all_declared_names.intersection(re.split(r"\W+", source.path.read_text()))
        sources.append(
            dataclasses.replace(
                source,
                local_names=source.local_names | declared_names[source.path],
                used_names=source.used_names | mentioned_names,
            )
        )
    for group in group_sources(sources):
        yield tuple(source.path for source in group)


def list_units(build_directory: Path, selected_paths: set[Path]) -> list[Unit]:
    units = []
    remaining_paths = set(selected_paths)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        paths = [Path(entry["file"]).resolve()]
        if paths[0].is_relative_to(build_directory / "unity"):
            paths = [ROOT_DIRECTORY / name for name in INCLUDE.findall(paths[0].read_text())]
        paths = [path for path in paths if path in remaining_paths]
        remaining_paths.difference_update(paths)
        arguments = shlex.split(entry["command"])
        arguments = arguments[1 : arguments.index("-o")]
        arguments = [word for word in arguments if word != "-fno-reorder-blocks-and-partition"]
        units += [Unit(group, tuple(arguments)) for group in split_by_using_declarations(paths)]
    if remaining_paths:
        sys.exit(f"no target of {build_directory} compiles {sorted(map(str, remaining_paths))}")
    return units


@functools.cache
def list_included_files(path: Path, build_directory: Path) -> list[Path]:
    directories = [path.parent, *(ROOT_DIRECTORY / name for name in ("src", "tools", "tests"))]
    candidates = [
        directory / name
        for name in INCLUDE.findall(path.read_text())
        for directory in (*directories, build_directory / "generated")
    ]
    return [candidate.resolve() for candidate in candidates if candidate.is_file()]


def compute_cache_key(unit: Unit, build_directory: Path) -> str:
    inputs = list(unit.sources)
    for path in inputs:
        inputs += [
            item for item in list_included_files(path, build_directory) if item not in inputs
        ]
    description = repr(unit).replace(str(build_directory), "").replace(str(ROOT_DIRECTORY), "")
    digest = hashlib.sha256(description.encode())
    for input_path in (*SHARED_INPUTS, *inputs):
        digest.update(hashlib.sha256(input_path.read_bytes()).digest())
    return digest.hexdigest()


def run_clang_tidy(path: Path, unit: Unit) -> subprocess.CompletedProcess[str]:
    command = [
        *(TOOLCHAIN_DIRECTORY / "bin/clang-tidy", "--quiet", path),
        f"--config-file={ROOT_DIRECTORY / '.clang-tidy'}",
        *("--", *unit.compiler_arguments, "-w", "--target=x86_64-conda-linux-gnu"),
        *(f"-iquote{source.parent}" for source in unit.sources),
        f"--sysroot={TOOLCHAIN_DIRECTORY}/x86_64-conda-linux-gnu/sysroot",
        f"--gcc-toolchain={TOOLCHAIN_DIRECTORY}",
    ]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


def check_concatenation(unit: Unit) -> bool:
    """Some checks read only the main file, so the sources are concatenated instead of included."""
    with tempfile.NamedTemporaryFile("w", suffix=".cpp") as file:
        # A macro directive restarts readability-duplicate-include.
        separator = "#define NEXT_SOURCE\n"
        file.write(separator.join(path.read_text() for path in unit.sources))
        file.flush()
        return run_clang_tidy(Path(file.name), unit).returncode == 0


def check_unit(unit: Unit, build_directory: Path) -> bool:
    """Prints the findings, with their positions in the original sources."""
    cache_entry = CACHE_DIRECTORY / compute_cache_key(unit, build_directory)
    if cache_entry.exists():
        return True
    if len(unit.sources) == 1 or not check_concatenation(unit):
        results = [run_clang_tidy(path, unit) for path in unit.sources]
        if failures := [result.stdout + result.stderr for result in results if result.returncode]:
            print(*failures, sep="", end="", flush=True)
            return False
    cache_entry.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path)
    parser.add_argument("--build-directory", type=Path, default=ROOT_DIRECTORY / "build")
    parser.add_argument("--jobs", type=int, default=os.process_cpu_count())
    options = parser.parse_args()
    build_directory = options.build_directory.resolve()
    tracked_names = subprocess.check_output(["git", "ls-files", "*.cpp"], cwd=ROOT_DIRECTORY)
    paths = options.files or [ROOT_DIRECTORY / name for name in tracked_names.decode().split()]
    units = list_units(build_directory, {path.resolve() for path in paths})
    CACHE_DIRECTORY.mkdir(exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(lambda unit: check_unit(unit, build_directory), units))
    print(f"clang-tidy: file_count={len(paths)} failed_unit_count={outcomes.count(False)}")
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
