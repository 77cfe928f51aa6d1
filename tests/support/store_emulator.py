"""Starts the store emulator and calls its admin API."""

import json
import subprocess
import urllib.request
from pathlib import Path

import boto3
import botocore.config

BUCKET = "fenceline"


class StoreAdmin:
    """The calls under `admin_url`, which docs/store-emulator.md describes."""

    def __init__(self, admin_url):
        self.admin_url = admin_url

    def send_request(self, method, path, body=""):
        request = urllib.request.Request(
            f"{self.admin_url}/{path}", data=body.encode() or None, method=method
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=60) as response:
            return json.load(response)

    def get_statistics(self):
        return self.send_request("GET", "stats")

    def set_profile(self, name):
        self.send_request("PUT", "profile", name)

    def set_listing_delay(self, delay_ms):
        self.send_request("PUT", "listing-delay", str(delay_ms))

    def list_keys(self, prefix=""):
        """Returns the size of each object by key, without the listing delay."""
        return self.send_request("GET", f"keys?prefix={prefix}")

    def add_fault(self, action, **fields):
        """Returns the ID of the rule."""
        return self.send_request("POST", "faults", json.dumps({"action": action, **fields}))["id"]

    def get_fault(self, fault_id):
        return self.send_request("GET", "faults")[fault_id]

    def remove_fault(self, fault_id, discard=False):
        """Releases the requests that the rule holds or, with `discard`, drops them."""
        self.send_request("DELETE", f"faults/{fault_id}{'?discard' if discard else ''}")

    def remove_all_faults(self):
        self.send_request("DELETE", "faults")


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


def create_s3_client(endpoint, access_key="candidate", secret_key=None, **options):
    """Returns a boto3 client that does not retry. `options` are those of botocore's Config."""
    return boto3.Session().client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        aws_access_key_id=access_key,
        aws_secret_access_key=secret_key or f"{access_key.split('-')[0]}-secret",
        config=botocore.config.Config(
            retries={"total_max_attempts": 1}, proxies={}, max_pool_connections=32, **options
        ),
    )
