#!/usr/bin/env python3
"""Combines the sources of a target into a few translation units.

Usage: unity_build.py OUTPUT_DIRECTORY SOURCE...
Writes the units, and prints their paths as a CMake list.

Most of a source's compile time goes to its headers, which a unit parses once. Unlike CMake's own
unity build, this one never combines two sources if a file-local name of one occurs in the other,
so no call can select another overload. The boundaries depend on the sources' names and not on
their number, so a new source leaves the other units in the compiler cache.
"""

import re
import sys
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
MEAN_RUN_LENGTH = 12
MAX_UNIT_LINE_COUNT = 2500

# clang-format puts each declaration of a namespace at the start of a line.
UNNAMED_NAMESPACE = re.compile(r"^namespace \{\n(.*?)^\}  // namespace$", re.MULTILINE | re.DOTALL)
DECLARED_NAME = re.compile(
    r"^(?:(?:struct|class|enum class|enum|concept) (\w+)"
    r"|(?!template|static_assert|using namespace|TEST|RC_|INSTANTIATE_)"
    r"[A-Za-z\[][^=\n]*?[ &*](\w+)(?:\(| =|\{|\[|;))",
    re.MULTILINE,
)
USING_DIRECTIVE = re.compile(r"^using (?:namespace|enum) (?!std::\w+_literals)(.+);", re.MULTILINE)
COMMENT_OR_STRING = re.compile(r'//.*|"(?:[^"\\\n]|\\.)*"')
UNQUALIFIED_NAME = re.compile(r"(?<![\w.])(?<!->)(?<!::)[A-Za-z_]\w*")


@dataclass(frozen=True)
class Source:
    path: Path
    line_count: int
    local_names: frozenset[str]
    used_names: frozenset[str]
    used_namespaces: frozenset[str]

    def conflicts_with(self, other: "Source") -> bool:
        return bool(
            self.local_names & other.used_names
            or other.local_names & self.used_names
            or self.used_namespaces != other.used_namespaces
        )


def read_source(path: Path) -> Source:
    text = path.read_text()
    code = COMMENT_OR_STRING.sub("", text)
    local_code = "".join(UNNAMED_NAMESPACE.findall(text))
    local_code += "".join(re.findall(r"^static .*\n", text, re.MULTILINE))
    return Source(
        path=path,
        line_count=text.count("\n"),
        local_names=frozenset("".join(names) for names in DECLARED_NAME.findall(local_code)),
        used_names=frozenset(UNQUALIFIED_NAME.findall(code)),
        used_namespaces=frozenset(USING_DIRECTIVE.findall(text)),
    )


def split_into_runs(paths: Iterable[Path]) -> Iterator[list[Path]]:
    run: list[Path] = []
    for path in sorted(paths):
        if run and zlib.crc32(path.name.encode()) % MEAN_RUN_LENGTH == 0:
            yield run
            run = []
        run.append(path)
    yield run


def group_sources(sources: Iterable[Source]) -> list[list[Source]]:
    """Adds each source to the first unit that has room and no conflict with it."""
    units: list[list[Source]] = []
    for source in sources:
        for unit in units:
            line_count = sum(member.line_count for member in (*unit, source))
            if line_count <= MAX_UNIT_LINE_COUNT and not any(map(source.conflicts_with, unit)):
                unit.append(source)
                break
        else:
            units.append([source])
    return units


def write_unit(output_directory: Path, unit: list[Source]) -> Path:
    """Relative paths let checkouts share the compiler cache."""
    text = "".join(f'#include "{source.path.relative_to(ROOT_DIRECTORY)}"\n' for source in unit)
    path = output_directory / f"{unit[0].path.parent.name}_{unit[0].path.name}"
    if not path.exists() or path.read_text() != text:
        path.write_text(text)
    return path


def main() -> None:
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True, exist_ok=True)
    unit_paths = [
        unit[0].path if len(unit) == 1 else write_unit(output_directory, unit)
        for run in split_into_runs(Path(argument).resolve() for argument in sys.argv[2:])
        for unit in group_sources(map(read_source, run))
    ]
    print(*unit_paths, sep=";")


if __name__ == "__main__":
    main()
