"""Runs `fenceline import` on objects in the bucket of a cluster."""

import subprocess
import uuid

from support.cluster import ENVIRONMENT
from support.programs import BIN_DIRECTORY
from support.store_emulator import BUCKET, create_s3_client

MONTH_FILES = {f"month={month}/part-0.csv": f"id\n{month}\n{month}\n" for month in (1, 2, 3)}
MONTH_ROWS = [(month, month) for month in (1, 1, 2, 2, 3, 3)]


class ObjectSource:
    """A new directory in the cluster's bucket, which is imported into the table `target`."""

    def __init__(self, cluster, database):
        self.cluster = cluster
        self.database = database
        self.prefix = f"{uuid.uuid4().hex}/"
        self.url = f"s3://{BUCKET}/{self.prefix}"
        self.client = create_s3_client(cluster.store_status["endpoint"])

    def write_objects(self, contents):
        for name, content in contents.items():
            self.client.put_object(Bucket=BUCKET, Key=self.prefix + name, Body=content)

    def start_import(self, *arguments, key="", dsn=None, table="target"):
        command = [BIN_DIRECTORY / "fenceline", "import", f"--table={table}", "--listing-delay=0s"]
        command += ["--endpoint", self.cluster.store_status["endpoint"]]
        command += ["--dsn", dsn or self.cluster.primary_dsn, self.url + key, *arguments]
        return subprocess.Popen(
            command, env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def run_import(self, *arguments, exit_status=0, **options):
        """Returns the output."""
        with self.start_import(*arguments, **options) as process:
            output = process.communicate()[0]
        assert process.returncode == exit_status, output
        return output

    def read_rows(self):
        return self.database.execute("TABLE target ORDER BY 1, 2").fetchall()
