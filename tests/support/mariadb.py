"""Runs MariaDB with its S3 engine on a store emulator, as a peer for benchmarks."""

import getpass
import subprocess

from support.programs import choose_loopback_host
from support.store_emulator import BUCKET
from support.waiting import wait_until


class MariaDb:
    """Needs Debian's mariadb-server and mariadb-plugin-s3. A context manager."""

    def __init__(self, directory, emulator):
        emulator.admin.set_listing_delay(0)
        store_host, store_port = emulator.endpoint.removeprefix("http://").split(":")
        host = choose_loopback_host()
        options = ["--no-defaults", f"--datadir={directory}", f"--user={getpass.getuser()}"]
        subprocess.run(["mariadb-install-db", *options], check=True, stdout=subprocess.DEVNULL)
        self.process = subprocess.Popen(
            ["/usr/sbin/mariadbd", *options, f"--bind-address={host}", "--port=13306"]
            + [f"--socket={directory}/socket", "--skip-grant-tables", "--plugin-load-add=ha_s3"]
            + ["--plugin-maturity=alpha", "--open-files-limit=20000"]
            + [f"--s3-host-name={store_host}", f"--s3-port={store_port}", "--s3-use-http=ON"]
            + ["--s3-protocol-version=Path", f"--s3-bucket={BUCKET}", "--s3-region=us-east-1"]
            + ["--s3-access-key=candidate", "--s3-secret-key=candidate-secret"]
            + ["--s3-pagecache-buffer-size=4G", "--s3-pagecache-file-hash-size=16384"],
            stderr=subprocess.DEVNULL,
        )
        self.client_options = ["--no-defaults", f"--host={host}", "--port=13306"]
        ping = ["mariadb-admin", *self.client_options, "ping"]
        wait_until(lambda: subprocess.run(ping, capture_output=True).returncode == 0)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()

    def execute(self, sql):
        """Returns the rows as lines of tab-separated values."""
        command = ["mariadb", *self.client_options, "--batch", "--skip-column-names", "test"]
        return subprocess.check_output(command, input=sql, text=True)

    def replay_queries(self, path, client_count):
        """Each client sends every line of the file `path`, as text."""
        subprocess.run(
            ["mariadb-slap", *self.client_options, "--create-schema=test", "--no-drop", "--silent"]
            + [f"--query={path}", "--delimiter=;", f"--concurrency={client_count}"],
            check=True,
        )
