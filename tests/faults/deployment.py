"""Runs each `fenceline serve` process directly, with a proxy in front of its peer port.

Unlike `fenceline cluster`, it starts a server without waiting, and with options of its own.
"""

import contextlib
import http.client
import json
import os
import signal
import subprocess

import psycopg
from faults.tcp_proxy import TcpProxy
from support.cluster_supervisor import copy_logs
from support.programs import BIN_DIRECTORY, choose_loopback_host, make_history_environment
from support.store_admin import StoreAdmin
from support.waiting import wait_until

SQL_PORT, PEER_PORT, PROXY_PORT, HTTP_PORT, STORE_PORT = range(15432, 15437)
PASSWORD = "fault-test-password"
KEY_PREFIX = "database/"
DEFECT_MARKERS = ("assertion failed", "Sanitizer", "runtime error:", "terminate called")


def send_get_request(host, port, path):
    """Returns the body, or None unless the status is 200."""
    connection = http.client.HTTPConnection(host, port, timeout=1)
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read().decode() if response.status == 200 else None
    return None


def make_credentials(name):
    return {
        "AWS_ACCESS_KEY_ID": name,
        "AWS_SECRET_ACCESS_KEY": f"{name.split('-')[0]}-secret",
        "AWS_SESSION_TOKEN": "",
        "AWS_EC2_METADATA_DISABLED": "true",
    }


class Process:
    def __init__(self, directory, host):
        directory.mkdir(parents=True)
        self.name = directory.name
        self.host = host
        self.log_path = directory / "output.log"
        self.log_path.touch()
        self.command = []
        self.environment = {}
        self.process = None

    def start(self, *arguments):
        assert self.process is None, f"{self.name} already runs"
        command = [*self.command, *arguments]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                command,
                env={**os.environ, **make_history_environment(command), **self.environment},
                stdout=log,
                stderr=log,
            )

    def assert_running(self):
        exit_code = self.process.poll()
        assert exit_code is None, f"{self.name} exited with {exit_code}: {self.read_log()[-2000:]}"

    def kill(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def pause_process(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_process(self):
        self.process.send_signal(signal.SIGCONT)

    def read_log(self):
        return self.log_path.read_text(errors="replace")


class Server(Process):
    def __init__(self, directory, options):
        super().__init__(directory, choose_loopback_host())
        self.cache_directory = directory / "cache"
        self.proxy = TcpProxy((self.host, PROXY_PORT), (self.host, PEER_PORT))
        self.environment = {**make_credentials(self.name), "FENCELINE_ADMIN_PASSWORD": PASSWORD}
        self.command = [
            *(BIN_DIRECTORY / "fenceline", "serve", f"--name={self.name}"),
            *(f"--role={self.name.split('-')[0]}", f"--cache-dir={self.cache_directory}"),
            *(f"--listen={self.host}:{SQL_PORT}", f"--http-listen={self.host}:{HTTP_PORT}"),
            *(f"--peer-listen={self.host}:{PEER_PORT}", f"--peer-address={self.host}:{PROXY_PORT}"),
            *("--io-threads=2", "--compute-threads=2", *options),
        ]

    def get_role(self):
        """Returns None if the server is not ready or does not answer."""
        body = send_get_request(self.host, HTTP_PORT, "/ready")
        return body and json.loads(body)["role"]

    def wait_until_ready(self):
        wait_until(lambda: self.assert_running() or self.get_role())

    def restart(self, *arguments):
        self.kill()
        self.start(*arguments)
        self.wait_until_ready()

    def set_clock_offset(self, clock, seconds):
        """`clock` is "wall", "boot" or "monotonic". The first call must precede the start."""
        link = self.log_path.with_name(f"{clock}-clock-offset")
        link.with_suffix(".new").symlink_to(str(seconds))
        link.with_suffix(".new").replace(link)
        self.preload_library("clock_offset", {f"{clock.upper()}_CLOCK_OFFSET": str(link)})

    def add_slow_disk_switch(self):
        """Returns a path whose existence slows the cache's reads. Call it before the start."""
        path = self.log_path.with_name("slow-disk")
        self.preload_library("slow_disk", {"SLOW_DISK_SWITCH": str(path)})
        return path

    def preload_library(self, name, variables):
        # The loader only warns about a missing library, so the test would run without its fault.
        library_path = (BIN_DIRECTORY.parent / f"tests/lib{name}.so").resolve(strict=True)
        self.environment |= {
            **variables,
            "LD_PRELOAD": str(library_path),
            "ASAN_OPTIONS": f"{os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
        }

    def get_metric(self, name):
        """`name` includes the labels."""
        lines = wait_until(lambda: send_get_request(self.host, HTTP_PORT, "/metrics")).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"{name} "))


class Deployment:
    """Its servers are candidate-1 (the first primary), candidate-2, ..., replica-1, ..."""

    def __init__(self, directory, *options, candidates=2, replicas=2, has_adjustable_clocks=False):
        self.directory = directory
        self.emulator = Process(directory / "store", choose_loopback_host())
        self.emulator.command = [
            *(BIN_DIRECTORY / "fenceline-store-emulator", "--profile=fast"),
            *(f"--dir={directory}/store/data", f"--listen={self.emulator.host}:{STORE_PORT}"),
        ]
        self.endpoint = f"http://{self.emulator.host}:{STORE_PORT}"
        self.store_status = {"url": f"s3://fenceline/{KEY_PREFIX[:-1]}", "endpoint": self.endpoint}
        self.store = StoreAdmin(f"{self.endpoint}/_admin")
        self.store_options = [f"--store={self.store_status['url']}", "--endpoint", self.endpoint]
        self.options = [*self.store_options, *options]
        self.servers = {}
        self.dsns = {}
        self.candidates = [self.add_server("candidate") for _ in range(candidates)]
        self.replicas = [self.add_server("replica") for _ in range(replicas)]
        for server in self.servers.values() if has_adjustable_clocks else ():
            for clock in ("wall", "boot", "monotonic"):
                server.set_clock_offset(clock, 0)

    def add_server(self, role):
        """Returns a server that is not started."""
        name = f"{role}-{sum(name.startswith(role) for name in self.servers) + 1}"
        server = self.servers[name] = Server(self.directory / name, self.options)
        self.dsns[name] = self.format_dsn([server])
        return server

    def format_dsn(self, servers):
        hosts = ",".join(server.host for server in servers)
        return f"host={hosts} port={SQL_PORT} dbname=fenceline user=admin password={PASSWORD}"

    def start(self):
        self.start_store()
        for servers in (self.candidates[:1], [*self.candidates[1:], *self.replicas]):
            for server in servers:
                server.start()
            for server in servers:
                server.wait_until_ready()
        # Followers also work without the stream, so a test would not notice that it is broken.
        if self.candidates:
            wait_until(lambda: self.count_followers() == len(self.servers) - 1)

    def count_followers(self):
        with self.connect(self.wait_for_primary().name) as connection:
            return connection.execute("SELECT count(*) FROM fenceline.replicas").fetchone()[0]

    def start_store(self):
        self.emulator.start()
        wait_until(lambda: send_get_request(self.emulator.host, STORE_PORT, "/_admin/stats"))

    def stop(self):
        """Kills every process. Fails if one crashed."""
        processes = [*self.servers.values(), self.emulator]
        crashed = [
            f"{item.name} with exit_code={item.process.returncode}"
            for item in processes
            if item.process and item.process.poll()
        ]
        for process in processes:
            process.kill()
            print(f"--- {process.name}\n{process.read_log()[-2000:]}")
            crashed += [process.name for marker in DEFECT_MARKERS if marker in process.read_log()]
        for server in self.servers.values():
            server.proxy.close()
        assert not crashed, f"crashed: {crashed}; the logs are in {copy_logs(self.directory)}"

    @property
    def primary_dsn(self):
        return f"{self.format_dsn(self.candidates)} target_session_attrs=read-write"

    def connect(self, name=None, **options):
        """Connects in autocommit mode to the server `name`, or to the primary."""
        dsn = self.dsns[name] if name else self.primary_dsn
        return psycopg.connect(dsn, autocommit=True, **options)

    def wait_for_primary(self, excluded=None):
        candidates = [server for server in self.candidates if server is not excluded]
        return wait_until(lambda: [item for item in candidates if item.get_role() == "primary"])[0]

    def list_keys(self, prefix=""):
        return {key.removeprefix(KEY_PREFIX) for key in self.store.list_keys(KEY_PREFIX + prefix)}

    def run_verify(self):
        """Runs `fenceline verify`, and returns the completed process."""
        return subprocess.run(
            [BIN_DIRECTORY / "fenceline", "verify", *self.store_options],
            env={**os.environ, **make_credentials("candidate"), **self.store.listing_variables},
            capture_output=True,
            text=True,
        )
