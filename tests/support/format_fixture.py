"""Writes and restores databases of released storage formats.

`PYTHONPATH=tests python -m support.format_fixture format_3` writes the archive of a new format.
"""

import io
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from support.minio import KEYS
from support.programs import BIN_DIRECTORY, REFERENCE_BIN_DIRECTORY
from support.server import Server
from support.store_emulator import BUCKET, StoreEmulator, create_s3_client

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def get_store_arguments(store):
    return [f"--store=s3://{BUCKET}/database", f"--endpoint={store.endpoint}"]


def start_candidate(store, directory, *arguments):
    arguments = ["--role=candidate", *get_store_arguments(store), *arguments]
    return Server(directory, *arguments, **KEYS)


def run_fixture_script(name, dsn):
    command = [REFERENCE_BIN_DIRECTORY / "psql", "-Xq", "-v", "ON_ERROR_STOP=1", dsn]
    subprocess.run([*command, "-f", FIXTURE_DIRECTORY / f"{name}.sql"], check=True)


def restore_fixture(name, store):
    client = create_s3_client(store.endpoint)
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.gz") as archive:
        for member in archive:
            body = archive.extractfile(member).read()
            client.put_object(Bucket=BUCKET, Key=member.name, Body=body)


def write_fixture(name, directory):
    with StoreEmulator(BIN_DIRECTORY, directory / "store") as store:
        options = ["--checkpoint-interval=16"]
        with start_candidate(store, directory / "server", *options) as server:
            server.wait_until_ready()
            run_fixture_script(name, server.dsn)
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
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(sys.argv[1], Path(temporary_directory))
