#!/usr/bin/env python3
"""Checks that module dependencies point one way.

A module links only modules above it in docs/internals/architecture.md, and includes only
headers of the modules that it links, directly or through their PUBLIC dependencies.
The emulator and the load generator include only `common`, so that they share no defect with
the code that they check. Only `sql/engine` includes DuckDB's headers.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

INCLUDE_PATTERN = re.compile(r'^(?:#include|import) "([^"]+)"', re.MULTILINE)


def read_module_order(root: Path) -> list[str]:
    section = (
        (root / "docs/internals/architecture.md")
        .read_text()
        .split("## Modules")[1]
        .split("\n## ")[0]
    )
    cells = [line.split("|")[1] for line in section.splitlines() if line.startswith("| `")]
    return [module for cell in cells for module in re.findall(r"`(.+?)`", cell)]


def read_link_dependencies(root: Path) -> dict[str, dict[str, str]]:
    """Maps each module to the modules that it links, each with PUBLIC or PRIVATE."""
    modules = {}
    arguments = {}
    for path in (root / "src").rglob("CMakeLists.txt"):
        if call := re.search(r"fenceline_add_library\((\w+)([^)]*)", path.read_text()):
            module = modules[f"fenceline_{call[1]}"] = str(path.parent.relative_to(root / "src"))
            arguments[module] = call[2].split()
    dependencies: dict[str, dict[str, str]] = {module: {} for module in arguments}
    for module, words in arguments.items():
        scope = ""
        for word in words:
            if word in ("PUBLIC", "PRIVATE", "TEST"):
                scope = word
            elif word in modules and scope != "TEST":
                dependencies[module][modules[word]] = scope
    return dependencies


def find_violations(root: Path) -> Iterator[str]:
    order = read_module_order(root)
    dependencies = read_link_dependencies(root)
    if unmatched := dependencies.keys() ^ set(order):
        yield f"docs/internals/architecture.md and src/ disagree on the modules {sorted(unmatched)}"
        return
    exported: dict[str, set[str]] = {}
    for module in order:
        visible = {module}
        public = {module}
        for dependency, scope in dependencies[module].items():
            if dependency not in exported:
                yield f"{module} links {dependency}, below it in docs/internals/architecture.md"
            visible |= exported.get(dependency, set())
            if scope == "PUBLIC":
                public |= exported.get(dependency, set())
        exported[module] = public
        prefixes = tuple(f"{name}/" for name in visible)
        for path in sorted((root / "src" / module).rglob("*.*")):
            for header in INCLUDE_PATTERN.findall(path.read_text()):
                if not header.startswith(prefixes):
                    yield f"{path.relative_to(root)}: {module} does not link the module of {header}"


def find_duckdb_violations(root: Path) -> Iterator[str]:
    for path in sorted([*(root / "src").rglob("*.*"), *(root / "tools").rglob("*.*")]):
        if "#include <duckdb" in path.read_text() and root / "src/sql/engine" not in path.parents:
            yield f"{path.relative_to(root)}: only sql/engine may include DuckDB's headers"


def find_tool_violations(root: Path) -> Iterator[str]:
    """Skips subdirectories: tools/bench/archive writes the stored format directly."""
    for path in sorted((root / "tools").glob("*/*.*")):
        for header in INCLUDE_PATTERN.findall(path.read_text()):
            if not header.startswith(("common/", f"{path.parent.name}/")):
                yield f"{path.relative_to(root)}: a tool must not include {header}"


if __name__ == "__main__":
    repository = Path(__file__).resolve().parent.parent
    checks = (find_violations, find_duckdb_violations, find_tool_violations)
    sys.exit("\n".join(violation for check in checks for violation in check(repository)) or None)
