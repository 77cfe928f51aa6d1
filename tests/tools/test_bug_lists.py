"""The lists of bugs agree with the bugs' files. scripts/generate_bug_lists.py updates them."""

import runpy
from pathlib import Path
from types import SimpleNamespace

import pytest

pytestmark = pytest.mark.uninstrumented(reason="runs no program")

ROOT = Path(__file__).resolve().parents[2]
generator = SimpleNamespace(**runpy.run_path(str(ROOT / "scripts/generate_bug_lists.py")))
OPEN_BUG = """# X1: A title

- State: open
- Test: `tests/test_absent.py::test_case`
- Priority: 2
- Workaround: Use `a || b`; see [the guide](../../docs/guide.md#part).
"""


@pytest.fixture(scope="module")
def bugs():
    return generator.read_bugs(ROOT)


def write_bugs(root, texts):
    (root / "journal/bugs").mkdir(parents=True)
    for index, text in enumerate(texts):
        (root / f"journal/bugs/bug-X1-{index}.md").write_text(text)
    return generator.read_bugs(root)


def test_lists_are_current(bugs):
    lists = generator.generate_lists(ROOT, bugs)
    outdated_paths = [path for path, text in lists.items() if (ROOT / path).read_text() != text]
    assert not outdated_paths, "run scripts/generate_bug_lists.py"


def test_ids_are_unique(bugs):
    assert not list(generator.find_repeated_ids(bugs))


def test_named_test_files_exist(bugs):
    assert not list(generator.find_missing_tests(ROOT, bugs))


def test_relative_links_resolve():
    assert not list(generator.find_broken_links(ROOT))


def test_checks_report_each_defect(tmp_path):
    bugs = write_bugs(tmp_path, [OPEN_BUG, OPEN_BUG])
    assert list(generator.find_repeated_ids(bugs)) == ["X1 has 2 files"]
    assert "tests/test_absent.py" in next(generator.find_missing_tests(tmp_path, bugs))
    assert "../../docs/guide.md" in next(generator.find_broken_links(tmp_path))


def test_open_bug_appears_in_each_list(tmp_path):
    (tmp_path / "README.md").write_text("## Known issues\n\n- X0: Outdated.\n\n## Other\n")
    lists = generator.generate_lists(tmp_path, write_bugs(tmp_path, [OPEN_BUG]))
    assert lists["README.md"].endswith("workaround.\n\n- X1: A title.\n\n## Other\n")
    assert "| [X1](bugs/bug-X1-0.md) | A title | 2 | open |" in lists["journal/bugs.md"]
    assert r"| Use `a \|\| b`; see [the guide](guide.md#part) |" in lists["docs/known-issues.md"]


@pytest.mark.parametrize(
    ("valid_text", "invalid_text"),
    [
        ("# X1:", "# X2:"),
        ("State: open", "State: unknown"),
        ("- Test", "- Other"),
        ("Priority: 2", "Priority: 4"),
        ("- Workaround", "- Other"),
    ],
)
def test_invalid_header_is_refused(tmp_path, valid_text, invalid_text):
    with pytest.raises(generator.HeaderError, match="bug-X1-0"):
        write_bugs(tmp_path, [OPEN_BUG.replace(valid_text, invalid_text)])
