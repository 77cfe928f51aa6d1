"""The status page in headless Chromium."""

import html
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from support.server import REPLICA_KEYS, Server, fetch_url, get_store_arguments
from support.waiting import wait_until

MARKUP = "<img src=x onerror=document.body.remove()>"


def render_page(url, profile_directory):
    """Returns the document after several polls."""
    command = [
        *("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run"),
        *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
        *("--no-proxy-server", f"--user-data-dir={profile_directory}"),
        f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {urlsplit(url).hostname}",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *("--virtual-time-budget=3000", "--dump-dom", url),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200)
    assert result.returncode == 0, result.stderr
    return result.stdout


def wait_for_status(url, minimum_counts):
    """Waits until status.json contains each key of `minimum_counts` that many times."""

    def has_minimum_counts():
        status = fetch_url(url + "/status.json")
        return all(status.count(text) >= count for text, count in minimum_counts.items())

    wait_until(has_minimum_counts)


def find_rows(document, body_id):
    body = re.search(f'<tbody id="{body_id}">(.*?)</tbody>', document, re.DOTALL)[1]
    rows = re.findall("<tr>(.*?)</tr>", body)
    return [[html.unescape(cell) for cell in re.findall("<td>(.*?)</td>", row)] for row in rows]


def test_shows_followers_and_budget_with_names_as_text(start_cluster, tmp_path):
    cluster = start_cluster("--lease-period=20s", standbys=1)
    url = cluster.http_urls["candidate-1"]
    arguments = ["--role=replica", f"--name={MARKUP}", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, **REPLICA_KEYS):
        wait_for_status(url, {MARKUP: 1, '"lag_commit_count":0': 3, '"budget":3500': 2})
        wait_for_status(url, {'"replica_count":2': 1})
        document = render_page(url, tmp_path / "profile")
    assert '<h1 id="name">candidate-1 · Fenceline</h1>' in document
    assert [(row[0], row[1], row[4]) for row in find_rows(document, "followers")] == [
        (MARKUP, "replica", "0"),
        ("candidate-2", "standby", "0"),
        ("replica-1", "replica", "0"),
    ]
    assert "Replicas: 2. Zones: 2. Disk space: 10.0 GiB. Planned: " in document
    assert find_rows(document, "sizing")[3][1:3] == ["10.0 GiB", "4"]
    assert re.search(r"The cluster asks for \d+ of 3500 requests/s", document)
    assert re.search(r'<polyline id="request_rate"[^>]* points="0,[\d.]+ [\d.]+,', document)
    assert "<img" not in document


def test_shows_pending_changes_with_names_as_text(start_cluster, tmp_path):
    cluster = start_cluster("--lease-period=20s")
    url = cluster.http_urls["replica-1"]
    cluster.store.add_fault("hold_before", method="PUT", key="*.table")
    with cluster.connect() as client, ThreadPoolExecutor() as pool:
        pool.submit(client.execute, f'CREATE TABLE "{MARKUP}" (id integer PRIMARY KEY)')
        wait_for_status(url, {MARKUP: 1})
        cluster.send_signal("candidate-1")  # Without a primary, the change stays pending.
    cluster.store.remove_all_faults()
    document = render_page(url, tmp_path / "profile")
    assert [row[1:] for row in find_rows(document, "changes")] == [[MARKUP, "create"]]
    assert "<img" not in document


def test_works_behind_the_http_password(cluster, tmp_path):
    arguments = ["--role=replica", *get_store_arguments(cluster)]
    with Server(tmp_path, *arguments, FENCELINE_HTTP_PASSWORD="x", **REPLICA_KEYS) as server:
        server.wait_until_ready()
        document = render_page(
            server.http_url.replace("//", "//fenceline:x@"), tmp_path / "profile"
        )
    assert '<p id="summary">Role: replica.' in document
