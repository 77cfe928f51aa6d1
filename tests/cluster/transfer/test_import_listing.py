"""Import finds every object of a directory, and the log of a table format above it."""

import pytest


@pytest.mark.emulator  # MinIO hides the keys below an object.
@pytest.mark.parametrize("name", ["lines", "lines.2026"])
def test_reads_the_directory_beside_an_empty_marker(source, name):
    source.write_objects({name: "", f"{name}/part-0.csv": "1,5\n"})
    source.run_import("--no-header", key=name)
    assert source.read_rows() == [(1, 5)]


def run_import_with_listing_error(cluster, source, key, status, code, exit_status):
    fault = cluster.store.add_fault(
        "error", method="LIST", key=f"{source.prefix}_delta_log*", status=status, code=code
    )
    try:
        return source.run_import(key=key, exit_status=exit_status)
    finally:
        cluster.store.remove_fault(fault)


@pytest.mark.emulator
@pytest.mark.parametrize(
    ("status", "code"),
    [
        (400, "ExpiredToken"),
        (400, "BadRequest"),
        (403, "RequestTimeTooSkewed"),
        (403, "SignatureDoesNotMatch"),
        (307, "TemporaryRedirect"),
    ],
)
def test_fails_if_the_listing_of_a_log_fails(cluster, source, status, code):
    source.write_objects({"_delta_log/0.json": "{}", "month=1/a.csv": "id\n1\n"})
    assert code in run_import_with_listing_error(cluster, source, "month=1/", status, code, 1)
    assert source.read_rows() == []


@pytest.mark.emulator
def test_warns_if_a_policy_denies_the_listing_of_a_log(cluster, source):
    source.write_objects({"month=1/a.csv": "id\n1\n"})
    output = run_import_with_listing_error(cluster, source, "month=1/", 403, "AccessDenied", 0)
    assert "warning: the store denies a listing" in output
    assert source.read_rows() == [(1, 1)]
