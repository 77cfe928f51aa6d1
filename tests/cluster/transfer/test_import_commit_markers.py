"""Import refuses the files that the commit markers of Databricks show to be stale."""

import json

import pytest
from support.object_source import ObjectSource

OLD_NAME = "part-00000-tid-11-5a0e-1-1-c000.csv"
NEW_NAME = "part-00000-tid-22-9c1f-2-1-c000.csv"
RETRIED_NAME = "part-00000-tid-22-9c1f-3-1-c000.csv"
ROWS = "id\n1\n"


def format_marker(added, removed=()):
    return json.dumps({"added": added, "removed": list(removed)})


COMMITTED_FILES = {NEW_NAME: ROWS, "_started_22": "", "_committed_22": format_marker([NEW_NAME])}


@pytest.fixture(params=["local", "s3"])
def import_files(request, cluster, database, run_import, tmp_path):
    """Imports `name` from a directory with `contents`. Returns the rows, or the error."""

    def import_local_files(contents, name=""):
        (tmp_path / "export").mkdir(exist_ok=True)
        for file_name, content in contents.items():
            (tmp_path / "export" / file_name).write_text(content)
        return run_import("id int", f"export/{name}")

    def import_objects(contents, name=""):
        if cluster.store:
            cluster.store.set_listing_delay(0)
        database.execute("DROP TABLE IF EXISTS target; CREATE TABLE target (id int)")
        source = ObjectSource(cluster, database)
        source.write_objects(contents)
        with source.start_import(key=name) as process:
            output = process.communicate()[0]
        rows = database.execute("TABLE target").fetchall()
        assert bool(rows) == (process.returncode == 0)
        return rows or output

    return import_local_files if request.param == "local" else import_objects


@pytest.mark.parametrize(
    ("stale_name", "markers", "state"),
    [
        (
            OLD_NAME,
            {
                "_committed_11": format_marker([OLD_NAME]),
                "_committed_22": format_marker([NEW_NAME], [OLD_NAME]),
            },
            "overwritten",
        ),
        (OLD_NAME, {"_committed_vacuum33": format_marker([], [OLD_NAME])}, "overwritten"),
        (OLD_NAME, {"_started_11": ""}, "not committed"),
        (OLD_NAME, {"_committed_11": '{"added":["'}, "not committed"),
        (RETRIED_NAME, {}, "not committed"),
    ],
)
def test_refuses_a_stale_file(import_files, stale_name, markers, state):
    contents = COMMITTED_FILES | markers | {stale_name: ROWS}
    for name in ("", stale_name):
        assert f"{stale_name} is {state}" in import_files(contents, name)
    assert import_files(contents, NEW_NAME) == [(1,)]


@pytest.mark.parametrize(
    "markers", [{}, {"_committed_11": format_marker([OLD_NAME])}, {"_committed_2026": "[1]"}]
)
def test_loads_appended_files(import_files, markers):
    contents = COMMITTED_FILES | markers | {OLD_NAME: ROWS, "rows.csv": ROWS}
    assert import_files(contents) == [(1,)] * 3


def test_markers_apply_to_decompressed_files(import_files):
    marker = format_marker([f"{NEW_NAME}.gz"], [f"{OLD_NAME}.gz"])
    contents = COMMITTED_FILES | {"_committed_22": marker}
    assert import_files(contents) == [(1,)]
    assert f"{OLD_NAME} is overwritten" in import_files(contents | {OLD_NAME: ROWS})


def test_markers_apply_to_a_symbolic_link_beside_them(run_import, tmp_path):
    (tmp_path / "content").write_text(ROWS)
    (tmp_path / "export").mkdir()
    (tmp_path / "export/_committed_22").write_text(format_marker([], [OLD_NAME]))
    (tmp_path / "export" / OLD_NAME).symlink_to("../content")
    assert f"{OLD_NAME} is overwritten" in run_import("id int", "export")


@pytest.mark.parametrize("markers", [{}, {"_committed_22": format_marker([f"{NEW_NAME}.gz"])}])
def test_refuses_a_file_beside_its_decompressed_copy(import_files, markers):
    contents = markers | {NEW_NAME: ROWS, f"{NEW_NAME}.gz": ROWS}
    assert "are copies of one file" in import_files(contents)
    assert import_files(contents, NEW_NAME) == [(1,)]


def test_numbered_files_of_one_task_are_distinct(import_files):
    names = [f"part-00000-tid-22-9c1f-2-1.c00{number}.csv" for number in range(3)]
    contents = {"_committed_22": format_marker(names[:2]), names[0]: ROWS, names[1]: ROWS}
    assert import_files(contents) == [(1,)] * 2
    assert f"{names[2]} is not committed" in import_files(contents | {names[2]: ROWS})
