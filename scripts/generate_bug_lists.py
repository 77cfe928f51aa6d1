#!/usr/bin/env python3
"""Generates the lists of bugs from the headers of journal/bugs/bug-ID-slug.md.

It writes journal/bugs.md, docs/known-issues.md and the README's section "Known issues". It fails
for an invalid header, a repeated ID, a missing test file or a broken relative link.

    # ID: title

    - State: fixed | partly fixed | open | not a bug
    - Test: `tests/...`, or why there is none
    - Change: what users notice of the fix (optional)
    - Priority: 1 | 2 | 3 (unless fixed)
    - Workaround: what to do (unless fixed)

The title of an unfixed bug describes what remains of it.
"""

import collections
import os
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

BUG_DIRECTORY = "journal/bugs"
OPEN_STATES = ("open", "partly fixed")
CLOSED_STATES = ("fixed", "not a bug")
PRIORITIES = {
    "1": "Lost data, a wrong answer in ordinary use, a security hole, a crash, or an outage after "
    "an ordinary fault",
    "2": "Any other wrong answer, an erased value that survives, a hang, or unbounded memory",
    "3": "A false error, a small difference from PostgreSQL, or another broken promise",
}
GENERATED_NOTE = f"<!-- Generated from {BUG_DIRECTORY}/ by scripts/generate_bug_lists.py. -->"

TITLE_PATTERN = re.compile(r"# ([A-Z]\d+(?:, [A-Z]\d+)*): (.+)")
FIELD_PATTERN = re.compile(r"^- ([A-Za-z ]+): (.+(?:\n +.+)*)", re.MULTILINE)
TEST_PATH_PATTERN = re.compile(r"(?<![\w/])tests/[\w./-]*\w")
LINK_PATTERN = re.compile(r"(?<=\]\()(?!\w+:)([^)#\s]+)(?=[^)\s]*\))")
CODE_PATTERN = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
README_SECTION_PATTERN = re.compile(r"(?<=^## Known issues\n).*?(?=^## )", re.MULTILINE | re.DOTALL)


class HeaderError(ValueError):
    pass


@dataclass(frozen=True)
class Bug:
    file_name: str
    ids: list[str]
    title: str
    fields: dict[str, str]

    def is_open(self) -> bool:
        return self.fields["State"] in OPEN_STATES


def parse_bug(path: Path) -> Bug:
    title_line, header, *_ = [*path.read_text().split("\n\n"), ""]
    title = TITLE_PATTERN.fullmatch(title_line)
    if not title or not path.name.startswith(f"bug-{title[1].split(', ')[0]}-"):
        raise HeaderError(f'{path.name}: expected "# ID: title" with its ID, and an empty line')
    fields = {name: " ".join(value.split()) for name, value in FIELD_PATTERN.findall(header)}
    if fields.get("State") not in OPEN_STATES + CLOSED_STATES:
        raise HeaderError(f"{path.name}: State must be one of {OPEN_STATES + CLOSED_STATES}")
    bug = Bug(path.name, title[1].split(", "), title[2], fields)
    for name in ("Test", "Priority", "Workaround") if bug.is_open() else ("Test",):
        if name not in fields:
            raise HeaderError(f'{path.name}: the header lacks "- {name}:"')
    if bug.is_open() and fields["Priority"] not in PRIORITIES:
        raise HeaderError(f"{path.name}: Priority must be one of {tuple(PRIORITIES)}")
    return bug


def read_bugs(root: Path) -> list[Bug]:
    """Returns them in the order of their IDs."""
    bugs = [parse_bug(path) for path in (root / BUG_DIRECTORY).glob("*.md")]
    return sorted(bugs, key=lambda bug: (bug.ids[0][0], int(bug.ids[0][1:]), bug.file_name))


def list_open_bugs(bugs: list[Bug], priority: str) -> list[Bug]:
    return [bug for bug in bugs if bug.is_open() and bug.fields["Priority"] == priority]


def rebase_links(text: str, directory: str) -> str:
    """Makes the relative links in the `text` of a bug's file relative to `directory`."""
    return LINK_PATTERN.sub(
        lambda link: os.path.relpath(f"{BUG_DIRECTORY}/{link[1]}", directory), text
    )


def format_link(bug: Bug) -> str:
    return f"[{', '.join(bug.ids)}]({bug.file_name})"


def format_table(headings: list[str], rows: list[list[str]], directory: str) -> str:
    lines = ["| " + " | ".join(headings) + " |", "|---" * len(headings) + "|"]
    for row in rows:
        cells = (re.sub(r"(?<!\\)\|", r"\\|", rebase_links(cell, directory)) for cell in row)
        lines.append("| " + " | ".join(cells) + " |")
    return "\n".join(lines)


def format_journal_list(bugs: list[Bug]) -> str:
    open_rows = [
        [format_link(bug), bug.title, priority, bug.fields["State"], bug.fields["Test"]]
        for priority in PRIORITIES
        for bug in list_open_bugs(bugs, priority)
    ]
    paragraphs = [
        "# Bugs",
        GENERATED_NOTE,
        "Every known bug. Its file has the cause and the test. "
        "[The promises](promises.md) that they break have IDs too, and "
        "[the known issues](../docs/known-issues.md) define the priorities.",
        "## Open",
        format_table(["ID", "Bug", "Priority", "State", "Test"], open_rows, "journal"),
    ]
    for state in CLOSED_STATES:
        rows = [[format_link(bug), bug.title] for bug in bugs if bug.fields["State"] == state]
        paragraphs += [f"## {state.capitalize()}", format_table(["ID", "Bug"], rows, "journal")]
    return "\n\n".join(paragraphs) + "\n"


def format_known_issues(bugs: list[Bug]) -> str:
    paragraphs = [
        "# Known issues",
        GENERATED_NOTE,
        "Each ID links to the cause and the test. [Guarantees](guarantees.md#limits) lists the "
        "limits that follow from the design, and the "
        "[SQL reference](sql-reference.md#not-supported) lists the unsupported features.",
    ]
    for priority, meaning in PRIORITIES.items():
        rows = [
            [format_link(bug), bug.title, bug.fields["Workaround"].removesuffix(".")]
            for bug in list_open_bugs(bugs, priority)
        ]
        table = format_table(["ID", "What happens", "What to do"], rows, "docs")
        paragraphs += [f"## Priority {priority}", f"{meaning}.", table if rows else "None is open."]
    return "\n\n".join(paragraphs) + "\n"


def format_readme_section(bugs: list[Bug]) -> str:
    items = [
        f"- {', '.join(bug.ids)}: {rebase_links(bug.title, '.')}."
        for bug in list_open_bugs(bugs, "1") + list_open_bugs(bugs, "2")
    ]
    if minor_ids := [bug_id for bug in list_open_bugs(bugs, "3") for bug_id in bug.ids]:
        items.append(f"- Of lower priority: {', '.join(minor_ids)}.")
    introduction = (
        "The worst come first. [Known issues](docs/known-issues.md) describes each, with its "
        "workaround."
    )
    return "\n" + "\n\n".join([GENERATED_NOTE, introduction, "\n".join(items)]) + "\n\n"


def generate_lists(root: Path, bugs: list[Bug]) -> dict[str, str]:
    """Returns the text of each file by its path in `root`."""
    readme = (root / "README.md").read_text()
    return {
        "journal/bugs.md": format_journal_list(bugs),
        "docs/known-issues.md": format_known_issues(bugs),
        "README.md": README_SECTION_PATTERN.sub(lambda _: format_readme_section(bugs), readme),
    }


def find_repeated_ids(bugs: list[Bug]) -> Iterator[str]:
    counts = collections.Counter(bug_id for bug in bugs for bug_id in bug.ids)
    return (f"{bug_id} has {count} files" for bug_id, count in counts.items() if count > 1)


def find_missing_tests(root: Path, bugs: list[Bug]) -> Iterator[str]:
    for bug in bugs:
        for path in TEST_PATH_PATTERN.findall(bug.fields["Test"]):
            if not (root / path).exists():
                yield f"{bug.file_name}: the test {path} does not exist"


def find_broken_links(root: Path) -> Iterator[str]:
    for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md"):
        for path in sorted(root.glob(pattern)):
            for target in LINK_PATTERN.findall(CODE_PATTERN.sub("", path.read_text())):
                if not (path.parent / target).exists():
                    yield f"{path.relative_to(root)}: the link target {target} does not exist"


def main() -> int:
    root = Path(__file__).resolve().parent.parent
    try:
        bugs = read_bugs(root)
    except HeaderError as error:
        print(error, file=sys.stderr)
        return 1
    for path, text in generate_lists(root, bugs).items():
        (root / path).write_text(text)
    errors = [*find_repeated_ids(bugs), *find_missing_tests(root, bugs), *find_broken_links(root)]
    for message in errors:
        print(message, file=sys.stderr)
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
