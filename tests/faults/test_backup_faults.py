"""Scenario 28: the backup, the primary or a store fails at each request of a backup."""

import itertools
import signal

import pytest
from faults.fault_steps import add_request_counter, wait_for_fault
from support.backup import Backup, parse_report
from support.programs import BIN_DIRECTORY
from support.server import REPLICA_KEYS, fetch_metrics
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

ACCESS_KEY = "candidate-backup"


@pytest.fixture
def target(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "target") as emulator:
        emulator.admin.set_listing_delay(0)
        yield emulator


def create_backup(cluster, target, prefix="backup"):
    backup = Backup(cluster, prefix, target.endpoint)
    backup.environment["AWS_ACCESS_KEY_ID"] = ACCESS_KEY
    return backup


def commit(connection, script):
    connection.execute(script)
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def kill_after_write(backup, store, write_index):
    """Runs a backup until that write has landed. Returns False if it ends with fewer writes."""
    last_write = store.add_fault("hold_after", method="PUT", skip=write_index, count=1)
    later_writes = store.add_fault("hold_before", method="PUT", skip=write_index + 1)
    with backup.start_backup() as process:
        wait_until(lambda: store.get_fault(last_write)["held"] or process.poll() is not None)
        assert process.poll() in (None, 0)
    for rule in (last_write, later_writes):
        store.remove_fault(rule, discard=True)
    return process.returncode != 0


@pytest.mark.parametrize("is_first_copy", [True, False], ids=["first_copy", "increment"])
def test_the_copy_is_promoted_at_a_position_that_existed_after_each_write(
    start_cluster, target, is_first_copy
):
    cluster = start_cluster(replicas=0)
    outcomes = []
    with cluster.connect() as writer:
        lsn = commit(writer, "CREATE TABLE notes (id integer PRIMARY KEY)")
        row_counts = {lsn: 0}
        for index in itertools.count():
            backup = create_backup(cluster, target, f"backup{index}")
            positions = [None, lsn]
            if not is_first_copy:
                positions = [parse_report(backup.run_backup())["lsn"]]
                lsn = commit(writer, f"INSERT INTO notes VALUES ({index})")
                positions.append(lsn)
                row_counts[lsn] = index + 1
            outcomes.append((backup, positions))
            if not kill_after_write(backup, target.admin, index):
                break
    for name in ("candidate-1", "store"):
        cluster.send_signal(name)

    promotions = {}
    for backup, positions in outcomes:
        result = backup.run_offline_command("reincarnate")
        lsn = parse_report(result)["lsn"] if result.returncode == 0 else None
        assert lsn in positions, result.stderr
        promotions[positions.index(lsn)] = backup, lsn
    assert len(promotions) == 2
    for backup, lsn in promotions.values():
        if lsn is not None:
            with backup.connect("candidate") as connection:
                count = connection.execute("SELECT count(*) FROM notes").fetchone()
                assert count == (row_counts[lsn],)


@pytest.mark.parametrize("failing_store", ["source", "target"])
def test_a_following_backup_outlasts_store_faults_and_a_takeover(
    start_cluster, target, failing_store
):
    cluster = start_cluster("--checkpoint-interval=4", replicas=0, standbys=1)
    backup = create_backup(cluster, target)
    store = cluster.store if failing_store == "source" else target.admin
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes (id integer PRIMARY KEY)")
    parse_report(backup.run_backup())
    listings = add_request_counter(store, method="LIST", access_key=ACCESS_KEY)
    overwrites = add_request_counter(
        target.admin, method="PUT", key="*/@(lease|identity|checkpoint)"
    )
    with backup.start_backup("--follow"), backup.connect() as reader:
        rules = [
            store.add_fault(action, probability=0.1, seed=seed, access_key=ACCESS_KEY)
            for seed, action in enumerate(["error", "lose_reply", "corrupt_body"])
        ]
        for name, first_id in (("candidate-1", 0), ("candidate-2", 10)):
            wait_until(lambda name=name: cluster.wait_for_primary() == name)
            with cluster.connect(name) as writer:
                for note_id in range(first_id, first_id + 10):
                    lsn = commit(writer, f"INSERT INTO notes VALUES ({note_id})")
            cluster.send_signal(name)
        wait_until(lambda: reader.execute("SELECT fenceline_replay_lsn()").fetchone()[0] >= lsn)
        assert reader.execute("SELECT count(*), sum(id) FROM notes").fetchone() == (20, 190)
        for rule in rules:
            wait_for_fault(store, rule, "injected")
    assert store.get_fault(listings)["matched"] == 0
    assert target.admin.get_fault(overwrites)["matched"] <= 2
    store.remove_all_faults()
    assert parse_report(backup.run_offline_command("verify"))["orphans"] == 0


def test_an_interrupted_first_copy_resumes(start_cluster, target):
    cluster = start_cluster(replicas=0)
    backup = create_backup(cluster, target)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
    denial = target.admin.add_fault("error", status=403, method="PUT", key="*.table")
    assert "AccessDenied" in backup.run_backup().stderr
    target.admin.remove_fault(denial)
    copied_count = len(backup.list_keys("objects/"))
    assert copied_count > 0
    report = parse_report(backup.run_backup())
    assert report["copied_objects"] == len(backup.list_keys("objects/")) - copied_count
    assert parse_report(backup.run_offline_command("verify"))["orphans"] == 0


def test_a_target_that_refuses_deletions_gets_the_commits_and_is_swept_later(start_cluster, target):
    cluster = start_cluster("--retention=0s", replicas=0)
    backup, source = create_backup(cluster, target), Backup(cluster, "database")
    denial = target.admin.add_fault("error", status=403, method="DELETE")
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
        parse_report(backup.run_backup())
        lsn = commit(writer, "UPDATE notes SET id = 2")
    cluster.wait_for_collection()
    assert parse_report(backup.run_backup())["lsn"] == lsn
    assert set(backup.list_keys("objects/")) > set(source.list_keys("objects/"))
    target.admin.remove_fault(denial)
    parse_report(backup.run_backup())
    assert backup.list_keys("objects/") == source.list_keys("objects/")


def test_a_frozen_backup_delays_collection_only_briefly(start_cluster, target):
    cluster = start_cluster("--retention=0s", replicas=0)
    backup = create_backup(cluster, target)
    with backup.start_backup("--follow") as process, cluster.connect() as writer:
        http_url = cluster.http_urls["candidate-1"]
        wait_until(lambda: "fenceline_backup_lag_seconds" in fetch_metrics(http_url))
        process.send_signal(signal.SIGSTOP)
        writer.execute("CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
        writer.execute("DROP TABLE notes")
        cluster.wait_for_collection()


@pytest.mark.uninstrumented(reason="the backup must report to the primary every 5 s")
def test_a_slow_backup_keeps_the_source_from_collecting_what_it_needs(start_cluster, target):
    cluster = start_cluster("--retention=0s", replicas=0)
    backup, source = create_backup(cluster, target), Backup(cluster, "database")
    http_url = cluster.http_urls["candidate-1"]
    hold = target.admin.add_fault("hold_before", key="*/objects/*")
    with cluster.connect() as writer:
        lsn = commit(writer, "CREATE TABLE notes (id integer); INSERT INTO notes VALUES (1)")
        cluster.wait_for_collection()
        keys = source.list_keys("objects/")
        with backup.start_backup() as process:
            wait_for_fault(target.admin, hold)
            wait_until(lambda: "fenceline_backup_lag_seconds" in fetch_metrics(http_url))
            writer.execute("DROP TABLE notes")
            # The collector has a round for each two renewals.
            renewals = add_request_counter(cluster.store, method="PUT", key="*/lease")
            wait_for_fault(cluster.store, renewals, "matched", 6)
            assert source.list_keys("objects/") == keys
            target.admin.remove_fault(hold)
            assert process.wait() == 0
    assert parse_report(backup.run_offline_command("verify"))["lsn"] == lsn


def test_the_source_needs_only_the_credentials_of_a_replica(start_cluster, target):
    backup = create_backup(start_cluster(replicas=0), target)
    backup.environment |= REPLICA_KEYS
    assert "AccessDenied" in backup.run_backup().stderr
    backup.environment["FENCELINE_TO_ACCESS_KEY_ID"] = "candidate"
    assert "set both" in backup.run_backup().stderr
    backup.environment["FENCELINE_TO_SECRET_ACCESS_KEY"] = "candidate-secret"
    assert parse_report(backup.run_backup())["lsn"] == 1
