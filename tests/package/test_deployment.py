"""Follows docs/deployment.md with the tarball in dist/, on MinIO over TLS. Needs root."""

import contextlib
import os
import pwd
import re
import shlex
import shutil
import string
import subprocess
import tempfile
import urllib.error
from pathlib import Path

import boto3
import botocore.config
import psycopg
import pytest
from support.certificates import create_certificate
from support.minio import KEYS, run_minio
from support.programs import REFERENCE_BIN_DIRECTORY, ROOT_DIRECTORY, choose_loopback_host
from support.server import PASSWORD, fetch_url
from support.store_emulator import BUCKET
from support.waiting import wait_until

PAGE = (ROOT_DIRECTORY / "docs/deployment.md").read_text()
INSTALL, WRITE_POLICIES, CONFIGURE, CONNECT = re.findall("```sh\n(.*?)```", PAGE, re.DOTALL)
SERVICE_USER = pwd.getpwnam("nobody")


class Machine:
    """Stands for one machine: it has its own root directory and loopback address."""

    def __init__(self, root, endpoint, store_certificate):
        self.root = root
        self.host = choose_loopback_host()
        self.endpoint = endpoint
        self.store_variables = {
            "FENCELINE_ENDPOINT": endpoint,
            "AWS_CA_BUNDLE": str(store_certificate),
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.keys = {}
        (root / "etc/systemd/system").mkdir(parents=True)
        create_certificate(self.host, root / "server.pem", root / "server.key")
        shutil.copy(root / "server.pem", root / "ca.pem")
        tarball = max(ROOT_DIRECTORY.glob("dist/*.tar.gz"), key=os.path.getmtime)
        (root / tarball.name).symlink_to(tarball)
        self.run_commands(INSTALL + WRITE_POLICIES)

    def localize(self, text):
        text = re.sub(r"(?<![\w/])(?=/opt/|/etc/)", str(self.root), text)
        text = re.sub(r"0\.0\.0\.0|127\.0\.0\.1|db1\.internal", self.host, text)
        text = text.replace(" --store ", f" --endpoint {self.endpoint} --store ")
        return text.replace("billing", BUCKET)

    def run_commands(self, commands):
        path = f"{REFERENCE_BIN_DIRECTORY}:/usr/sbin:/usr/bin:/bin"
        subprocess.run(
            ["bash", "-euo", "pipefail", "-c", "systemctl() { :; }\n" + self.localize(commands)],
            cwd=self.root,
            env={"PATH": path, "PGPASSWORD": PASSWORD, **self.store_variables, **self.keys},
            check=True,
        )

    def configure(self, role, policy):
        """Uses temporary credentials that have only the permissions of `policy`."""
        credentials = boto3.client(
            "sts",
            endpoint_url=self.endpoint,
            region_name="us-east-1",
            verify=self.store_variables["AWS_CA_BUNDLE"],
            config=botocore.config.Config(proxies={}),
            **{name.lower(): value for name, value in KEYS.items()},
        ).assume_role(
            RoleArn="arn:minio:iam:::role/unused",
            RoleSessionName=role,
            Policy=(self.root / f"{policy}.json").read_text(),
        )["Credentials"]
        self.keys = {
            "AWS_ACCESS_KEY_ID": credentials["AccessKeyId"],
            "AWS_SECRET_ACCESS_KEY": credentials["SecretAccessKey"],
            "AWS_SESSION_TOKEN": credentials["SessionToken"],
        }
        self.run_commands(CONFIGURE.replace('"candidate"', f'"{role}"'))

    @contextlib.contextmanager
    def run_service(self):
        """Does what systemd does for the unit's settings, and yields the process."""
        unit = self.localize((self.root / "etc/systemd/system/fenceline.service").read_text())
        settings = dict(re.findall(r"^(\w+)=(.*)$", unit.replace("\\\n", ""), re.MULTILINE))
        lines = Path(settings["EnvironmentFile"]).read_text().splitlines()
        variables = dict(line.split("=", 1) for line in lines) | self.store_variables
        variables["CACHE_DIRECTORY"] = tempfile.mkdtemp(dir=self.root)
        shutil.chown(variables["CACHE_DIRECTORY"], SERVICE_USER.pw_uid)
        groups = [settings["SupplementaryGroups"]]
        command = shlex.split(string.Template(settings["ExecStart"]).substitute(variables))
        identity = {
            "user": SERVICE_USER.pw_uid,
            "group": SERVICE_USER.pw_gid,
            "extra_groups": groups,
        }
        with subprocess.Popen(command, cwd="/", env=variables, **identity) as process:
            try:
                yield process
            finally:
                process.terminate()

    def is_ready(self):
        with contextlib.suppress(urllib.error.URLError, ConnectionError):
            return fetch_url(f"http://{self.host}:5480/ready")
        return False

    def read_accounts(self):
        options = {"host": self.host, "port": 5433, "sslrootcert": self.root / "ca.pem"}
        dsn = f"dbname=fenceline user=admin password={PASSWORD} sslmode=verify-full"
        with psycopg.connect(dsn, **options) as client:
            return client.execute("TABLE accounts").fetchall()


@pytest.fixture
def create_machine():
    # Unlike pytest's directories, this one is open to the service's user.
    with tempfile.TemporaryDirectory() as name, run_minio(Path(name), uses_tls=True) as endpoint:
        directory = Path(name)
        directory.chmod(0o755)
        yield lambda host: Machine(directory / host, endpoint, directory / "certs/public.crt")


def test_candidate_and_replica_run_with_their_policies(create_machine):
    candidate, replica = create_machine("db1"), create_machine("db3")
    candidate.configure("candidate", policy="candidate")
    replica.configure("replica", policy="replica")
    with candidate.run_service() as process:
        wait_until(candidate.is_ready)
        candidate.run_commands(CONNECT)
    assert process.returncode == 0
    # Without a primary, the replica reads everything from the bucket.
    with replica.run_service():
        wait_until(replica.is_ready)
        assert replica.read_accounts() == [(7, "Acme")]


def test_replica_policy_permits_no_write(create_machine, capfd):
    machine = create_machine("db1")
    machine.configure("candidate", policy="replica")
    with machine.run_service() as process:
        assert process.wait(timeout=120) == 1
    assert "AccessDenied" in capfd.readouterr().err


def test_refuses_store_with_unknown_certificate(create_machine, capfd):
    machine = create_machine("db1")
    machine.configure("candidate", policy="candidate")
    machine.store_variables["AWS_CA_BUNDLE"] = str(machine.root / "ca.pem")
    with machine.run_service():
        wait_until(lambda: "SSL peer certificate" in capfd.readouterr().err, timeout_s=120)
        assert not machine.is_ready()
