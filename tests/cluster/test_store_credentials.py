"""Store credentials from the standard AWS sources. No test reaches a metadata service."""

import contextlib
import datetime
import http.server
import json
import threading
from pathlib import Path

import psycopg
import pytest
from support.server import Server, fetch_url, get_store_arguments
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


def format_credentials(access_key, **members):
    """Returns credentials that expire in 2 s, so that a server loads them every second."""
    expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=2)
    return json.dumps(
        {"AccessKeyId": access_key, "SecretAccessKey": "replica-secret", **members}
        | {"Expiration": expiry.strftime("%Y-%m-%dT%H:%M:%SZ")}
    )


def write_file(path, text):
    """Replaces the file atomically."""
    path.parent.mkdir(exist_ok=True)
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


def start_replica(cluster, directory, **variables):
    # A replica that ignores the stream keeps reading the log from the store.
    arguments = ["--role=replica", "--log-delay=1h", *get_store_arguments(cluster)]
    return Server(directory, *arguments, **variables)


def wait_for_request(cluster, access_key):
    rule = cluster.store.add_fault("hold_before", access_key=access_key, delay_ms=1)
    wait_until(lambda: cluster.store.get_fault(rule)["injected"])
    cluster.store.remove_fault(rule)


@contextlib.contextmanager
def serve_mock(create_body):
    """Yields the URL of a server whose answer is `create_body(handler)`, or status 500 for None."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if (body := create_body(self)) is None:
                self.send_error(500)
                return
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as mock:
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{mock.server_port}"
        finally:
            mock.shutdown()


def write_keys(directory, access_key):
    secret_key = access_key.split("-")[0] + "-secret"
    text = f"[default]\naws_access_key_id = {access_key}\naws_secret_access_key = {secret_key}\n"
    write_file(directory / ".aws/credentials", text)


def test_reads_a_named_profile(cluster, tmp_path):
    write_file(
        tmp_path / ".aws/credentials",
        "[default]\naws_access_key_id = wrong\naws_secret_access_key = wrong\n"
        "[billing]\naws_access_key_id = replica-profile\naws_secret_access_key = replica-secret\n",
    )
    with start_replica(cluster, tmp_path, AWS_PROFILE="billing") as server:
        server.wait_until_ready()
        wait_for_request(cluster, "replica-profile")


def test_refreshes_from_a_process_and_survives_its_failure(cluster, tmp_path):
    path = tmp_path / "credentials.json"
    write_file(tmp_path / ".aws/config", f"[default]\ncredential_process = cat {path}\n")
    write_file(path, format_credentials("replica-first", Version=1, SessionToken="first-token"))
    with start_replica(cluster, tmp_path) as server:
        server.wait_until_ready()
        write_file(path, "not JSON")
        wait_until(lambda: "cannot refresh the store credentials" in server.read_log())
        wait_for_request(cluster, "replica-first")
        write_file(path, format_credentials("replica-next", Version=1, SessionToken="next-token"))
        wait_for_request(cluster, "replica-next")
        output = server.read_log() + fetch_url(server.http_url + "/metrics")
    assert not any(secret in output for secret in ("replica-secret", "first-token", "next-token"))


@pytest.mark.uninstrumented("waits for the 30 s timeout of a credential source")
def test_stalled_process_has_no_sockets_and_is_replaced(cluster, tmp_path):
    path, script, pid_path = (tmp_path / name for name in ("credentials.json", "script", "pid"))
    write_file(tmp_path / ".aws/config", f"[default]\ncredential_process = sh {script}\n")
    write_file(path, format_credentials("replica-first", Version=1))
    write_file(script, f"cat {path}")
    with start_replica(cluster, tmp_path) as server:
        server.wait_until_ready()
        write_file(script, f"echo $$ >{pid_path}; exec sleep 100")
        process_id = wait_until(lambda: pid_path.exists() and pid_path.read_text().strip())
        descriptors = Path(f"/proc/{process_id}/fd").iterdir()
        assert not [link for link in descriptors if int(link.name) > 2 and link.is_socket()]
        write_file(path, format_credentials("replica-next", Version=1))
        write_file(script, f"cat {path}")
        wait_for_request(cluster, "replica-next")
        assert "cannot refresh the store credentials" in server.read_log()
        assert not Path(f"/proc/{process_id}/exe").exists()


def test_refreshes_from_a_container_endpoint_and_signs_for_the_profile_region(tmp_path):
    signed_requests = []

    def create_body(request):
        """Plays the credential endpoint, and a store that is unavailable."""
        if request.path == "/credentials":
            return format_credentials("key", Token="next" if signed_requests else "first")
        signed_requests.append(request.headers)
        return None

    write_file(tmp_path / ".aws/config", "[default]\nregion = eu-north-1\n")
    with serve_mock(create_body) as url:
        arguments = ["--role=replica", "--store=s3://bucket/prefix", f"--endpoint={url}"]
        with Server(tmp_path, *arguments, AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{url}/credentials"):
            wait_until(
                lambda: signed_requests and signed_requests[-1]["x-amz-security-token"] == "next"
            )
    assert signed_requests[0]["x-amz-security-token"] == "first"
    assert "/eu-north-1/s3/" in signed_requests[0]["Authorization"]


def test_commit_succeeds_with_new_keys_after_the_store_rejects_the_old_ones(cluster, tmp_path):
    rejections = [
        (400, "ExpiredToken"),
        (403, "InvalidAccessKeyId"),
        (403, "SignatureDoesNotMatch"),
    ]
    arguments = [*get_store_arguments(cluster), "--store=s3://fenceline/rotation"]
    write_keys(tmp_path, "candidate-key0")
    with Server(tmp_path, "--role=candidate", "--lease-period=20s", *arguments) as server:
        server.wait_until_ready()
        with psycopg.connect(server.dsn, autocommit=True) as connection:
            connection.execute("CREATE TABLE events (id integer)")
            for index, (status, code) in enumerate(rejections):
                write_keys(tmp_path, f"candidate-key{index + 1}")
                cluster.store.add_fault(
                    "error", access_key=f"candidate-key{index}", status=status, code=code
                )
                connection.execute("INSERT INTO events VALUES (%s)", [index])
            assert connection.execute("SELECT count(*) FROM events").fetchone() == (3,)


def test_failed_source_is_not_replaced_by_the_next_one(cluster, tmp_path):
    container_requests = []

    def create_body(request):
        container_requests.append(request.path)
        return format_credentials("replica-container", Token="token")

    path = tmp_path / "credentials.json"
    write_file(tmp_path / ".aws/config", f"[default]\ncredential_process = cat {path}\n")
    with serve_mock(create_body) as url:
        variables = {"AWS_CONTAINER_CREDENTIALS_FULL_URI": url}
        with start_replica(cluster, tmp_path, **variables) as server:
            wait_until(lambda: container_requests or server.process.poll())
            assert not container_requests
            assert "no store credentials from the AWS profile" in server.wait_for_failure()

        write_file(path, format_credentials("replica-first", Version=1))
        with start_replica(cluster, tmp_path, **variables) as server:
            server.wait_until_ready()
            (tmp_path / ".aws/config").unlink()
            wait_until(lambda: container_requests or "cannot refresh" in server.read_log())
            assert not container_requests
            wait_for_request(cluster, "replica-first")


@pytest.mark.parametrize(
    ("variables", "config", "expected_message"),
    [
        ({"AWS_ACCESS_KEY_ID": "replica"}, "", "set both AWS_ACCESS_KEY_ID and"),
        ({"AWS_PROFILE": "biling"}, "[profile billing]\n", "is in neither AWS profile file"),
        ({}, "[default]\nsso_session = billing\n", "no store credentials from the AWS profile"),
        ({}, "[default\n", "is unreadable or malformed"),
    ],
)
def test_refuses_an_incomplete_source(cluster, tmp_path, variables, config, expected_message):
    write_file(tmp_path / ".aws/config", config)
    with start_replica(cluster, tmp_path, **variables) as server:
        assert expected_message in server.wait_for_failure()


def test_explains_missing_credentials(cluster, tmp_path):
    with start_replica(cluster, tmp_path) as server:
        assert "no store credentials: set AWS_ACCESS_KEY_ID" in server.wait_for_failure()
