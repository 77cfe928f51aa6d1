"""Starts the store emulator and creates S3 clients for it."""

import subprocess
from pathlib import Path

import boto3
import botocore.config
from support.store_admin import StoreAdmin

BUCKET = "fenceline"


class StoreEmulator:
    """An emulator process on a free loopback port. A context manager."""

    def __init__(self, bin_directory: Path, data_directory: Path, profile="fast"):
        program = bin_directory / "fenceline-store-emulator"
        self.process = subprocess.Popen(
            [program, "--dir", data_directory, "--listen", "127.0.0.1:0", "--profile", profile],
            stdout=subprocess.PIPE,
            text=True,
        )
        address = self.process.stdout.readline().removeprefix("listening on ").strip()
        assert address, "the emulator exited before it listened"
        self.endpoint = f"http://{address}"
        self.admin = StoreAdmin(f"{self.endpoint}/_admin")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.communicate()


def create_s3_client(endpoint, access_key="candidate", secret_key=None, ca_file=None, **options):
    """Returns a boto3 client that does not retry. `options` are those of botocore's Config."""
    return boto3.Session().client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        verify=ca_file and str(ca_file),
        aws_access_key_id=access_key,
        aws_secret_access_key=secret_key or f"{access_key.split('-')[0]}-secret",
        config=botocore.config.Config(
            retries={"total_max_attempts": 1}, proxies={}, max_pool_connections=32, **options
        ),
    )
