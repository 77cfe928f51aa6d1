"""`cluster up` starts no process until `cluster.json`, which has the password, is durable."""

import pytest
from support.cluster import ENVIRONMENT, Cluster
from support.programs import BIN_DIRECTORY

pytestmark = [pytest.mark.emulator, pytest.mark.uninstrumented("preloads a library")]


@pytest.mark.parametrize(
    ("failing_path", "expected_error", "expected_file_name"),
    [
        ("cluster.json.new", "cannot write", "cluster.json.new"),
        (".", "cannot synchronize", "cluster.json"),
    ],
    ids=["file_before_rename", "directory_after_rename"],
)
def test_up_fails_unless_the_layout_is_synchronized(
    tmp_path, monkeypatch, failing_path, expected_error, expected_file_name
):
    cluster = Cluster(tmp_path / "cluster", replicas=0)
    library_path = BIN_DIRECTORY.parent / "tests/libfailing_sync.so"
    monkeypatch.setitem(ENVIRONMENT, "LD_PRELOAD", str(library_path.resolve(strict=True)))
    monkeypatch.setitem(ENVIRONMENT, "FAILING_SYNC_PATH", str(cluster.directory / failing_path))
    with pytest.raises(AssertionError, match=expected_error), cluster:
        pass
    assert [path.name for path in cluster.directory.glob("cluster.json*")] == [expected_file_name]
    assert "password" in (cluster.directory / expected_file_name).read_text()
    assert not cluster.read_process_names()
