"""Runs MinIO on loopback, with an empty bucket."""

import contextlib
import os
import shutil
import subprocess
import tempfile

import botocore.exceptions
from support.certificates import create_certificate
from support.programs import choose_loopback_host
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

KEYS = {"AWS_ACCESS_KEY_ID": "candidate", "AWS_SECRET_ACCESS_KEY": "candidate-secret"}


def create_bucket(endpoint, certificate):
    with contextlib.suppress(botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
        return create_s3_client(endpoint, ca_file=certificate).create_bucket(Bucket=BUCKET)
    return None


@contextlib.contextmanager
def run_minio(directory, uses_tls=False):
    """Yields the endpoint, which accepts KEYS. With TLS, its certificate is certs/public.crt."""
    host = choose_loopback_host()
    address = f"{host}:15900"
    endpoint = f"{'https' if uses_tls else 'http'}://{address}"
    certificate = directory / "certs/public.crt" if uses_tls else None
    if certificate:
        create_certificate(host, certificate, certificate.with_name("private.key"))
    environment = {
        "HOME": directory,
        "MINIO_ROOT_USER": KEYS["AWS_ACCESS_KEY_ID"],
        "MINIO_ROOT_PASSWORD": KEYS["AWS_SECRET_ACCESS_KEY"],
        **dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off"),
    }
    command = [shutil.which("minio"), "server", "--address", address]
    command += ["--certs-dir", directory / "certs"]
    directory.mkdir(parents=True, exist_ok=True)
    data_parent = os.environ.get("FENCELINE_TEST_MINIO_DIRECTORY", directory)
    # Linux divides the CPU among sessions. Like the emulator, MinIO gets a share of its own.
    with (
        tempfile.TemporaryDirectory(prefix="minio-", dir=data_parent) as data_directory,
        subprocess.Popen(
            [*command, data_directory], env=environment, start_new_session=True
        ) as process,
    ):
        try:
            wait_until(lambda: create_bucket(endpoint, certificate))
            yield endpoint
        finally:
            process.kill()
