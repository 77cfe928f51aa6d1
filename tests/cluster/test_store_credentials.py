"""Store credentials from the standard AWS sources. No test reaches a metadata service."""

import datetime
import http.server
import json
import threading
from pathlib import Path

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

    class Handler(http.server.BaseHTTPRequestHandler):
        """Plays the credential endpoint, and a store that is unavailable."""

        def do_GET(self):
            if self.path != "/credentials":
                signed_requests.append(self.headers)
                self.send_error(500)
                return
            body = format_credentials("key", Token="next" if signed_requests else "first").encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    write_file(tmp_path / ".aws/config", "[default]\nregion = eu-north-1\n")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as mock:
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{mock.server_port}"
        arguments = ["--role=replica", "--store=s3://bucket/prefix", f"--endpoint={url}"]
        with Server(tmp_path, *arguments, AWS_CONTAINER_CREDENTIALS_FULL_URI=f"{url}/credentials"):
            wait_until(
                lambda: signed_requests and signed_requests[-1]["x-amz-security-token"] == "next"
            )
        mock.shutdown()
    assert signed_requests[0]["x-amz-security-token"] == "first"
    assert "/eu-north-1/s3/" in signed_requests[0]["Authorization"]


def test_explains_missing_credentials(cluster, tmp_path):
    with start_replica(cluster, tmp_path) as server:
        assert "no store credentials: set AWS_ACCESS_KEY_ID" in server.wait_for_failure()
