"""Restores a bucket from a backup, and gives it a new incarnation."""

import signal

import psycopg
import pytest
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

pytestmark = [
    pytest.mark.emulator,
    pytest.mark.uninstrumented(reason="the primary must renew a lease of 500 ms in time"),
]


class Database:
    """A cluster with the table `notes`, and direct access to its bucket."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.s3 = create_s3_client(cluster.store_status["endpoint"])
        cluster.store.set_listing_delay(0)
        self.execute_statement("CREATE TABLE notes (id integer PRIMARY KEY, note text)")
        self.execute_statement("INSERT INTO notes VALUES (1, 'first')")

    def execute_statement(self, statement):
        with self.cluster.connect() as primary:
            primary.execute(statement)

    def read_notes(self):
        with self.cluster.connect("replica-1") as replica:
            replica.execute("SET fenceline.read_consistency = 'latest'")
            return [note for (note,) in replica.execute("SELECT note FROM notes ORDER BY id")]

    def list_keys(self, prefix=""):
        listing = self.s3.list_objects_v2(Bucket=BUCKET, Prefix=f"database/{prefix}")
        return [entry["Key"] for entry in listing.get("Contents", [])]

    def read_objects(self):
        return {
            key: self.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()
            for key in self.list_keys()
        }

    def restore_objects(self, objects):
        for key in self.list_keys():
            self.s3.delete_object(Bucket=BUCKET, Key=key)
        for key, content in objects.items():
            self.s3.put_object(Bucket=BUCKET, Key=key, Body=content)

    def stop_servers(self):
        """Leaves the store running."""
        for name in self.cluster.dsns:
            self.cluster.send_signal(name, signal.SIGTERM)
        wait_until(lambda: not any(node["pid"] for node in self.cluster.get_status()["nodes"]))

    def start_servers(self):
        self.cluster.stop()
        self.cluster.start()
        self.cluster.store.set_listing_delay(0)

    def run_reincarnation(self):
        return self.cluster.run_offline_command("reincarnate")


@pytest.fixture
def database(start_cluster):
    return Database(start_cluster("--lease-period=500ms"))


def test_restored_backup_serves_its_own_rows(database):
    database.stop_servers()
    backup = database.read_objects()
    database.start_servers()
    database.execute_statement("INSERT INTO notes VALUES (2, 'lost')")
    assert database.read_notes() == ["first", "lost"]
    database.stop_servers()
    # A copy of a running database can hold uploads that its log does not reach.
    uploads = {key: value for key, value in database.read_objects().items() if "/objects/" in key}
    database.restore_objects(uploads | backup)

    result = database.run_reincarnation()
    assert result.returncode == 0, result.stderr
    database.start_servers()
    assert database.read_notes() == ["first"]
    database.execute_statement("INSERT INTO notes VALUES (2, 'next')")
    assert database.read_notes() == ["first", "next"]
    objects = database.read_objects()
    assert objects["database/identity"] != backup["database/identity"]
    assert {key: objects[key] for key in uploads} == uploads, "an object ID was reused"
    assert database.cluster.run_offline_command("verify").returncode == 0


def test_refuses_while_a_primary_runs(start_cluster):
    database = Database(start_cluster())
    result = database.run_reincarnation()
    assert result.returncode == 1
    assert "a primary is running" in result.stderr
    database.execute_statement("INSERT INTO notes VALUES (2, 'second')")
    assert database.read_notes() == ["first", "second"]


def test_refuses_a_log_with_a_gap(database):
    database.stop_servers()
    missing_key = database.list_keys("log/")[-2]
    database.s3.delete_object(Bucket=BUCKET, Key=missing_key)
    objects = database.read_objects()
    result = database.run_reincarnation()
    assert result.returncode == 1
    assert f"the log lacks {missing_key.removeprefix('database/')}" in result.stderr
    assert database.read_objects() == objects


@pytest.mark.parametrize("slot_index", [0, -2], ids=["fence", "gap"])
def test_verify_reports_a_missing_slot(database, slot_index):
    database.stop_servers()
    assert database.cluster.run_offline_command("verify").returncode == 0
    missing_key = database.list_keys("log/")[slot_index]
    database.s3.delete_object(Bucket=BUCKET, Key=missing_key)
    result = database.cluster.run_offline_command("verify")
    assert result.returncode == 1
    assert f"damaged: the log lacks {missing_key.removeprefix('database/')}" in result.stdout


def test_completes_an_interrupted_run(database):
    database.stop_servers()
    identity = database.read_objects()["database/identity"]
    assert database.run_reincarnation().returncode == 0
    # The state before the last write of the command.
    database.s3.put_object(Bucket=BUCKET, Key="database/identity", Body=identity)
    assert "another incarnation" in database.cluster.run_offline_command("verify").stderr
    result = database.run_reincarnation()
    assert result.returncode == 0, result.stderr
    database.start_servers()
    assert database.read_notes() == ["first"]


def test_fences_a_paused_primary(database):
    for name in database.cluster.dsns:
        database.cluster.expect_exit_status(name, 3)
    with database.cluster.connect() as primary:
        database.cluster.send_signal("candidate-1", signal.SIGSTOP)
        result = database.run_reincarnation()
        database.cluster.send_signal("candidate-1", signal.SIGCONT)
        assert result.returncode == 0, result.stderr
        with pytest.raises(psycopg.Error):
            primary.execute("INSERT INTO notes VALUES (2, 'fenced')")
    database.start_servers()
    assert database.read_notes() == ["first"]
