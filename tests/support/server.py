"""Runs one `fenceline serve` process, for tests that choose its options and environment."""

import os
import signal
import subprocess
import sys
import urllib.error
import urllib.request

from support.programs import BIN_DIRECTORY, choose_loopback_host, make_history_environment
from support.waiting import wait_until

PASSWORD = "admin-password"
REPLICA_KEYS = {"AWS_ACCESS_KEY_ID": "replica", "AWS_SECRET_ACCESS_KEY": "replica-secret"}


def fetch_url(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return response.read().decode()


def fetch_metrics(http_url):
    lines = fetch_url(http_url + "/metrics").splitlines()
    samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
    return {name: float(value) for name, _, value in samples}


def get_store_arguments(cluster):
    return ["--store", cluster.store_status["url"], "--endpoint", cluster.store_status["endpoint"]]


class Server:
    """A context manager. It sees no AWS setting of the user, and no metadata service."""

    def __init__(self, directory, *arguments, bin_directory=BIN_DIRECTORY, host=None, **variables):
        assert any(
            str(argument).startswith(("--endpoint", "--config")) for argument in arguments
        ), "without an endpoint, the server would connect to Amazon S3"
        directory.mkdir(exist_ok=True)
        self.host = host = host or choose_loopback_host()
        self.http_url = f"http://{host}:15480"
        self.dsn = f"host={host} port=15433 dbname=fenceline user=admin password={PASSWORD}"
        self.log_path = directory / "output.log"
        command = [
            *(bin_directory / "fenceline", "serve", "--io-threads=2", "--compute-threads=2"),
            *(f"--listen={host}:15433", f"--http-listen={host}:15480", *arguments),
        ]
        environment = {
            **{name: value for name, value in os.environ.items() if not name.startswith("AWS_")},
            "HOME": directory,
            "AWS_EC2_METADATA_DISABLED": "true",
            "FENCELINE_ADMIN_PASSWORD": PASSWORD,
            **make_history_environment(arguments),
            **variables,
        }
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        exit_status = self.process.wait()
        print(self.read_log()[-4000:], file=sys.stderr)
        assert exit_status >= 0 or exit_status == -signal.SIGKILL, f"exit_status={exit_status}"

    def read_log(self):
        return self.log_path.read_text()

    def is_ready(self):
        assert self.process.poll() is None, self.read_log()
        try:
            return fetch_url(self.http_url + "/ready")
        except (urllib.error.URLError, ConnectionError):
            return False

    def wait_until_ready(self):
        wait_until(self.is_ready, timeout_s=120)

    def wait_for_failure(self):
        """Returns the output of a server that is expected not to start."""
        assert self.process.wait(timeout=120) > 0
        return self.read_log()
