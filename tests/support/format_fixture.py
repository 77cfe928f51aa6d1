"""Writes and restores databases of released storage formats.

`PYTHONPATH=tests python -m support.format_fixture release_3` runs `release_3.sql`, and writes the
archives of a stopped primary, of a crashed one, and of a stopped one with its backup.
"""

import io
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import psycopg
from support.minio import KEYS
from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY
from support.server import Server
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client
from support.waiting import wait_until

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def get_store_arguments(store):
    return [f"--store=s3://{BUCKET}/database", f"--endpoint={store.endpoint}"]


def start_candidate(store, directory, *arguments):
    arguments = ["--role=candidate", *get_store_arguments(store), *arguments]
    return Server(directory, *arguments, **KEYS)


def run_fixture_script(name, dsn):
    command = [REFERENCE_BIN_DIRECTORY / "psql", "-Xq", "-v", "ON_ERROR_STOP=1", dsn]
    subprocess.run([*command, "-f", FIXTURE_DIRECTORY / f"{name}.sql"], check=True)


def read_object(store, key):
    return create_s3_client(store.endpoint).get_object(Bucket=BUCKET, Key=key)["Body"].read()


def read_fixture(name):
    """Returns the content of each object by key."""
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.gz") as archive:
        return {member.name: archive.extractfile(member).read() for member in archive}


def restore_fixture(name, store):
    store.admin.set_listing_delay(0)
    client = create_s3_client(store.endpoint)
    for key, body in read_fixture(name).items():
        client.put_object(Bucket=BUCKET, Key=key, Body=body)


def kill_during_commit(store, server):
    """Leaves an unreleased lease, and the INTENT and uploads of a deletion without a COMMIT."""
    hold = store.admin.add_fault("hold_after", method="PUT", key="@(*.table|*/log/*)")
    with psycopg.connect(server.dsn, autocommit=True) as connection:
        connection.pgconn.send_query(b"DELETE FROM all_types WHERE id = 1")
        wait_until(lambda: store.admin.get_fault(hold)["held"] >= 2)
        server.process.kill()
        connection.close()


def run_backup(store):
    """Copies the database to the prefix `backup`."""
    command = [BIN_DIRECTORY / "fenceline", "backup", *get_store_arguments(store)]
    target = [f"--to=s3://{BUCKET}/backup", f"--to-endpoint={store.endpoint}"]
    subprocess.run([*command, *target, "--listing-delay=0s"], env=os.environ | KEYS, check=True)


def write_fixture(name, directory):
    with StoreEmulator(BIN_DIRECTORY, directory / "store") as store:
        options = ["--checkpoint-interval=16"]
        with start_candidate(store, directory / "server", *options) as server:
            server.wait_until_ready()
            run_fixture_script(name.removesuffix("_crashed").removesuffix("_backup"), server.dsn)
            if name.endswith("_backup"):
                store.admin.set_listing_delay(0)
                run_backup(store)
            if name.endswith("_crashed"):
                kill_during_commit(store, server)
            else:
                server.process.terminate()
            server.process.wait()
        client = create_s3_client(store.endpoint)
        with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.gz", "w:gz") as archive:
            for key, size in store.admin.list_keys().items():
                member = tarfile.TarInfo(key)
                member.size = size
                body = client.get_object(Bucket=BUCKET, Key=key)["Body"].read()
                archive.addfile(member, io.BytesIO(body))


if __name__ == "__main__":
    for fixture_name in (sys.argv[1], f"{sys.argv[1]}_crashed", f"{sys.argv[1]}_backup"):
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_fixture(fixture_name, Path(temporary_directory))
