"""The unity build combines no sources that could change each other's meaning."""

import runpy
from pathlib import Path

import pytest

pytestmark = pytest.mark.uninstrumented(reason="runs no program")

UNITY_BUILD = runpy.run_path(str(Path(__file__).resolve().parents[2] / "scripts/unity_build.py"))
FIRST_SOURCE = """namespace {

constexpr int kLimit = 1;
struct Entry {};
Result<int> parse_value(int value) { return value; }

}  // namespace
"""


@pytest.mark.parametrize(
    ("second_source", "expected_unit_count"),
    [
        ("int get_limit() { return other.kLimit; }  // Entry\n", 1),
        ("int get_limit() { return kLimit; }\n", 2),
        ("void add_entry(Entry entry) {}\n", 2),
        ("void check_value(long value) { parse_value(value); }\n", 2),
        ("using enum TypeId;\n", 2),
        ("using namespace grammar;\n", 2),
    ],
)
@pytest.mark.parametrize("step", [1, -1])
def test_separates_sources_with_a_common_name(tmp_path, second_source, expected_unit_count, step):
    paths = [tmp_path / "first.cpp", tmp_path / "second.cpp"]
    paths[0].write_text(FIRST_SOURCE)
    paths[1].write_text(second_source)
    sources = map(UNITY_BUILD["read_source"], paths[::step])
    assert len(UNITY_BUILD["group_sources"](sources)) == expected_unit_count
