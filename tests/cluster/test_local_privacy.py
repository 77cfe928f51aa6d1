"""What a local cluster withholds from other users of the machine, and from web pages."""

import contextlib
import http.client
import json
import os
from pathlib import Path
from urllib.parse import urlsplit

import botocore.exceptions
import pytest
from psycopg.conninfo import conninfo_to_dict
from support.cluster import EMULATOR_SECRETS, ENVIRONMENT
from support.server import REPLICA_KEYS, Server, get_store_arguments
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client

pytestmark = pytest.mark.emulator


@pytest.fixture(autouse=True)
def use_default_settings(monkeypatch):
    """Lets `cluster up` choose the secrets, under a umask that protects nothing."""
    for name in EMULATOR_SECRETS:
        monkeypatch.delitem(ENVIRONMENT, name)
    original_umask = os.umask(0)
    yield
    os.umask(original_umask)


def fetch_status_code(url, **headers):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=60)
    try:
        connection.request("GET", parts.path, headers=headers)
        return connection.getresponse().status
    finally:
        connection.close()


def list_shared_paths(directory):
    """Returns what the group or others may access. Skips files that are deleted meanwhile."""
    paths = []
    for path in [directory, *directory.rglob("*")]:
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_mode & 0o077:
                paths.append(path)
    return paths


def assert_rejects_default_secrets(store):
    for access_key in ("candidate", "replica"):
        with pytest.raises(botocore.exceptions.ClientError, match="SignatureDoesNotMatch"):
            create_s3_client(store["endpoint"], access_key).list_objects_v2(Bucket=BUCKET)
    for path in ("stats", "keys", "faults", "0123456789abcdef/stats"):
        assert fetch_status_code(f"{store['endpoint']}/_admin/{path}") == 403


def test_cluster_writes_only_private_files(start_cluster):
    cluster = start_cluster()
    assert any((cluster.directory / "store/data").iterdir())
    assert (cluster.directory / "replica-1/cache").is_dir()
    assert list_shared_paths(cluster.directory) == []


def test_standalone_programs_write_only_private_files(bin_directory, start_cluster, tmp_path):
    with StoreEmulator(bin_directory, tmp_path / "store") as store:
        create_s3_client(store.endpoint).put_object(Bucket=BUCKET, Key="key", Body=b"value")
        assert list_shared_paths(tmp_path / "store") == []
    cluster = start_cluster(replicas=0)
    keys = {**REPLICA_KEYS, "AWS_SECRET_ACCESS_KEY": cluster.store_status["replica_secret_key"]}
    arguments = ["--role=replica", f"--cache-dir={tmp_path}/cache/a", *get_store_arguments(cluster)]
    with Server(tmp_path / "server", *arguments, **keys) as server:
        server.wait_until_ready()
        assert list_shared_paths(tmp_path / "cache") == []


def test_only_the_owner_gets_the_secrets_of_the_store(start_cluster):
    cluster = start_cluster()
    status = cluster.get_status()
    store = status["store"]
    assert_rejects_default_secrets(store)
    client = create_s3_client(store["endpoint"], store["access_key"], store["secret_key"])
    client.put_object(Bucket=BUCKET, Key="key", Body=b"value")
    assert "key" in cluster.store.list_keys()

    secrets = [store["secret_key"], store["replica_secret_key"], store["admin_url"].split("/")[-1]]
    secrets.append(conninfo_to_dict(cluster.primary_dsn)["password"])
    assert len(set(secrets)) == 4
    for process in [{**store, "name": "store"}, *status["nodes"]]:
        text = Path(f"/proc/{process['pid']}/cmdline").read_text()
        text += (cluster.directory / process["name"] / "output.log").read_text()
        assert not any(secret in text for secret in secrets)

    cluster.stop()
    cluster.start()
    assert cluster.store_status["secret_key"] == store["secret_key"]
    assert start_cluster(replicas=0).store_status["secret_key"] != store["secret_key"]


def test_protects_a_directory_that_has_no_secrets_and_shared_files(start_cluster):
    cluster = start_cluster()
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE numbers (a int PRIMARY KEY); INSERT INTO numbers VALUES (7)"
        )
    cluster.stop()
    layout_path = cluster.directory / "cluster.json"
    layout = json.loads(layout_path.read_text())
    del layout["store_secrets"]
    layout_path.write_text(json.dumps(layout))
    for path in cluster.directory.rglob("*"):
        path.chmod(0o755 if path.is_dir() else 0o644)

    cluster.start()
    with cluster.connect() as connection:
        assert connection.execute("TABLE numbers").fetchall() == [(7,)]
    assert_rejects_default_secrets(cluster.store_status)
    shared_paths = list_shared_paths(cluster.directory)
    assert [path for path in shared_paths if path.parent == cluster.directory] == []


def test_loopback_http_refuses_a_foreign_host(start_cluster):
    cluster = start_cluster(replicas=0)
    server_urls = [cluster.http_urls["candidate-1"] + path for path in ("/metrics", "/status.json")]
    admin_url = cluster.store_status["admin_url"] + "/stats"
    for url in [*server_urls, admin_url]:
        for host in ("localhost", "LOCALHOST:8080", "127.0.0.1:1", "[::1]:80", "[::1]"):
            assert fetch_status_code(url, Host=host) == 200
        for host in ("site.example", "127.0.0.1.example:80", "localhost.example", "192.0.2.1"):
            assert fetch_status_code(url, Host=host) == 403
    assert fetch_status_code(admin_url, Origin="https://site.example") == 403
