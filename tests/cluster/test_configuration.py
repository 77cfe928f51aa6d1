"""Options from a file and from variables, and the format of the log."""

import json

import pytest
from support.server import REPLICA_KEYS, Server, fetch_url, get_store_arguments

pytestmark = pytest.mark.emulator


@pytest.mark.parametrize(
    ("arguments", "variables", "expected_name"),
    [
        ([], {}, "from file"),
        ([], {"FENCELINE_NAME": "from variable"}, "from variable"),
        (["--name=from argument"], {"FENCELINE_NAME": "from variable"}, "from argument"),
    ],
)
def test_ranks_argument_above_variable_above_file(
    cluster, tmp_path, arguments, variables, expected_name
):
    path = tmp_path / "server.toml"
    text = f"""# Saved with a byte order mark and CRLF.
store = "{cluster.store_status["url"]}"
endpoint = "{cluster.store_status["endpoint"]}"
role = "replica"
name = "from file"  # comment
memory-cache = "16MiB"
max_connections = 5
"""
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    with Server(tmp_path, "--config", path, *arguments, **REPLICA_KEYS, **variables) as server:
        server.wait_until_ready()
        assert json.loads(fetch_url(server.http_url + "/status.json"))["name"] == expected_name


@pytest.mark.parametrize(
    ("text", "variables", "expected_message"),
    [
        (None, {}, "server.toml was not readable"),
        ('memory-cash = "1GiB"', {}, 'unknown key "memory-cash"'),
        ('[cache]\nsize = "1GiB"', {}, 'unknown key "cache.size"'),
        ('name = ["a", "b"]', {}, 'key "name" has 2 values'),
        ('lease-period = "soon"', {}, '--lease-period: "soon" is not a duration'),
        ("query-memory = 4096", {}, "--query-memory must be at least 1MiB"),
        ("", {"FENCELINE_MEMORY_CACHE": "large"}, "--memory-cache"),
    ],
)
def test_refuses_invalid_configuration(cluster, tmp_path, text, variables, expected_message):
    path = tmp_path / "server.toml"
    if text is not None:
        path.write_text(text)
    arguments = ["--role=replica", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, FENCELINE_CONFIG=path, **REPLICA_KEYS, **variables) as server:
        assert expected_message in server.wait_for_failure()


def test_logs_one_json_object_for_each_event(cluster, tmp_path):
    name = 'a"\n{"level": "error"}\x1b é'
    arguments = ["--role=replica", f"--name={name}", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, **REPLICA_KEYS) as server:
        server.wait_until_ready()
        server.process.terminate()
        assert server.process.wait(timeout=120) == 0
    events = [json.loads(line) for line in server.read_log().splitlines()]
    assert {tuple(event) for event in events} == {("time", "level", "server", "message")}
    assert {event["server"] for event in events} == {name}
    assert "stopped" in [event["message"] for event in events]
