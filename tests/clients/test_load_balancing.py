"""Runs the examples of docs/load-balancing.md with killed, frozen and stale replicas."""

import contextlib
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from faults.deployment import PASSWORD, SQL_PORT, Deployment
from support.certificates import create_certificate
from support.programs import (
    JDBC_DRIVER,
    REFERENCE_BIN_DIRECTORY,
    ROOT_DIRECTORY,
    choose_loopback_host,
)
from support.waiting import wait_until

PAGE = (ROOT_DIRECTORY / "docs/load-balancing.md").read_text()
EXAMPLES = dict(re.findall(r"```(\w+)\n(.*?)```", PAGE, re.DOTALL))
READ_PORT, WRITE_PORT = 6433, 6432
ZONE_PORTS = (6441, 6442)
CREDENTIALS = f"user=admin password={PASSWORD}"


def find_unused_port():
    with socket.create_server(("", 0)) as listener:
        return listener.getsockname()[1]


class Site:
    """The servers that the page names. Each has a loopback address, and TLS on an HTTP port."""

    def __init__(self, directory):
        self.directory = directory
        self.balancer_host = choose_loopback_host()
        self.deployment = Deployment(
            directory / "servers",
            *(f"--tls-certificate={directory}/ca.pem", f"--tls-key={directory}/server.key"),
            "--max-staleness=3s",
            replicas=3,
        )
        names = ["db1", "db2", "replica1", "replica2", "replica3"]
        self.servers = dict(zip(names, self.deployment.servers.values(), strict=True))
        self.http_ports = {}
        hosts = [server.host for server in self.servers.values()]
        create_certificate(
            self.balancer_host, directory / "ca.pem", directory / "server.key", hosts
        )

    def start_servers(self):
        self.deployment.start_store()
        for name, server in self.servers.items():
            self.http_ports[name] = find_unused_port()
            server.environment["FENCELINE_HTTP_PASSWORD"] = PASSWORD
            server.start(f"--http-listen=0.0.0.0:{self.http_ports[name]}", f"--zone=zone-{name}")
            wait_until(lambda item=server: item.assert_running() or "ready:" in item.read_log())

    def substitute_addresses(self, text):
        for name, server in self.servers.items():
            text = text.replace(
                f"{name}.internal:5433 check port 5480",
                f"{name}.internal:5433 check port {self.http_ports[name]}",
            ).replace(f"{name}.internal", server.host)
        return re.sub(r"\b5433\b", str(SQL_PORT), text).replace("0.0.0.0", self.balancer_host)

    def connect_to_balancer(self, port):
        return psycopg.connect(
            f"host={self.balancer_host} port={port} dbname=fenceline {CREDENTIALS}",
            sslmode="verify-full",
            sslrootcert=self.directory / "ca.pem",
            autocommit=True,
        )

    def make_replica_stale(self, replica):
        """The other replicas lose the candidates too, but read the log in the store."""
        self.deployment.store.add_fault("error", access_key=replica.name)
        for candidate in self.deployment.candidates:
            candidate.proxy.block_traffic()
        wait_until(lambda: "refusing queries" in replica.read_log())


@pytest.fixture
def site(tmp_path):
    running = Site(tmp_path)
    try:
        running.start_servers()
        yield running
    finally:
        running.deployment.stop()


@pytest.fixture
def haproxy(site):
    """Yields a function that returns the last state of a server, UP or DOWN."""
    (site.directory / "haproxy.cfg").write_text(site.substitute_addresses(EXAMPLES["haproxy"]))
    log_path = site.directory / "haproxy.log"
    command = ["/usr/sbin/haproxy", "-db", "-f", "haproxy.cfg"]
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, cwd=site.directory, stdout=log, stderr=log) as process,
    ):

        def get_state(name):
            assert process.poll() is None, log_path.read_text()
            return ["UP", *re.findall(rf"Server \w+/{name} is (\w+)", log_path.read_text())][-1]

        try:
            # Each server counts as up until its first check, and the standby then fails it.
            wait_until(lambda: get_state("db2") == "DOWN")
            yield get_state
        finally:
            process.kill()
            print(log_path.read_text())


def is_answered(connection):
    try:
        return connection.execute("SELECT 1").fetchone() == (1,)
    except psycopg.OperationalError:
        return False


def test_view_lists_only_healthy_replicas(site):
    _, killed, frozen = site.deployment.replicas
    rows = [(f"{site.servers[name].host}:{SQL_PORT}", f"zone-{name}") for name in site.servers][2:]
    with site.deployment.connect() as primary:
        wait_until(lambda: primary.execute(EXAMPLES["sql"]).fetchall() == rows)
        killed.kill()
        frozen.pause_process()
        wait_until(lambda: primary.execute(EXAMPLES["sql"]).fetchall() == rows[:1])


def test_libpq_skips_killed_and_stale_replicas(site):
    _, killed, stale = site.deployment.replicas
    dsn = f"{site.substitute_addresses(EXAMPLES['ini'])} {CREDENTIALS}"

    def query_replica():
        """Returns the host that answered."""
        command = [REFERENCE_BIN_DIRECTORY / "psql", "-XAt", "-c", "SELECT 1", "-c", r"\echo :HOST"]
        output = subprocess.check_output([*command, dsn], cwd=site.directory, text=True).split()
        assert output[0] == "1"
        return output[1]

    hosts = set()
    wait_until(lambda: hosts.add(query_replica()) or len(hosts) == 3)
    assert hosts == {replica.host for replica in site.deployment.replicas}
    killed.kill()
    site.make_replica_stale(stale)
    assert {query_replica() for _ in range(20)} == {site.servers["replica1"].host}


def test_haproxy_avoids_killed_and_stale_replicas(site, haproxy):
    _, killed, stale = site.deployment.replicas
    with contextlib.ExitStack() as stack:

        def open_connections(count):
            return [stack.enter_context(site.connect_to_balancer(READ_PORT)) for _ in range(count)]

        pool = open_connections(6)
        assert sum(map(is_answered, pool)) == 6
        killed.kill()
        assert sum(map(is_answered, pool)) == 4
        # Before the health check fails, HAProxy retries a refused connection on another server.
        assert all(map(is_answered, open_connections(4)))

        site.make_replica_stale(stale)
        wait_until(lambda: haproxy("replica3") == "DOWN")
        wait_until(
            lambda: sum(map(is_answered, pool)) == 2 and sum(item.closed for item in pool) == 4
        )
        assert all(map(is_answered, open_connections(6)))

        for candidate in site.deployment.candidates:
            candidate.proxy.restore_traffic()
        wait_until(lambda: haproxy("replica3") == "UP")


def list_zone_addresses(site, request, route):
    if route == "direct":
        return [(site.servers[name].host, SQL_PORT) for name in ("replica1", "replica2")]
    request.getfixturevalue("haproxy")
    return [(site.balancer_host, port) for port in ZONE_PORTS]


@pytest.mark.parametrize("route", ["direct", "haproxy"])
def test_psycopg_resends_past_a_frozen_and_a_killed_zone(site, request, route):
    example = {}
    exec(EXAMPLES["python"], example)
    with contextlib.ExitStack() as stack:
        zones = []
        for host, port in list_zone_addresses(site, request, route):
            dsn = f"host={host} port={port} dbname=fenceline {CREDENTIALS}"
            connection = stack.enter_context(psycopg.connect(dsn, autocommit=True))
            executor = stack.enter_context(ThreadPoolExecutor(1))
            zones.append((executor, lambda lent=connection: contextlib.nullcontext(lent)))
        nearest = site.servers["replica1"]
        nearest.pause_process()
        try:
            for value in range(3):
                assert example["query_with_resend"](zones, "SELECT %s", [value]) == [(value,)]
        finally:
            nearest.kill()
        assert example["query_with_resend"](zones, "SELECT %s", [3]) == [(3,)]
        site.servers["replica2"].kill()
        with pytest.raises(psycopg.OperationalError):
            example["query_with_resend"](zones, "SELECT %s", [4])


@pytest.mark.parametrize("route", ["direct", "haproxy"])
def test_jdbc_resends_past_a_frozen_and_a_killed_zone(site, request, route):
    (site.directory / "Resend.java").write_text(EXAMPLES["java"])
    sources = ["Resend.java", ROOT_DIRECTORY / "tests/clients/JdbcResendClient.java"]
    compiler = ["java", "-m", "jdk.compiler/com.sun.tools.javac.Main"]
    subprocess.run([*compiler, "-d", ".", *sources], cwd=site.directory, check=True)
    urls = [
        f"jdbc:postgresql://{host}:{port}/fenceline?user=admin&password={PASSWORD}"
        for host, port in list_zone_addresses(site, request, route)
    ]
    command = ["java", "-cp", f"{JDBC_DRIVER}:{site.directory}", "JdbcResendClient", *urls]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:

        def query_value(value):
            print(value, file=client.stdin, flush=True)
            return client.stdout.readline().strip()

        assert query_value("healthy") == "healthy"
        site.servers["replica1"].pause_process()
        assert [query_value(value) for value in "abc"] == list("abc")
        site.servers["replica1"].kill()
        assert query_value("killed") == "killed"
        site.servers["replica2"].kill()
        assert query_value("lost") == "failed"


def test_haproxy_follows_the_primary(site, haproxy):
    with site.connect_to_balancer(WRITE_PORT) as connection:
        connection.execute("CREATE TABLE accounts (id bigint PRIMARY KEY)")
    site.servers["db1"].kill()
    wait_until(lambda: (haproxy("db1"), haproxy("db2")) == ("DOWN", "UP"))
    with site.connect_to_balancer(WRITE_PORT) as connection:
        connection.execute("INSERT INTO accounts VALUES (7)")
