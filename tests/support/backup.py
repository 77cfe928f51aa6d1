"""Runs `fenceline backup` from a cluster's bucket, and opens the copy."""

import contextlib
import itertools
import re
import subprocess
import sys

import psycopg
from support.cluster import ENVIRONMENT
from support.minio import KEYS
from support.programs import BIN_DIRECTORY
from support.server import Server, get_store_arguments
from support.store_emulator import BUCKET, create_s3_client


def parse_report(result):
    """Returns the numbers in the last line of a command that has succeeded."""
    assert result.returncode == 0, result.stdout + result.stderr
    pairs = re.findall(r"(\w+)=(\d+)\b", result.stdout.splitlines()[-1])
    return {name: int(value) for name, value in pairs}


class Backup:
    """A prefix in the cluster's store, or in the store at `endpoint`, whose listings are prompt."""

    def __init__(self, cluster, prefix="backup", endpoint=None, bucket=BUCKET):
        self.cluster = cluster
        self.bucket = bucket
        self.prefix = prefix
        self.url = f"s3://{bucket}/{prefix}"
        self.endpoint = endpoint or cluster.store_status["endpoint"]
        self.store_arguments = ["--store", self.url, "--endpoint", self.endpoint]
        self.source_arguments = get_store_arguments(cluster)
        self.target_arguments = ["--to", self.url, "--to-endpoint", self.endpoint]
        self.environment = ENVIRONMENT | {"FENCELINE_LISTING_DELAY": "0s"}
        self.s3 = create_s3_client(self.endpoint)
        self.server_numbers = itertools.count()
        if cluster.store:
            cluster.store.set_listing_delay(0)

    def run_program(self, *arguments):
        command = [BIN_DIRECTORY / "fenceline", *arguments]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True)

    def run_backup(self):
        return self.run_program("backup", *self.source_arguments, *self.target_arguments)

    def run_offline_command(self, name, *arguments):
        return self.run_program(name, *self.store_arguments, *arguments)

    @contextlib.contextmanager
    def start_backup(self, *options):
        """Yields the process, and kills it at the end."""
        command = [BIN_DIRECTORY / "fenceline", "backup", *options]
        log_path = self.cluster.directory / f"{self.prefix}.log"
        with log_path.open("w") as log:
            process = subprocess.Popen(
                [*command, *self.source_arguments, *self.target_arguments],
                env=self.environment,
                stdout=log,
                stderr=log,
            )
        try:
            yield process
        finally:
            process.kill()
            process.wait()
            print(output := log_path.read_text(), file=sys.stderr)
        assert process.returncode in (0, 1, -9)
        assert "Sanitizer" not in output

    def list_keys(self, prefix=""):
        """Returns them without the backup's prefix."""
        pages = self.s3.get_paginator("list_objects_v2").paginate(
            Bucket=self.bucket, Prefix=f"{self.prefix}/{prefix}"
        )
        entries = (entry for page in pages for entry in page.get("Contents", []))
        return [entry["Key"].removeprefix(f"{self.prefix}/") for entry in entries]

    def start_server(self, role, *options):
        directory = self.cluster.directory.with_name(f"{self.prefix}-{next(self.server_numbers)}")
        arguments = [f"--role={role}", "--peer-listen=127.0.0.1:0", *self.store_arguments]
        return Server(directory, *arguments, *options, **KEYS)

    @contextlib.contextmanager
    def connect(self, role="replica", *options):
        """Yields a connection to a new server on the backup. A replica has no staleness limit."""
        if role == "replica":
            options = ("--max-staleness=0", *options)
        password = psycopg.conninfo.conninfo_to_dict(self.cluster.primary_dsn)["password"]
        with self.start_server(role, *options) as server:
            server.wait_until_ready()
            with psycopg.connect(server.dsn, password=password, autocommit=True) as connection:
                yield connection


def commit_script(connection, script):
    connection.execute(script)
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def read_objects(backup, prefix=""):
    return {
        key: backup.s3.get_object(Bucket=backup.bucket, Key=f"{backup.prefix}/{key}")["Body"].read()
        for key in backup.list_keys(prefix)
    }


def write_objects(backup, objects):
    for key, body in objects.items():
        backup.s3.put_object(Bucket=backup.bucket, Key=f"{backup.prefix}/{key}", Body=body)


def copy_objects(cluster, prefix, objects):
    copy = Backup(cluster, prefix)
    write_objects(copy, objects)
    return copy


def omit_key(objects, omitted_key):
    return {key: body for key, body in objects.items() if key != omitted_key}
