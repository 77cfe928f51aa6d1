"""Loading the TLS certificate at start-up, and again on SIGHUP."""

import shutil
import signal
import subprocess

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict
from support.certificates import create_certificate
from support.waiting import wait_until


def write_ec_key(path, *options):
    command = ["openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256"]
    subprocess.run([*command, "-out", path, *options], check=True, capture_output=True)


def send_sighup(cluster, expected_message):
    log_path = cluster.directory / "candidate-1/output.log"
    initial_count = log_path.read_text().count(expected_message)
    cluster.send_signal("candidate-1", signal.SIGHUP)
    wait_until(lambda: log_path.read_text().count(expected_message) > initial_count, timeout_s=20)


def test_sighup_replaces_the_certificate_only_with_a_valid_pair(start_cluster, tmp_path):
    certificate, key = tmp_path / "server.pem", tmp_path / "server.key"

    def renew_certificate(copy_name):
        create_certificate("127.0.0.1", certificate, key)
        return shutil.copy(certificate, tmp_path / copy_name)

    def connect(root_certificate):
        return cluster.connect(
            host="localhost",
            hostaddr=conninfo_to_dict(cluster.primary_dsn)["host"],
            sslmode="verify-full",
            sslrootcert=root_certificate,
            channel_binding="require",
        )

    first_certificate = renew_certificate("first.pem")
    cluster = start_cluster(f"--tls-certificate={certificate}", f"--tls-key={key}", replicas=0)
    with connect(first_certificate) as old_session:
        second_certificate = renew_certificate("second.pem")
        send_sighup(cluster, "reloaded the certificate")
        connect(second_certificate).close()
        with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
            connect(first_certificate)

        for damage_pair in (
            lambda: shutil.copy(first_certificate, certificate),
            lambda: write_ec_key(key),
            lambda: write_ec_key(key, "-aes128", "-pass", "pass:passphrase"),
            key.unlink,
        ):
            damage_pair()
            send_sighup(cluster, f"cannot load the certificate {certificate} with the key {key}")
            connect(second_certificate).close()
        old_session.execute("CREATE TABLE numbers (a int PRIMARY KEY)")


def test_sighup_without_a_certificate_keeps_the_server_running(cluster):
    with cluster.connect() as session:
        send_sighup(cluster, "no --tls-certificate to reload")
        assert session.execute("SELECT 1").fetchone() == (1,)


def test_refuses_a_key_of_another_algorithm_and_names_both_files(cluster, tmp_path):
    certificate, key = tmp_path / "server.pem", tmp_path / "server.key"
    create_certificate("127.0.0.1", certificate, key)
    write_ec_key(key)
    options = [f"--tls-certificate={certificate}", f"--tls-key={key}", "--listen=127.0.0.1:0"]
    result = cluster.run_offline_command("serve", "--role=replica", *options)
    assert result.returncode == 1
    assert f"certificate {certificate} with the key {key}" in result.stderr
