"""Runs one `fenceline proxy` process."""

import subprocess
import sys
import urllib.error

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from support.programs import BIN_DIRECTORY, choose_loopback_host
from support.server import fetch_metrics, fetch_url
from support.waiting import wait_until


class Proxy:
    """A context manager. It is given only the server of `dsn`, whose user its clients have."""

    def __init__(self, directory, dsn, *arguments, socket_directory=None):
        server = conninfo_to_dict(dsn)
        self.host = host = choose_loopback_host()
        self.http_url = f"http://{host}:16480"
        self.read_dsn = make_conninfo(dsn, host=str(socket_directory or host), port=16433)
        self.write_dsn = make_conninfo(dsn, host=host, port=16432)
        self.log_path = directory / f"proxy-{host}.log"
        address = f"{socket_directory}/.s.PGSQL.16433" if socket_directory else f"{host}:16433"
        command = [
            *(BIN_DIRECTORY / "fenceline", "proxy", f"--server={server['host']}:{server['port']}"),
            *(f"--listen={address}", f"--write-listen={host}:16432"),
            *(f"--http-listen={host}:16480", *arguments),
        ]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def __enter__(self):
        try:
            wait_until(self.is_listening)
        except BaseException:
            self.process.kill()
            raise
        return self

    def __exit__(self, *exception):
        self.process.terminate()
        exit_status = self.process.wait()
        print(self.log_path.read_text()[-4000:], file=sys.stderr)
        assert exit_status == 0

    def is_listening(self):
        assert self.process.poll() is None, self.log_path.read_text()
        try:
            return fetch_url(self.http_url + "/health")
        except (urllib.error.URLError, ConnectionError):
            return False

    def fetch_metric(self, name):
        return fetch_metrics(self.http_url).get(name, 0)

    def connect_reader(self, **options):
        return psycopg.connect(self.read_dsn, **{"autocommit": True, **options})

    def connect_writer(self, **options):
        return psycopg.connect(self.write_dsn, **{"autocommit": True, **options})
