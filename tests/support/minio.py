"""Runs MinIO on loopback, with an empty bucket."""

import contextlib
import shutil
import subprocess

import botocore.exceptions
from support.programs import choose_loopback_host
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

KEYS = {"AWS_ACCESS_KEY_ID": "candidate", "AWS_SECRET_ACCESS_KEY": "candidate-secret"}


def create_bucket(endpoint):
    with contextlib.suppress(botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
        return create_s3_client(endpoint).create_bucket(Bucket=BUCKET)
    return None


@contextlib.contextmanager
def run_minio(directory):
    """Yields the endpoint, which accepts KEYS."""
    address = f"{choose_loopback_host()}:15900"
    environment = {
        "HOME": directory,
        "MINIO_ROOT_USER": KEYS["AWS_ACCESS_KEY_ID"],
        "MINIO_ROOT_PASSWORD": KEYS["AWS_SECRET_ACCESS_KEY"],
        **dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off"),
    }
    command = [shutil.which("minio"), "server", directory / "minio", "--address", address]
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: create_bucket(f"http://{address}"))
            yield f"http://{address}"
        finally:
            process.kill()
