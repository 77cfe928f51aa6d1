"""Options from a file and from variables, and the format of the log."""

import ipaddress
import json
import re
import subprocess
from urllib.parse import urlsplit

import pytest
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.server import REPLICA_KEYS, Server, fetch_url, get_store_arguments
from support.waiting import wait_until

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
        ('zone = "a"\nname = "b"\nzone = "c"', {}, 'key "zone" is repeated'),
        ("max-connections = 5\nmax_connections = 6", {}, 'key "max_connections" is repeated'),
        ("store-request-limit = nan", {}, '--store-request-limit: "nan" is not a valid value'),
        ("", {"FENCELINE_HEDGE_SHARE": "-NaN"}, '--hedge-share: "-NaN" is not a valid value'),
        ('max-connections = ""', {}, "--max-connections"),
        ('warm-cache = ""', {}, '--warm-cache: "" is not a valid value'),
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


@pytest.mark.parametrize("command", ["serve", "verify", "reincarnate"])
@pytest.mark.parametrize(
    ("arguments", "variable", "is_allowed"),
    [
        ([], "", False),
        ([], "false", False),
        (["--allow-plaintext-store=false"], "true", False),
        ([], "1", True),
        (["--allow-plaintext-store"], "", True),
    ],
)
def test_requires_opt_in_for_plaintext_store(
    cluster, tmp_path, command, arguments, variable, is_allowed
):
    """--store is invalid, so that the command ends even if the endpoint is allowed."""
    # The emulator's address as one integer, which the command does not recognize as loopback.
    url = urlsplit(cluster.store_status["endpoint"])
    endpoint = f"http://{int(ipaddress.ip_address(url.hostname))}:{url.port}"
    arguments = [command, "--store=invalid", f"--endpoint={endpoint}", *arguments]
    if command == "serve":
        host = choose_loopback_host()
        arguments += ["--role=replica", f"--listen={host}:15433", f"--http-listen={host}:15480"]
    environment = {
        **REPLICA_KEYS,
        "HOME": tmp_path,
        "AWS_EC2_METADATA_DISABLED": "true",
        "FENCELINE_ALLOW_PLAINTEXT_STORE": variable,
    }
    result = subprocess.run(
        [BIN_DIRECTORY / "fenceline", *arguments], env=environment, capture_output=True, text=True
    )
    assert result.returncode > 0
    expected = "is not s3://BUCKET/PREFIX" if is_allowed else "set --allow-plaintext-store"
    assert expected in result.stderr


def test_local_cluster_divides_query_memory(start_cluster):
    def read_budgets(cluster):
        logs = (cluster.directory / name / "output.log" for name in cluster.dsns)
        pattern = re.compile(r"query_memory=(\d+)MiB")
        return [int(wait_until(lambda log=log: pattern.search(log.read_text()))[1]) for log in logs]

    [total_budget] = read_budgets(start_cluster(replicas=0))
    assert read_budgets(start_cluster(replicas=2)) == [total_budget // 3] * 3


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


def test_disk_cache_has_a_default_directory(cluster, tmp_path):
    arguments = ["--role=replica", "--disk-cache=64MiB", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, **REPLICA_KEYS) as server:
        server.wait_until_ready()
        assert (tmp_path / ".cache" / "fenceline" / f"{server.host}:15433").is_dir()


def test_local_cluster_reports_an_invalid_server_option(start_cluster):
    with pytest.raises(AssertionError, match='--log-delay: "50" is not a duration'):
        start_cluster("--log-delay=50")
