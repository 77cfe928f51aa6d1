"""Restores and copies a bucket while servers run or are paused, and damages its log."""

import contextlib
import fnmatch
import itertools
import os
import re
import subprocess
import time

import psycopg
import pytest
from faults.deployment import KEY_PREFIX, Deployment, make_credentials
from faults.fault_steps import (
    EAGER_COLLECTION,
    LOG_KEYS,
    SHORT_LEASE,
    add_commit_fault,
    add_request_counter,
    wait_for_fault,
    wait_for_truncation,
)
from faults.workload import run_in_background
from support.programs import BIN_DIRECTORY, ROOT_DIRECTORY
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

FOREIGN_HISTORY_STATUS = 3
RARE_RENEWALS = ("--lease-period=1h", "--max-staleness=0s")


class Database:
    """A deployment with the table `notes`, and direct access to its bucket."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.store = deployment.store
        self.primary = deployment.candidates[0]
        self.s3 = create_s3_client(deployment.endpoint)
        self.store.set_listing_delay(0)
        with deployment.connect() as connection:
            connection.execute("CREATE TABLE notes (id integer PRIMARY KEY)")

    def insert_notes(self, ids):
        with self.deployment.connect() as connection:
            for note_id in ids:
                connection.execute(f"INSERT INTO notes VALUES ({note_id})")

    def read_notes(self, server):
        with self.deployment.connect(server.name) as connection:
            connection.execute("SET fenceline.read_consistency = 'latest'")
            return [note_id for (note_id,) in connection.execute("SELECT id FROM notes ORDER BY 1")]

    def read_objects(self, keys=None):
        """Skips the keys that no longer exist, as a copying tool does."""
        objects = {}
        for key in sorted(self.deployment.list_keys()) if keys is None else keys:
            with contextlib.suppress(self.s3.exceptions.NoSuchKey):
                objects[key] = self.s3.get_object(Bucket=BUCKET, Key=KEY_PREFIX + key)[
                    "Body"
                ].read()
        return objects

    def read_database_objects(self):
        """Omits the temporary objects of the store check."""
        return {key: body for key, body in self.read_objects().items() if "probes/" not in key}

    def write_objects(self, objects):
        for key, body in objects.items():
            self.s3.put_object(Bucket=BUCKET, Key=KEY_PREFIX + key, Body=body)

    def delete_objects(self, keys):
        for key in keys:
            self.s3.delete_object(Bucket=BUCKET, Key=KEY_PREFIX + key)

    def restore_objects(self, objects):
        self.write_objects(objects)
        self.delete_objects(self.deployment.list_keys() - objects.keys())

    def stop_primary(self):
        """The primary releases its lease."""
        self.primary.process.terminate()
        assert self.primary.process.wait(30) == 0
        self.primary.kill()

    def start_candidate(self, *options):
        candidate = self.deployment.add_server("candidate")
        self.deployment.candidates = [candidate]
        candidate.restart(*options)
        return self.deployment.wait_for_primary()

    def run_reincarnation(self, *options):
        return subprocess.run(
            [BIN_DIRECTORY / "fenceline", "reincarnate", *self.deployment.store_options, *options],
            env={**os.environ, **make_credentials("candidate"), **self.store.listing_variables},
            capture_output=True,
            text=True,
        )

    def reincarnate(self, *options):
        result = self.run_reincarnation(*options)
        assert result.returncode == 0, result.stderr

    def list_recovery_points(self):
        """Returns the lines of `verify` by LSN, oldest first."""
        output = self.deployment.run_verify().stdout
        matches = re.finditer(r"recovery point: continue from lsn=(\d+).*", output)
        return {int(match[1]): match[0] for match in matches}

    def assert_refused(self, message, roles=("candidate", "replica")):
        """Requires `verify`, `reincarnate` and `serve` to refuse the bucket and not change it."""
        objects = self.read_database_objects()
        for result in (self.deployment.run_verify(), self.run_reincarnation()):
            assert result.returncode == 1
            assert message in result.stdout + result.stderr
        for role in roles:
            server = self.deployment.add_server(role)
            server.start()
            wait_for_exit(server, message)
            assert "ready:" not in server.read_log()
        assert self.read_database_objects() == objects


def wait_for_exit(server, message="stopping: ", status=FOREIGN_HISTORY_STATUS):
    wait_until(lambda: server.process.poll() is not None)
    assert server.process.returncode == status
    assert message in server.read_log()
    server.kill()


@pytest.fixture
def start_database(tmp_path):
    with contextlib.ExitStack() as stack:

        def create_database(*options, candidates=1, replicas=0):
            deployment = Deployment(
                tmp_path, SHORT_LEASE, *options, candidates=candidates, replicas=replicas
            )
            stack.callback(deployment.stop)
            deployment.start()
            return Database(deployment)

        yield create_database


def take_backup(database):
    """Returns a complete copy with the note 1, and then commits the notes 2 to 9."""
    database.insert_notes([1])
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.primary.pause_process()
    # The lease and the checkpoint are read before the objects that they name are listed.
    backup = database.read_objects(["lease", "checkpoint"])
    backup = database.read_objects() | backup
    database.primary.resume_process()
    database.deployment.wait_for_primary()
    database.insert_notes(range(2, 10))
    # Otherwise a restore would not move the lease back.
    wait_until(lambda: database.read_objects(["lease"])["lease"] != backup["lease"])
    return backup


def insert_until_truncation(database):
    """Returns the IDs of the inserted notes."""
    truncation = run_in_background(wait_for_truncation, database.store)
    note_ids = itertools.count()
    wait_until(lambda: database.insert_notes([next(note_ids)]) or truncation.done())
    truncation.result()
    return list(range(next(note_ids)))


def restore_with_delayed_listings(database, missing_keys):
    backup = database.read_objects(database.deployment.list_keys() - set(missing_keys))
    database.restore_objects({})
    database.store.set_listing_delay(8000)
    database.write_objects(backup)


def test_paused_servers_of_an_earlier_incarnation_exit_without_writing(start_database):
    database = start_database(candidates=2, replicas=1)
    old_servers = list(database.deployment.servers.values())
    backup = take_backup(database)
    for server in old_servers:
        server.pause_process()
    database.restore_objects(backup)
    database.reincarnate()
    database.primary = database.start_candidate()
    database.insert_notes([100])
    database.stop_primary()
    objects = database.read_database_objects()

    for server in old_servers:
        server.resume_process()
        wait_for_exit(server, "another incarnation")
    assert database.read_database_objects() == objects
    assert database.read_notes(database.start_candidate()) == [1, 100]
    assert database.deployment.run_verify().returncode == 0


def test_commit_that_lands_after_a_restore_is_not_acknowledged(start_database):
    database = start_database()
    backup = take_backup(database)
    hold = add_commit_fault(database.store, "hold_before")
    insertion = run_in_background(database.insert_notes, [10])
    wait_for_fault(database.store, hold)
    database.primary.pause_process()
    database.restore_objects(backup)
    database.reincarnate()
    slots = database.deployment.list_keys("log/")
    database.store.remove_fault(hold)
    wait_until(lambda: database.deployment.list_keys("log/") - slots)
    database.primary.resume_process()
    with pytest.raises(psycopg.OperationalError):
        insertion.result()
    wait_for_exit(database.primary, "another incarnation")

    # The new history is longer than the old one, and does not meet its slot.
    primary = database.start_candidate()
    database.insert_notes(range(100, 120))
    assert database.read_notes(primary) == [1, *range(100, 120)]
    assert database.deployment.run_verify().returncode == 0


def test_replica_stops_when_the_bucket_is_restored(start_database):
    database = start_database(replicas=1)
    (replica,) = database.deployment.replicas
    backup = take_backup(database)
    assert database.read_notes(replica) == list(range(1, 10))
    database.stop_primary()
    database.restore_objects(backup)
    with pytest.raises(psycopg.OperationalError):
        database.read_notes(replica)
    wait_for_exit(replica)

    database.reincarnate()
    replica.restart()
    assert database.read_notes(replica) == [1]


@pytest.mark.parametrize("is_emptied", [False, True], ids=["overwritten", "emptied"])
def test_running_servers_exit_when_the_bucket_is_restored(start_database, is_emptied):
    database = start_database(candidates=2, replicas=1)
    backup = take_backup(database)
    if is_emptied:
        database.delete_objects(sorted(database.deployment.list_keys()))
    else:
        database.restore_objects(backup)
    for server in database.deployment.servers.values():
        wait_for_exit(server)
    database.restore_objects(backup)
    database.reincarnate()
    assert database.read_notes(database.start_candidate()) == [1]


@pytest.mark.uninstrumented(reason="waits for the listing delay")
def test_documented_restore_in_place_deletes_the_newest_slots(start_database):
    page = " ".join((ROOT_DIRECTORY / "docs/recovery.md").read_text().split())
    steps = re.search(r"To restore a backup in place(.*?)delete every key", page)[1]
    wait_duration_s = sum(map(int, re.findall(r"wait .*?(\d+) s\b", steps)))
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    backup = database.read_objects()
    database.primary = database.start_candidate()
    # The protocol assumes a listing delay below 10 s.
    database.store.set_listing_delay(9900)
    database.insert_notes([10])
    database.stop_primary()

    time.sleep(wait_duration_s)
    listing = database.s3.list_objects_v2(Bucket=BUCKET, Prefix=KEY_PREFIX).get("Contents", [])
    database.delete_objects(entry["Key"].removeprefix(KEY_PREFIX) for entry in listing)
    database.write_objects(backup)
    database.reincarnate()
    assert database.read_notes(database.start_candidate()) == [1]


def test_slots_that_a_restore_in_place_leaves_behind_are_refused(start_database):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    backup = database.read_objects()
    database.primary = database.start_candidate()
    database.insert_notes([10])
    database.stop_primary()
    database.delete_objects(["checkpoint", *database.deployment.list_keys("snapshots/")])
    database.write_objects(backup)
    objects = database.read_database_objects()
    refusal = database.run_reincarnation()
    assert refusal.returncode == 1
    assert min(database.deployment.list_keys("log/") - backup.keys()) in refusal.stderr
    assert database.read_database_objects() == objects
    # A live copy that spans a takeover has the same keys.
    database.reincarnate(refusal.stderr.split()[-1])
    assert database.read_notes(database.start_candidate()) == [1, 10]


def test_own_lease_write_that_lands_after_its_successor_is_no_restore(start_database):
    """The store checks the precondition, and writes only after the request has timed out."""
    database = start_database()
    leases = []

    def has_lease_changed_after_late_write():
        assert database.primary.process.poll() is None, database.primary.read_log()
        lease = database.read_objects(["lease"])["lease"]
        if time.monotonic() > late_write_time + 1 and lease not in leases:
            leases.append(lease)
        return len(leases) >= 3

    fault = database.store.add_fault(
        "non_atomic_preconditions", method="PUT", key="*/lease", count=1, delay_ms=2000
    )
    wait_until(lambda: database.store.get_fault(fault)["injected"])
    late_write_time = time.monotonic() + 2
    wait_until(has_lease_changed_after_late_write)
    assert "cannot reach the lease" in database.primary.read_log()
    database.deployment.wait_for_primary()
    database.insert_notes([1])


def test_running_primary_replaces_a_deleted_lease(start_database):
    database = start_database()
    database.delete_objects(["lease"])
    wait_until(lambda: "role=primary epoch=2" in database.primary.read_log())
    database.insert_notes([1])
    assert database.read_notes(database.primary) == [1]


def test_primary_stops_when_a_slow_deletion_of_the_database_reaches_identity(start_database):
    database = start_database()
    database.delete_objects(["lease"])
    wait_until(lambda: "lease" in database.deployment.list_keys())
    database.delete_objects(["identity"])
    wait_for_exit(database.primary, "`identity` were deleted")


@pytest.mark.parametrize(
    "missing_slots", [slice(-20, -19), slice(-20, -5), slice(-3, None)], ids=["one", "many", "last"]
)
def test_log_with_missing_slots_is_refused(start_database, missing_slots):
    database = start_database()
    database.insert_notes(range(20))
    database.stop_primary()
    missing_keys = sorted(database.deployment.list_keys("log/"))[missing_slots]
    database.delete_objects(missing_keys)
    database.assert_refused(f"the log lacks {missing_keys[0]}")


@pytest.mark.parametrize("missing_count", [1, 10])
def test_gap_after_the_last_lease_renewal_is_refused(start_database, missing_count):
    database = start_database()
    lease = database.read_objects(["lease"])
    # One missing slot is found without a listing.
    database.store.set_listing_delay(10_000 if missing_count == 1 else 0)
    last_slot = int(max(database.deployment.list_keys("log/")).removeprefix("log/"), 16)
    database.insert_notes(range(10))
    database.primary.kill()
    database.write_objects(lease | {"log/_SUCCESS": b""})
    missing_keys = [f"log/{last_slot + 3 + offset:016x}" for offset in range(missing_count)]
    database.delete_objects(missing_keys)
    database.assert_refused(f"the log lacks {missing_keys[0]}", roles=["candidate"])


@pytest.mark.parametrize("command", ["verify", "reincarnate"])
def test_gap_that_listings_do_not_show_yet_is_refused(start_database, command):
    database = start_database()
    lease = database.read_objects(["lease"])
    early_slots = database.deployment.list_keys("log/")
    database.store.add_fault("error", method="PUT", key="*/snapshots/*", access_key="candidate-1")
    database.insert_notes(range(10))
    database.primary.kill()
    backup = database.read_objects() | lease
    missing_keys = sorted(database.deployment.list_keys("log/") - early_slots)[2:12]
    database.restore_objects({})
    database.store.set_listing_delay(8000)
    database.write_objects({key: backup[key] for key in backup.keys() - missing_keys})
    result = (
        database.deployment.run_verify() if command == "verify" else database.run_reincarnation()
    )
    assert result.returncode == 1
    assert f"the log lacks {missing_keys[0]}" in result.stdout + result.stderr


def test_standby_does_not_take_over_across_a_gap(start_database):
    database = start_database(candidates=2)
    standby = database.deployment.candidates[1]
    database.primary.proxy.block_traffic()
    outage = database.store.add_fault("error", key=LOG_KEYS, access_key=standby.name)
    wait_for_fault(database.store, outage, "injected")
    database.insert_notes(range(10))
    database.primary.kill()
    missing_key = sorted(database.deployment.list_keys("log/"))[-4]
    database.delete_objects([missing_key])
    database.store.remove_fault(outage)
    wait_for_exit(standby, f"the log lacks {missing_key}")
    assert missing_key not in database.deployment.list_keys("log/")


def test_operator_can_give_up_the_commits_after_a_gap(start_database):
    database = start_database()
    database.insert_notes(range(5))
    missing_key = f"log/{int(max(database.deployment.list_keys('log/'))[4:], 16) + 1:016x}"
    database.insert_notes(range(5, 10))
    database.stop_primary()
    database.delete_objects([missing_key])
    option, _, lsn = database.run_reincarnation().stderr.split()[-1].partition("=")
    assert database.run_reincarnation(f"{option}={int(lsn) - 1}").returncode == 1
    database.reincarnate(f"{option}={lsn}")
    primary = database.start_candidate()
    database.insert_notes([100])
    assert database.read_notes(primary) == [*range(5), 100]
    assert database.deployment.run_verify().returncode == 0


def copy_slowly(database):
    """Lists all keys, and reads the slots only after the primary has checkpointed past them."""
    database.insert_notes(range(3))
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    early_objects = database.read_objects(["checkpoint"])
    early_objects |= database.read_objects(database.deployment.list_keys("snapshots/"))
    database.insert_notes(range(3, 10))
    # The second renewal from now was sent after the last commit.
    for _ in range(2):
        lease = database.read_objects(["lease"])
        wait_until(lambda lease=lease: database.read_objects(["lease"]) != lease)
    keys = database.deployment.list_keys()
    early_objects = database.read_objects(key for key in keys if "log/" not in key) | early_objects
    database.insert_notes(range(10, 60))
    return early_objects, [key for key in keys if "log/" in key]


def test_copy_that_is_slower_than_the_retention_period_is_refused(start_database):
    database = start_database("--retention=0s")
    early_objects, slot_keys = copy_slowly(database)
    wait_until(lambda: max(slot_keys) not in database.deployment.list_keys("log/"))
    copy = early_objects | database.read_objects(slot_keys)
    database.stop_primary()
    database.restore_objects(copy)
    database.assert_refused("the log lacks")


def test_copy_within_the_retention_period_is_complete(start_database):
    database = start_database()
    early_objects, slot_keys = copy_slowly(database)
    # The truncation that follows a checkpoint ends before the next one begins.
    for first_id in (100, 200):
        checkpoint = database.read_objects(["checkpoint"])
        database.insert_notes(range(first_id, first_id + 33))
        wait_until(lambda old=checkpoint: database.read_objects(["checkpoint"]) != old)
    copy = early_objects | database.read_objects(slot_keys)
    database.stop_primary()
    database.restore_objects(copy)
    assert database.deployment.run_verify().returncode == 0
    database.reincarnate()
    assert database.read_notes(database.start_candidate()) == list(range(10))


@pytest.mark.parametrize(
    ("prefix", "message"),
    [("lease", "lacks `lease`"), ("snapshots/", "snapshots/0"), ("checkpoint", "lacks log/")],
)
def test_copy_without_a_part_of_the_log_is_refused(start_database, prefix, message):
    database = start_database(*EAGER_COLLECTION)
    truncation = run_in_background(wait_for_truncation, database.store)
    note_ids = iter(range(10**6))
    wait_until(lambda: database.insert_notes([next(note_ids)]) or truncation.done())
    truncation.result()
    database.stop_primary()
    database.delete_objects(database.deployment.list_keys(prefix))
    database.assert_refused(message)


@pytest.mark.parametrize(
    ("key", "content"), [("checkpoint", None), ("checkpoint", b"damaged"), ("lease", b"damaged")]
)
def test_reincarnation_recovers_every_commit_without_a_mutable_object(start_database, key, content):
    database = start_database(*EAGER_COLLECTION)
    expected_notes = insert_until_truncation(database)
    database.stop_primary()
    if content:
        database.write_objects({key: content})
    else:
        database.delete_objects([key])
    assert database.deployment.run_verify().returncode == 1
    refusal = database.run_reincarnation()
    assert refusal.returncode == 1
    assert f"`{key}`" in refusal.stderr
    database.reincarnate(refusal.stderr.split()[-1])
    assert database.read_notes(database.start_candidate()) == expected_notes


@pytest.mark.uninstrumented(reason="waits twice for the listing delay")
def test_snapshot_that_listings_do_not_show_yet_replaces_the_checkpoint(start_database):
    database = start_database(*EAGER_COLLECTION)
    expected_notes = insert_until_truncation(database)
    database.stop_primary()
    restore_with_delayed_listings(database, ["checkpoint"])
    refusal = database.run_reincarnation().stderr
    assert "`checkpoint`" in refusal
    database.reincarnate(refusal.split()[-1])
    assert database.read_notes(database.start_candidate()) == expected_notes


@pytest.mark.uninstrumented(reason="waits for the listing delay")
@pytest.mark.parametrize("command", ["verify", "reincarnate"])
def test_missing_lease_does_not_hide_a_gap(start_database, command):
    database = start_database()
    database.store.add_fault("error", method="PUT", key="*/snapshots/*", access_key="candidate-1")
    database.insert_notes(range(10))
    database.stop_primary()
    missing_keys = sorted(database.deployment.list_keys("log/"))[-12:-2]
    restore_with_delayed_listings(database, ["lease", *missing_keys])
    result = (
        database.deployment.run_verify() if command == "verify" else database.run_reincarnation()
    )
    assert result.returncode == 1
    assert f"the log lacks {missing_keys[0]}" in result.stdout + result.stderr


@pytest.mark.parametrize("content", [None, b"damaged"])
def test_slots_replace_a_lost_snapshot(start_database, content):
    database = start_database()
    database.insert_notes([1])
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.stop_primary()
    snapshot_keys = database.deployment.list_keys("snapshots/")
    database.delete_objects(snapshot_keys)
    if content:
        database.write_objects(dict.fromkeys(snapshot_keys, content))
    refusal = database.run_reincarnation().stderr
    assert any(key in refusal for key in snapshot_keys)
    database.reincarnate(refusal.split()[-1])
    assert database.deployment.run_verify().returncode == 0
    assert database.read_notes(database.start_candidate()) == [1]


def test_loss_of_every_commit_cannot_be_accepted(start_database):
    database = start_database()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.stop_primary()
    database.delete_objects(["log/0000000000000001", *database.deployment.list_keys("snapshots/")])
    result = database.run_reincarnation("--accept-loss-at-lsn=0")
    assert result.returncode == 1
    assert "no commit is readable" in result.stderr


def test_previous_incarnation_replaces_the_lost_snapshot_of_a_reincarnation(start_database):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    earlier_keys = database.deployment.list_keys("snapshots/")
    database.reincarnate()
    database.delete_objects(database.deployment.list_keys("snapshots/") - earlier_keys)
    database.reincarnate(database.run_reincarnation().stderr.split()[-1])
    assert database.deployment.run_verify().returncode == 0
    assert database.read_notes(database.start_candidate()) == [1]


@pytest.mark.parametrize("pattern", ["log/*", "objects/*.parquet"], ids=["slot", "users_block"])
def test_object_with_a_flipped_bit_is_refused_by_name(start_database, pattern):
    database = start_database()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.insert_notes([1])
    database.stop_primary()
    keys = fnmatch.filter(database.deployment.list_keys(), pattern)
    key = max(keys) if pattern == "log/*" else min(keys)
    content = bytearray(database.read_objects([key])[key])
    content[len(content) // 2] ^= 1
    database.write_objects({key: bytes(content)})
    database.assert_refused(key, roles=[])


def test_large_block_with_a_flipped_bit_is_refused(start_database):
    database = start_database()
    keys = execute_and_list_blocks(
        database,
        """CREATE TABLE hashes (hash text);
        INSERT INTO hashes SELECT md5(n::text) FROM generate_series(1, 100000) AS numbers(n)""",
    )
    database.stop_primary()
    key, content = max(database.read_objects(keys).items(), key=lambda item: len(item[1]))
    assert len(content) > 1 << 20
    database.write_objects({key: content[:1000] + bytes([content[1000] ^ 1]) + content[1001:]})
    database.assert_refused(key, roles=[])
    result = database.run_reincarnation("--max-verified-size=1MiB")
    assert result.returncode == 0
    assert "object_count=1 objects were checked only by size" in result.stderr
    assert key in database.deployment.run_verify().stdout


def test_deleted_block_that_listings_still_show_is_refused(start_database):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    missing_key = max(key for key in database.deployment.list_keys() if key.endswith(".parquet"))
    database.store.set_listing_delay(3000)
    wait_until(
        lambda: database.s3.list_objects_v2(Bucket=BUCKET, Prefix=KEY_PREFIX + missing_key).get(
            "Contents"
        )
    )
    database.delete_objects([missing_key])
    refusal = database.run_reincarnation().stderr
    assert missing_key in refusal
    assert 'lose a part of table "public"."notes"' in refusal


def test_reincarnation_without_a_lease_fences_a_running_primary(start_deployment):
    database = Database(start_deployment(*RARE_RENEWALS, candidates=1, replicas=0))
    with database.deployment.connect() as connection:
        (lsn,) = connection.execute("SELECT fenceline_replay_lsn()").fetchone()
        wait_until(lambda: "checkpoint" in database.deployment.list_keys())
        database.primary.pause_process()

        def reincarnate_without_lease():
            """Fails if a write that the primary sent before its pause lands meanwhile."""
            database.delete_objects(["lease"])
            return database.run_reincarnation(f"--accept-loss-at-lsn={lsn}").returncode == 0

        wait_until(reincarnate_without_lease, timeout_s=60)
        database.primary.resume_process()
        with pytest.raises(psycopg.Error):
            connection.execute("INSERT INTO notes VALUES (1)")
    wait_for_exit(database.primary, "another incarnation")
    assert database.read_notes(database.start_candidate()) == []


def test_copy_with_objects_but_no_log_does_not_become_a_new_database(start_database):
    database = start_database()
    database.stop_primary()
    keys = {"identity", *database.deployment.list_keys("objects/")}
    database.restore_objects(database.read_objects(keys))
    database.assert_refused("the log lacks log/0000000000000000", roles=["candidate"])


def test_late_write_of_an_interrupted_reincarnation_has_no_effect(start_database):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    # A write that is denied is not retried, so each run ends with its write in flight.
    faults = []
    for key in ("*/lease", "*/identity"):
        faults.append(
            database.store.add_fault("late_write", status=403, method="PUT", key=key, count=1)
        )
        assert database.run_reincarnation().returncode == 1
    database.reincarnate()
    for fault in faults:
        database.store.remove_fault(fault)
    assert database.deployment.run_verify().returncode == 0
    assert database.read_notes(database.start_candidate()) == [1]


@pytest.mark.uninstrumented(reason="waits twice for the listing delay")
def test_repeated_reincarnation_collects_the_uploads_of_a_discarded_epoch(start_database):
    database = start_database("--retention=0s")
    database.stop_primary()
    upload_key = "objects/00000100/000000000001/00000000.parquet"
    database.write_objects({upload_key: b"upload"})
    database.store.add_fault("error", status=403, method="PUT", key="*/snapshots/*", count=1)
    assert database.run_reincarnation().returncode == 1
    database.reincarnate()
    database.start_candidate()
    wait_until(lambda: upload_key not in database.deployment.list_keys())


def test_replica_on_a_copy_does_not_follow_the_primary_of_the_original(start_database):
    database = start_database()
    for key, body in take_backup(database).items():
        database.s3.put_object(Bucket=BUCKET, Key=f"copy/{key}", Body=body)
    database.deployment.options[0] = f"--store=s3://{BUCKET}/copy"
    replica = database.deployment.add_server("replica")
    replica.restart()
    database.insert_notes([10])
    polls = add_request_counter(database.store, key="copy/lease")
    wait_until(lambda: replica.assert_running() or database.store.get_fault(polls)["matched"] > 3)
    assert database.deployment.count_followers() == 0
    assert database.read_notes(replica) == [1]


@pytest.mark.uninstrumented(reason="must refresh the mirror within each lease period")
def test_replica_on_a_mirror_with_the_same_path_applies_only_its_own_slots(
    start_deployment, tmp_path
):
    database = Database(start_deployment("--lease-period=6s", candidates=1, replicas=0))
    mirror = Deployment(tmp_path / "mirror", candidates=0, replicas=1)
    (replica,) = mirror.replicas
    client = create_s3_client(mirror.endpoint)

    def write_mirror_objects(objects):
        for key, body in objects.items():
            client.put_object(Bucket=BUCKET, Key=KEY_PREFIX + key, Body=body)

    def is_following_after_refresh():
        lease = database.read_objects(["lease"])
        new_keys = database.deployment.list_keys("log/") - mirror.list_keys("log/")
        write_mirror_objects(database.read_objects(sorted(new_keys)) | lease)
        return database.deployment.count_followers() == 1

    with contextlib.ExitStack() as stack:
        stack.callback(mirror.stop)
        mirror.start_store()
        mirror.store.set_listing_delay(0)
        write_mirror_objects(take_backup(database))
        replica.restart()
        wait_until(is_following_after_refresh)
        database.insert_notes([10])
        wait_until(lambda: database.deployment.count_followers() == 0)
        write_mirror_objects(database.read_objects(database.deployment.list_keys("objects/")))
        with mirror.connect(replica.name) as connection:
            assert connection.execute("SELECT max(id) FROM notes").fetchone() == (9,)


def test_replica_with_another_url_of_the_bucket_follows_the_primary(start_database):
    deployment = start_database().deployment
    deployment.options[0] = f"--store=s3://{BUCKET}/./other/../{KEY_PREFIX}"
    deployment.options[2] += "/"
    deployment.add_server("replica").restart()
    wait_until(lambda: deployment.count_followers() == 1)


def test_first_commit_after_an_idle_time_renews_the_lease(start_deployment):
    """Otherwise a copy that is listed within the listing delay has no evidence of that commit."""
    deployment = start_deployment(*RARE_RENEWALS, candidates=1, replicas=0)
    database = Database(deployment)
    database.primary.kill()
    database.restore_objects(database.read_objects(["identity", "lease"]))
    assert "`lease` has next_slot" in deployment.run_verify().stderr


def test_copy_that_lacks_only_commits_after_the_last_renewal_is_refused(start_deployment):
    database = Database(start_deployment(*RARE_RENEWALS, candidates=1, replicas=0))
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    delayed_listing = database.deployment.list_keys()
    database.insert_notes([1])
    copy = database.read_objects(delayed_listing)
    database.primary.kill()
    database.restore_objects(copy)
    assert database.deployment.run_verify().returncode == 1


def test_former_primary_acknowledges_a_commit_that_its_successor_records(start_deployment):
    database = Database(start_deployment("--lease-period=4s", replicas=0))
    deployment, store, primary = database.deployment, database.store, database.primary
    hold = add_commit_fault(store, "hold_after")
    insertion = run_in_background(database.insert_notes, [1])
    wait_for_fault(store, hold)
    store.add_fault("error", method="PUT", key="*/lease", access_key=primary.name)
    store.remove_fault(hold)
    insertion.result()
    assert "role=primary" in deployment.candidates[1].read_log()
    assert database.read_notes(deployment.wait_for_primary(excluded=primary)) == [1]


def test_accepted_loss_drops_a_table_without_its_version_and_replaces_a_fence(start_database):
    database = start_database()
    database.insert_notes([1])
    intact_keys = database.deployment.list_keys("objects/")
    with database.deployment.connect() as connection:
        connection.execute("CREATE TABLE lost (id integer)")
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.stop_primary()
    database.delete_objects(database.deployment.list_keys("objects/") - intact_keys)
    database.delete_objects(["log/0000000000000000"])
    refusal = database.run_reincarnation().stderr
    assert "the fence of epoch=1" in refusal
    assert 'drop table "public"."lost"' in refusal
    database.reincarnate(refusal.split()[-1])
    assert database.deployment.run_verify().returncode == 0
    assert database.read_notes(database.start_candidate()) == [1]
    with database.deployment.connect() as connection:
        assert connection.execute("SELECT count(*) FROM fenceline.tables").fetchone() == (1,)


def test_dependents_of_a_dropped_table_can_be_removed(start_database):
    database = start_database()
    intact_keys = database.deployment.list_keys("objects/")
    with database.deployment.connect() as connection:
        connection.execute("CREATE TABLE lost (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)")
        objects = database.read_objects(database.deployment.list_keys("objects/") - intact_keys)
        connection.execute("ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES lost")
    database.stop_primary()
    database.delete_objects(key for key, body in objects.items() if b"lost_pkey" in body)
    database.reincarnate(database.run_reincarnation().stderr.split()[-1])
    primary = database.start_candidate()
    with pytest.raises(psycopg.errors.UndefinedTable, match="notes_id_fkey.*drop the constraint"):
        database.insert_notes([1])
    with database.deployment.connect() as connection:
        connection.execute("ALTER TABLE notes DROP CONSTRAINT notes_id_fkey")
        connection.execute("DROP SEQUENCE lost_id_seq")
    database.insert_notes([1])
    assert database.read_notes(primary) == [1]


def test_damaged_first_fence_prevents_no_start_and_is_replaced(start_database):
    database = start_database()
    database.insert_notes([1])
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.write_objects({"log/0000000000000000": b"damaged"})
    replica = database.deployment.add_server("replica")
    replica.restart()
    assert database.read_notes(replica) == [1]
    replica.kill()
    database.stop_primary()
    refusal = database.run_reincarnation().stderr
    assert "the fence of epoch=1" in refusal
    database.reincarnate(refusal.split()[-1])
    assert database.deployment.run_verify().returncode == 0


def test_incomplete_log_gives_no_orphans_and_a_list_of_all_losses(start_database):
    database = start_database(*EAGER_COLLECTION)
    with database.deployment.connect() as connection:
        connection.execute("CREATE TABLE damaged (id integer); INSERT INTO damaged VALUES (1)")
    block_key = max(fnmatch.filter(database.deployment.list_keys(), "*.parquet"))
    insert_until_truncation(database)
    database.stop_primary()
    database.delete_objects(["checkpoint", block_key])
    verification = database.deployment.run_verify()
    assert verification.returncode == 1
    assert "orphan: " not in verification.stdout
    refusal = database.run_reincarnation()
    assert block_key in refusal.stdout + refusal.stderr


def write_later_snapshot(database, lost_key):
    database.stop_primary()
    # Each primary writes a checkpoint.
    database.primary = database.start_candidate()
    wait_until(
        lambda: (
            max(database.deployment.list_keys("snapshots/")).split("/")[1][:16]
            > lost_key.removeprefix("log/")
        )
    )


def test_later_snapshot_replaces_a_lost_slot_although_a_new_table_is_damaged(start_database):
    database = start_database()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    mutable_objects = database.read_objects(["checkpoint", "lease"])
    database.insert_notes([1])
    lost_key = max(database.deployment.list_keys("log/"))
    write_later_snapshot(database, lost_key)
    old_keys = database.deployment.list_keys("objects/")
    with database.deployment.connect() as connection:
        connection.execute("CREATE TABLE scratch (id int); INSERT INTO scratch VALUES (1)")
    database.stop_primary()
    database.write_objects(mutable_objects)
    new_keys = database.deployment.list_keys("objects/") - old_keys
    database.delete_objects([lost_key, *fnmatch.filter(new_keys, "*.parquet")])
    lease_reads = add_request_counter(database.store, method="GET", key="*/lease")
    refusal = database.run_reincarnation().stderr
    assert 'lose a part of table "public"."scratch"' in refusal
    # Another wait for the listing delay would poll `lease` about 200 times.
    assert database.store.get_fault(lease_reads)["matched"] < 50
    database.reincarnate(refusal.split()[-1])
    assert database.read_notes(database.start_candidate()) == [1]


@pytest.mark.uninstrumented(reason="waits twice for the listing delay")
@pytest.mark.parametrize("has_objects", [True, False], ids=["intact", "without_objects"])
def test_oldest_recovery_point_is_the_newest_intact_one(start_database, has_objects):
    database = start_database()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    # A later `lease` would name the later snapshot.
    old_checkpoint = database.read_objects(["checkpoint", "lease"])
    old_keys = database.deployment.list_keys("objects/")
    database.insert_notes([1])
    lost_key = max(database.deployment.list_keys("log/"))
    write_later_snapshot(database, lost_key)
    database.insert_notes([2])
    database.stop_primary()
    database.write_objects(old_checkpoint)
    new_keys = database.deployment.list_keys("objects/") - old_keys
    if has_objects:
        restore_with_delayed_listings(database, [lost_key])
    else:
        database.delete_objects([lost_key, *new_keys])
    oldest_point, *_ = database.list_recovery_points().values()
    database.reincarnate(oldest_point.split()[-1])
    assert database.read_notes(database.start_candidate()) == ([1, 2] if has_objects else [])


def execute_and_list_blocks(database, statement):
    """Returns the keys of the blocks that `statement` writes."""
    old_keys = database.deployment.list_keys("objects/")
    with database.deployment.connect() as connection:
        connection.execute(statement)
    return fnmatch.filter(database.deployment.list_keys("objects/") - old_keys, "*.parquet")


def create_lines(database):
    """Returns the block keys of the partition `low`. The partition `high` has the row 11."""
    low_blocks = execute_and_list_blocks(
        database,
        """CREATE TABLE lines (id int) PARTITION BY RANGE (id);
        ALTER TABLE lines ADD PARTITION low FOR VALUES FROM (0) TO (10);
        ALTER TABLE lines ADD PARTITION high FOR VALUES FROM (10) TO (20);
        INSERT INTO lines VALUES (1)""",
    )
    execute_and_list_blocks(database, "INSERT INTO lines VALUES (11)")
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    return low_blocks


def insert_before_snapshot(database, note_id):
    """Returns the key of the insertion's COMMIT slot, which a later snapshot covers."""
    database.insert_notes([note_id])
    slot_key = max(database.deployment.list_keys("log/"))
    write_later_snapshot(database, slot_key)
    return slot_key


def read_lsn(database):
    with database.deployment.connect() as connection:
        return int(connection.execute("SELECT fenceline_replay_lsn()").fetchone()[0])


@pytest.mark.parametrize(
    ("change", "loses_old_block", "expected_tables"),
    [
        (
            "CREATE TABLE successor (id int); INSERT INTO successor TABLE lines; DROP TABLE lines",
            False,
            [[], ["successor"]],
        ),
        ("UPDATE lines SET id = id + 1", True, [["lines"], ["lines"]]),
        ("UPDATE lines SET id = id + 1 WHERE id < 10", True, [["lines"], ["lines"]]),
        ("DELETE FROM lines WHERE id >= 10", True, [["lines"], ["lines"]]),
        ("DROP TABLE notes", True, [["lines"], ["lines"]]),
    ],
    ids=["moved_rows", "more_lost_rows", "same_lost_rows", "deleted_rows", "dropped_table"],
)
def test_both_sides_of_a_gap_are_listed_with_their_damaged_tables(
    start_database, change, loses_old_block, expected_tables
):
    database = start_database("--retention=10m")
    old_blocks = create_lines(database)
    mutable_objects = database.read_objects(["checkpoint", "lease"])
    earlier_lsn = read_lsn(database)
    lost_key = insert_before_snapshot(database, 1)
    new_blocks = execute_and_list_blocks(database, change)
    later_lsn = read_lsn(database)
    database.stop_primary()
    database.write_objects(mutable_objects)
    database.delete_objects([lost_key, *new_blocks, *old_blocks[:loses_old_block]])
    points = database.list_recovery_points()
    # An intact commit after the gap supersedes the one before it.
    lsns = (earlier_lsn if loses_old_block else later_lsn - 1, later_lsn)
    pattern = r'lose a part of table "public"."(\w+)"'
    assert [re.findall(pattern, points[lsn]) for lsn in lsns] == expected_tables


@pytest.mark.parametrize("pattern", ["*.table", "*.parquet"])
def test_newest_complete_commit_is_a_recovery_point(start_database, pattern):
    """Asynchronous replication of a bucket can deliver a slot before its objects."""
    database = start_database()
    database.insert_notes([1, 2])
    complete_lsn = read_lsn(database)
    old_keys = database.deployment.list_keys("objects/")
    insert_before_snapshot(database, 3)
    database.insert_notes([4])
    database.stop_primary()
    database.delete_objects(fnmatch.filter(database.deployment.list_keys() - old_keys, pattern))
    points = database.list_recovery_points()
    assert list(points) == [complete_lsn, complete_lsn + 2]
    assert ['table "public"."notes"' in line for line in points.values()] == [False, True]
    assert database.run_reincarnation().stderr.splitlines()[-2:] == list(points.values())
    database.reincarnate(points[complete_lsn].split()[-1])
    primary = database.start_candidate()
    database.insert_notes([5])
    assert database.read_notes(primary) == [1, 2, 5]
    assert database.deployment.run_verify().returncode == 0


def test_damaged_snapshot_replaces_a_log_without_users(start_database):
    database = start_database()
    user_blocks = fnmatch.filter(database.deployment.list_keys("objects/"), "*.parquet")
    assert user_blocks
    create_lines(database)
    mutable_objects = database.read_objects(["checkpoint", "lease"])
    lost_key = insert_before_snapshot(database, 1)
    new_blocks = execute_and_list_blocks(database, "UPDATE lines SET id = id + 1")
    execute_and_list_blocks(database, "CREATE USER reader PASSWORD 'reader-password'")
    database.stop_primary()
    database.write_objects(mutable_objects)
    database.delete_objects([lost_key, *user_blocks, *new_blocks])
    assert 'lose a part of table "public"."lines" with' in database.run_reincarnation().stderr


def test_each_series_of_slots_is_listed_back_to_an_intact_one(start_database):
    database = start_database()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    mutable_objects = database.read_objects(["checkpoint", "lease"])
    lost_keys = [insert_before_snapshot(database, 1)]
    low_blocks = create_lines(database)
    middle_lsn = read_lsn(database)
    lost_keys.append(insert_before_snapshot(database, 2))
    lost_keys += low_blocks + execute_and_list_blocks(database, "UPDATE lines SET id = id + 1")
    last_lsn = read_lsn(database)
    database.stop_primary()
    database.write_objects(mutable_objects)
    database.delete_objects(lost_keys)
    assert list(database.list_recovery_points()) == [middle_lsn - 2, middle_lsn, last_lsn]


@pytest.mark.parametrize("is_earlier", [False, True], ids=["later", "earlier"])
def test_operator_can_select_the_state_before_or_after_a_gap(start_database, is_earlier):
    database = start_database()
    create_lines(database)
    mutable_objects = database.read_objects(["checkpoint", "lease"])
    database.insert_notes([1])
    lost_key = max(database.deployment.list_keys("log/"))
    new_blocks = execute_and_list_blocks(
        database, "CREATE TABLE archive (id int); INSERT INTO archive TABLE lines"
    )
    execute_and_list_blocks(database, "TRUNCATE lines" if is_earlier else "DROP TABLE lines")
    write_later_snapshot(database, lost_key)
    database.stop_primary()
    database.write_objects(mutable_objects)
    database.delete_objects([lost_key, *new_blocks])
    earlier_point, later_point = database.list_recovery_points().values()
    assert "table" not in earlier_point
    assert 'lose a part of table "public"."archive"' in later_point
    # Without its suffix, the value is that of a list in which this was the newest point.
    assert database.run_reincarnation(earlier_point.split()[-1].split("/")[0]).returncode == 1
    database.reincarnate((earlier_point if is_earlier else later_point).split()[-1])
    assert database.read_notes(database.start_candidate()) == ([] if is_earlier else [1])
    if is_earlier:
        with database.deployment.connect() as connection:
            assert sorted(connection.execute("TABLE lines")) == [(1,), (11,)]


def test_standby_without_checkpoint_and_lease_advises_reincarnation(start_database):
    database = start_database(candidates=2)
    standby = database.deployment.candidates[1]
    database.store.add_fault("error", method="PUT", access_key=standby.name)
    database.stop_primary()
    database.write_objects({"checkpoint": b"damaged"})
    database.delete_objects(["lease"])
    wait_until(lambda: "`lease` is unreadable" in standby.read_log())
    assert "stop every server and run `fenceline reincarnate`" in standby.read_log()


def test_damaged_snapshot_after_a_gap_is_named(start_database):
    database = start_database()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    mutable_objects = database.read_objects(["checkpoint", "lease"])
    lost_key = insert_before_snapshot(database, 1)
    database.stop_primary()
    snapshot_key = max(database.deployment.list_keys("snapshots/"))
    database.write_objects(mutable_objects | {snapshot_key: b"damaged"})
    database.delete_objects([lost_key])
    database.assert_refused(f"cannot decode {snapshot_key}", roles=())


@pytest.mark.parametrize("has_later_commit", [False, True], ids=["unused", "used"])
def test_previous_incarnation_replaces_a_lost_checkpoint_and_snapshot(
    start_database, has_later_commit
):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    old_snapshots = database.deployment.list_keys("snapshots/")
    database.reincarnate()
    if has_later_commit:
        database.primary = database.start_candidate()
        database.insert_notes([2])
        database.stop_primary()
    new_snapshots = database.deployment.list_keys("snapshots/") - old_snapshots
    database.delete_objects(["checkpoint", *new_snapshots])
    objects = database.read_database_objects()
    refusal = database.run_reincarnation()
    assert refusal.returncode == 1
    assert "--accept-loss-at-lsn" in refusal.stderr
    assert "all its commits are missing" in refusal.stderr
    assert database.read_database_objects() == objects

    database.reincarnate(refusal.stderr.split()[-1])
    primary = database.start_candidate()
    database.insert_notes([3])
    assert database.read_notes(primary) == [1, 3]
    assert database.deployment.run_verify().returncode == 0


def test_probe_distance_excludes_the_slots_that_a_snapshot_skips(start_database):
    """A probe of a distant slot would not end a read that is slower than the primary."""
    database = start_database()
    database.stop_primary()
    database.reincarnate()
    database.store.add_fault("error", method="PUT", key="*/snapshots/*")
    database.primary = database.start_candidate(*RARE_RENEWALS)
    database.insert_notes(range(6))
    database.stop_primary()
    # The rule excludes the keys near the slots of either incarnation.
    last_index = int(max(database.deployment.list_keys("log/")).removeprefix("log/"), 16)
    prefixes = "|".join(f"{(last_index + offset) >> 16:012x}*" for offset in (-1000, 1000))
    distant_reads = add_request_counter(
        database.store, method="GET", key=f"{KEY_PREFIX}log/!({0:012x}*|{prefixes})"
    )
    assert database.deployment.run_verify().returncode == 0
    assert database.store.get_fault(distant_reads)["matched"] == 0


def test_block_of_a_missing_table_version_is_no_orphan(start_database):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    database.delete_objects(fnmatch.filter(database.deployment.list_keys(), "*.table"))
    verification = database.deployment.run_verify()
    assert verification.returncode == 1
    assert "orphan: " not in verification.stdout


@pytest.mark.uninstrumented(reason="`verify` must end before the held upload times out")
def test_upload_of_an_open_transaction_is_no_orphan(start_database):
    database = start_database("--lease-period=10s")
    hold = database.store.add_fault("hold_after", method="PUT", key="*.parquet")
    insertion = run_in_background(database.insert_notes, [1])
    wait_for_fault(database.store, hold)
    verification = database.deployment.run_verify()
    database.store.remove_fault(hold)
    insertion.exception()
    assert verification.returncode == 0
    assert "orphan: objects/" not in verification.stdout
    assert re.search(r" uncommitted=[1-9]", verification.stdout)


@pytest.mark.parametrize("first_loss", ["fence", "block"])
def test_accepted_loss_covers_no_object_that_is_lost_later(start_database, first_loss):
    database = start_database()
    block_keys = []
    with database.deployment.connect() as connection:
        for table in ("first", "second"):
            connection.execute(f"CREATE TABLE {table} (id integer); INSERT INTO {table} VALUES (1)")
            keys = database.deployment.list_keys("objects/")
            block_keys.append(max(key for key in keys if key.endswith(".parquet")))
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    database.stop_primary()
    database.delete_objects([block_keys[0] if first_loss == "block" else "log/0000000000000000"])
    option = database.run_reincarnation().stderr.split()[-1]
    database.delete_objects([block_keys[1]])
    refusal = database.run_reincarnation(option)
    assert refusal.returncode == 1
    assert 'table "public"."second"' in refusal.stderr
    database.reincarnate(refusal.stderr.split()[-1])


def test_loss_of_the_users_cannot_be_accepted(start_database):
    database = start_database()
    with database.deployment.connect() as connection:
        (lsn,) = connection.execute("SELECT fenceline_replay_lsn()").fetchone()
    database.stop_primary()
    database.delete_objects(database.deployment.list_keys("objects/"))
    result = database.run_reincarnation(f"--accept-loss-at-lsn={lsn}")
    assert result.returncode == 1
    assert "they hold the users" in result.stderr


def test_commit_that_lands_beyond_the_end_of_a_restored_log_is_not_acknowledged(start_database):
    database = start_database()
    backup = take_backup(database)
    hold = add_commit_fault(database.store, "hold_after")
    read_fault = database.store.add_fault(
        "error", method="GET", key=LOG_KEYS, access_key=database.primary.name
    )
    insertion = run_in_background(database.insert_notes, [10])
    commit_slot = int(wait_for_fault(database.store, hold)["last_request"].rpartition("/")[2], 16)
    commit_key, next_key = (f"log/{commit_slot + offset:016x}" for offset in (0, 1))
    slot = wait_until(lambda: database.read_objects([commit_key]))
    # Neither the lease nor a read of the log's end may stop the primary first.
    for key in ("lease", next_key):
        database.store.add_fault("error", key=KEY_PREFIX + key, access_key=database.primary.name)
    wait_until(lambda: database.primary.get_role() == "standby")
    database.restore_objects(backup | slot)
    database.store.remove_fault(hold)
    database.store.remove_fault(read_fault)
    with pytest.raises(psycopg.OperationalError):
        insertion.result()
    wait_for_exit(database.primary, "no longer has")


def test_copy_from_the_mutable_objects_to_the_blocks_is_accepted_although_checkpoints_pass(
    start_database,
):
    database = start_database("--checkpoint-interval=4")
    note_ids = itertools.count()
    wait_until(lambda: "checkpoint" in database.deployment.list_keys())
    copy = database.read_objects(["identity", "lease", "checkpoint"])
    for prefix in ("snapshots/", "log/", "objects/"):
        checkpoint = database.read_objects(["checkpoint"])
        wait_until(
            lambda old=checkpoint: (
                database.insert_notes([next(note_ids)])
                or database.read_objects(["checkpoint"]) != old
            )
        )
        if prefix == "log/":
            expected_notes = database.read_notes(database.primary)
        copy |= database.read_objects(database.deployment.list_keys(prefix))
    database.stop_primary()
    database.restore_objects(copy)
    database.reincarnate()
    assert database.read_notes(database.start_candidate()) == expected_notes


def test_copy_without_a_block_is_not_reincarnated(start_database):
    database = start_database()
    with database.deployment.connect() as connection:
        connection.execute("INSERT INTO notes SELECT generate_series(1, 10000)")
    database.stop_primary()
    missing_key = max(key for key in database.deployment.list_keys() if key.endswith(".parquet"))
    database.delete_objects([missing_key])
    database.assert_refused(missing_key, roles=[])


@pytest.mark.parametrize("kept_prefix", ["", "objects/"], ids=["all_other_keys", "only_objects"])
def test_copy_without_identity_does_not_become_a_new_database(start_database, kept_prefix):
    database = start_database()
    database.stop_primary()
    objects = database.read_database_objects()
    objects = {key: objects[key] for key in objects.keys() - {"identity"} if kept_prefix in key}
    database.restore_objects(objects)
    database.primary.start()
    wait_for_exit(database.primary, "lacks `identity`", status=1)
    assert database.read_database_objects() == objects


@pytest.mark.parametrize("lost_keys", [["identity"], ["identity", "checkpoint"]], ids="+".join)
def test_verify_names_the_remedy_for_a_lost_identity(start_database, lost_keys):
    database = start_database()
    database.insert_notes([1])
    database.stop_primary()
    database.delete_objects(lost_keys)
    result = database.deployment.run_verify()
    assert result.returncode == 1
    assert "run `fenceline reincarnate`" in result.stderr
    database.reincarnate(*re.findall(r"--accept-loss-at-lsn=\S+", result.stdout)[-1:])
    assert database.read_notes(database.start_candidate()) == [1]


def test_reincarnation_names_the_objects_that_identify_a_database(start_database):
    database = start_database()
    database.stop_primary()
    database.delete_objects(["identity", "checkpoint", "lease"])
    result = database.run_reincarnation()
    assert result.returncode == 1
    assert "put back one of these three objects" in result.stderr


def test_sweeps_keep_nested_databases_and_foreign_files(start_database):
    database = start_database(*EAGER_COLLECTION)
    database.insert_notes([1])
    database.stop_primary()
    nested_prefixes = ["probes/", "log/0000000000000001/", "snapshots/0000000000000001/"]
    nested_prefixes += ["objects/00000001/", "objects/00000001/ffffffffffff/"]
    objects = database.read_database_objects()
    foreign_objects = {prefix + key: objects[key] for prefix in nested_prefixes for key in objects}
    for key in ("probes/0123456789abcdef01234567", "log/1", "log/0000000000000001.bak"):
        foreign_objects[key] = b"0123456789abcdef"
    foreign_objects |= {"log/ffffffffffffffff.txt": b"text", "snapshots/00": b"text"}
    database.write_objects(foreign_objects)

    # The sweeps of the next candidate show that they have run by deleting keys of the database.
    hold = database.store.add_fault("hold_before", method="DELETE")
    database.primary.start()
    wait_for_fault(database.store, hold)
    database.primary.kill()
    database.store.remove_fault(hold, discard=True)
    database.write_objects({"objects/00000001/ffffffffffff/00000001.table": b"upload"})
    own_keys = database.deployment.list_keys() - foreign_objects.keys()
    garbage_keys = {key for key in own_keys if key.startswith(("probes/", "snapshots/"))}
    assert any(key.startswith("probes/") for key in garbage_keys)
    garbage_keys.add("objects/00000001/ffffffffffff/00000001.table")
    database.start_candidate()
    wait_until(lambda: not garbage_keys & database.deployment.list_keys(), timeout_s=90)
    assert database.read_objects(foreign_objects) == foreign_objects
    assert database.deployment.run_verify().returncode == 0
