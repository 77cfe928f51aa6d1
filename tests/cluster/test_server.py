"""Authentication, TLS, limits and life cycle of the server."""

import json
import re
import signal
import socket
import subprocess
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.certificates import create_certificate
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.raw_client import open_session
from support.server import REPLICA_KEYS, Server, fetch_url


@pytest.mark.parametrize("name", ["candidate-1", "replica-1"])
@pytest.mark.parametrize("login", [{"password": "wrong"}, {"user": "absent"}])
def test_refuses_bad_login_alike(cluster, name, login):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed for user"):
        cluster.connect(name, **login)


def test_requires_scram(cluster):
    cluster.connect(require_auth="scram-sha-256").close()
    with pytest.raises(psycopg.OperationalError, match="no password supplied"):
        cluster.connect(password="")


def test_applies_startup_options(cluster):
    with cluster.connect(options=r"-c TimeZone=Europe/Berlin --application-name=a\ b") as client:
        assert client.execute("SHOW TimeZone").fetchone() == ("Europe/Berlin",)
        assert client.execute("SHOW application_name").fetchone() == ("a b",)


def test_splits_startup_options_at_any_unescaped_whitespace(cluster):
    options = "-c\tlock_timeout=3s\n-c application_name=a\\=b\\\\"
    with cluster.connect(options=options, replication="false") as client:
        assert client.execute("SHOW lock_timeout").fetchone() == ("3s",)
        assert client.execute("SHOW application_name").fetchone() == ("a=b\\",)
    with pytest.raises(psycopg.OperationalError, match="replication connections"):
        cluster.connect(replication="database")


def test_database_defaults_to_the_user_name(cluster):
    with cluster.connect() as client:
        client.execute("CREATE USER fenceline PASSWORD 'secret'")
    dsn = make_conninfo(cluster.primary_dsn, user="fenceline", password="secret", dbname="")
    open_session(dsn).close()


def test_limits_connections(start_cluster):
    cluster = start_cluster("--max-connections=2", replicas=0)
    with cluster.connect(), cluster.connect():
        with pytest.raises(psycopg.OperationalError, match="max_connections=2"):
            cluster.connect()


def test_limits_query_memory(start_cluster):
    with start_cluster("--query-memory=64MiB", replicas=0).connect() as client:
        with pytest.raises(psycopg.errors.OutOfMemory):
            client.execute("SELECT count(DISTINCT g) FROM generate_series(1, 100000000) g")
        assert client.execute("SELECT count(*) FROM generate_series(1, 9)").fetchone() == (9,)


@pytest.mark.uninstrumented(reason="shadow memory and quarantined blocks count as resident")
def test_streams_large_result_in_bounded_memory(start_cluster):
    cluster = start_cluster(replicas=0)
    process_id = cluster.get_status()["nodes"][0]["pid"]

    def read_peak_memory():
        with open(f"/proc/{process_id}/status") as status:
            return next(int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM"))

    with cluster.connect() as client:
        client.execute("SELECT 1")
        initial_peak = read_peak_memory()
        query = "SELECT g, repeat('x', 4000) || g FROM generate_series(1, 500000) g"
        size = sum(len(text) for _, text in client.cursor().stream(query))
    assert size > 2_000_000_000
    assert read_peak_memory() - initial_peak < size / 3


def test_requires_verified_tls_when_configured(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    create_certificate("127.0.0.1", certificate, key)
    cluster = start_cluster(f"--tls-certificate={certificate}", f"--tls-key={key}", replicas=0)
    address = conninfo_to_dict(cluster.primary_dsn)["host"]
    options = {"sslmode": "verify-full", "sslrootcert": certificate, "channel_binding": "require"}
    with cluster.connect(host="localhost", hostaddr=address, **options) as client:
        assert client.execute("SELECT count(*) FROM generate_series(1, 3)").fetchone() == (3,)
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        cluster.connect(sslmode="disable")


@pytest.mark.parametrize("option", ["--listen", "--http-listen"])
def test_refuses_unprotected_listener_beyond_loopback(cluster, option):
    result = cluster.run_offline_command("serve", "--role=replica", f"{option}=0.0.0.0:0")
    assert result.returncode == 1
    assert f"{option} beyond loopback requires --tls-certificate" in result.stderr


def test_keeps_secrets_out_of_arguments_logs_and_metrics(cluster):
    password = conninfo_to_dict(cluster.primary_dsn)["password"]
    for node in cluster.get_status()["nodes"]:
        with open(f"/proc/{node['pid']}/cmdline") as arguments:
            text = arguments.read() + fetch_url(node["http_url"] + "/metrics")
        text += (cluster.directory / node["name"] / "output.log").read_text()
        assert "fenceline_replay_lsn" in text
        assert password not in text
        assert "-secret" not in text


def test_reports_health_and_readiness(cluster):
    url = cluster.http_urls["replica-1"]
    assert fetch_url(url + "/health") == "ok\n"
    assert json.loads(fetch_url(url + "/ready"))["role"] == "replica"


def test_keeps_data_across_down_and_up(start_cluster):
    cluster = start_cluster(standbys=1)
    with cluster.connect() as client:
        client.execute("CREATE TABLE t (id integer PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    cluster.stop()
    assert {node["role"] for node in cluster.get_status()["nodes"]} == {"down"}
    cluster.start()
    assert cluster.run_psql("SELECT sum(id) FROM t", name="replica-1").stdout == "3\n"


def test_explains_missing_cluster(tmp_path):
    command = [BIN_DIRECTORY / "fenceline", "cluster", "status", "--dir", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, "holds no cluster" in result.stderr) == (1, True)


@pytest.mark.uninstrumented(reason="a sanitizer has its own threads and signal masks")
def test_every_thread_blocks_the_control_signals(cluster):
    """Such a signal would end the process if the main thread were not waiting for one."""
    process_id = cluster.get_status()["nodes"][0]["pid"]
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        blocked_mask = int(re.search(r"SigBlk:\s*(\w+)", (thread / "status").read_text())[1], 16)
        assert thread.name == str(process_id) or blocked_mask >> (signal.SIGUSR1 - 1) & 1


def test_stops_cleanly_while_the_store_does_not_answer(tmp_path):
    with socket.create_server((choose_loopback_host(), 0)) as store:
        endpoint = "--endpoint=http://{}:{}".format(*store.getsockname())
        arguments = ["--role=replica", "--store=s3://fenceline/database", endpoint]
        with Server(tmp_path, *arguments, **REPLICA_KEYS) as server, store.accept()[0]:
            server.process.terminate()
            assert server.process.wait(timeout=120) == 0
