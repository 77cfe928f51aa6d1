"""A server behind an HTTP proxy does not take the proxy's own responses for those of the store."""

import contextlib
import http.client
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import psycopg
import pytest
from support.minio import KEYS
from support.server import REPLICA_KEYS, Server
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


class ProxyHandler(BaseHTTPRequestHandler):
    """Forwards to the emulator whatever the URL's host is."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith(".parquet") and self.server.upload_responses:
            return self.write_response(*self.server.upload_responses.pop())
        target = urlsplit(self.path)._replace(scheme="", netloc="").geturl()
        with contextlib.closing(http.client.HTTPConnection(self.server.store_address)) as store:
            store.request(self.command, target, body, dict(self.headers))
            response = store.getresponse()
            return self.write_response(response.status, response.headers["ETag"], response.read())

    do_GET = do_PUT = do_POST = forward_request  # noqa: N815

    def write_response(self, status, entity_tag, body):
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        if entity_tag:
            self.send_header("ETag", entity_tag)
        self.end_headers()
        self.wfile.write(body)


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 1024


@pytest.fixture
def proxy(cluster):
    with ProxyServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.store_address = urlsplit(cluster.store_status["endpoint"]).netloc
        server.upload_responses = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def start_candidate(directory, store_url, proxy):
    # 0.0.0.0 does not count as loopback, but a direct connection reaches the proxy too.
    endpoint = f"--endpoint=http://0.0.0.0:{proxy.server_port}"
    arguments = [f"--store={store_url}", endpoint, "--allow-plaintext-store", "--lease-period=60s"]
    variables = {"http_proxy": f"127.0.0.1:{proxy.server_port}", "no_proxy": "other.invalid"}
    return Server(directory, "--role=candidate", *arguments, **KEYS, **variables)


@pytest.mark.parametrize(
    "response",
    [(200, None, b"<html>Blocked</html>"), (200, '"1"', b"<html>Blocked</html>"), (200, None, b"")],
    ids=["page", "static_page", "empty"],
)
def test_repeats_an_upload_that_the_proxy_answers_itself(cluster, proxy, tmp_path, response):
    store_url = f"s3://{urlsplit(cluster.store_status['url']).netloc}/{uuid.uuid4()}"
    with start_candidate(tmp_path / "candidate", store_url, proxy) as candidate:
        candidate.wait_until_ready()
        with psycopg.connect(candidate.dsn, autocommit=True) as writer:
            wait_until(lambda: writer.execute("SELECT NOT pg_is_in_recovery()").fetchone()[0])
            proxy.upload_responses.append(response)
            writer.execute("CREATE TABLE notes (note text); INSERT INTO notes VALUES ('paid')")
        assert not proxy.upload_responses
    arguments = [f"--store={store_url}", f"--endpoint={cluster.store_status['endpoint']}"]
    with Server(tmp_path / "replica", "--role=replica", *arguments, **REPLICA_KEYS) as replica:
        replica.wait_until_ready()
        with psycopg.connect(replica.dsn) as reader:
            assert reader.execute("SELECT note FROM notes").fetchall() == [("paid",)]
