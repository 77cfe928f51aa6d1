"""The AWS settings and proxy variables that select the route to the store."""

import select
import socket

import pytest
from support.cluster import ENVIRONMENT
from support.server import REPLICA_KEYS, Server, get_store_arguments

pytestmark = pytest.mark.emulator


@pytest.fixture
def proxy():
    """Yields a listening socket, and its URL."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        yield listener, f"http://user:proxy-secret@127.0.0.1:{listener.getsockname()[1]}"


def test_takes_the_endpoint_from_a_variable(cluster, tmp_path, proxy):
    (tmp_path / "server.toml").write_text(f'store = "{cluster.store_status["url"]}"')
    variables = {
        "AWS_ENDPOINT_URL": cluster.store_status["endpoint"],
        # Makes the URL of Amazon S3 malformed, so that no defect can send a request there.
        "AWS_REGION": "[none]",
        "http_proxy": proxy[1],
    }
    arguments = ["--role=replica", f"--config={tmp_path}/server.toml"]
    with Server(tmp_path, *arguments, **REPLICA_KEYS, **variables) as server:
        server.wait_until_ready()
        assert "proxy=none" in server.read_log()


@pytest.mark.parametrize("variable", ["AWS_USE_FIPS_ENDPOINT", "AWS_USE_DUALSTACK_ENDPOINT"])
def test_refuses_an_endpoint_variant_beside_an_endpoint(cluster, tmp_path, variable):
    arguments = ["--role=replica", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, **{variable: "true"}) as server:
        assert f"{variable} selects an endpoint of Amazon S3" in server.wait_for_failure()


@pytest.mark.parametrize(
    ("scheme", "variable", "no_proxy", "expected_start"),
    [
        ("https", "HTTPS_PROXY", "", b"CONNECT 0.0.0.0:"),
        ("https", "all_proxy", "other.invalid", b"CONNECT 0.0.0.0:"),
        ("http", "http_proxy", "", b"GET http://0.0.0.0:"),
        ("http", "http_proxy", "0.0.0.0/8", b"GET /bucket/"),
    ],
)
def test_follows_the_proxy_variables(tmp_path, proxy, scheme, variable, no_proxy, expected_start):
    listener, url = proxy
    # 0.0.0.0 does not count as loopback, but a direct connection reaches the listener too.
    endpoint = f"--endpoint={scheme}://0.0.0.0:{listener.getsockname()[1]}"
    arguments = ["--role=replica", "--store=s3://bucket", endpoint, "--allow-plaintext-store"]
    with (
        Server(
            tmp_path, *arguments, **REPLICA_KEYS, **{variable: url}, NO_PROXY=no_proxy
        ) as server,
        listener.accept()[0] as connection,
    ):
        assert connection.recv(len(expected_start), socket.MSG_WAITALL) == expected_start
        assert "proxy-secret" not in server.read_log()


def test_local_cluster_ignores_the_settings_for_another_store(
    start_cluster, monkeypatch, tmp_path, proxy
):
    listener, url = proxy
    (tmp_path / "config").write_text("[profile billing]\nuse_dualstack_endpoint = true\n")
    variables = {
        **dict.fromkeys(["http_proxy", "HTTPS_PROXY", "ALL_PROXY", "AWS_ENDPOINT_URL"], url),
        "AWS_USE_FIPS_ENDPOINT": "true",
        "AWS_PROFILE": "billing",
        "AWS_CONFIG_FILE": str(tmp_path / "config"),
    }
    for name, value in variables.items():
        monkeypatch.setitem(ENVIRONMENT, name, value)
    with start_cluster().connect() as connection:
        connection.execute("CREATE TABLE events (id integer)")
    assert not select.select([listener], [], [], 0)[0]
