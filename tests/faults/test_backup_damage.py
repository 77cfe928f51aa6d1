"""A backup that exits with 0 can be promoted, and a damaged one is reported and repaired."""

import re

import pytest
from faults.fault_steps import wait_for_fault
from support.backup import (
    Backup,
    commit_script,
    copy_objects,
    omit_key,
    parse_report,
    read_objects,
    write_objects,
)
from support.server import fetch_metrics
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

TIMEOUT_S = 120


def run_passes(cluster, backup):
    """Copies a table, and then each of two rows. Returns the last LSN."""
    with cluster.connect() as writer:
        for script in ["CREATE TABLE notes (id integer)", *2 * ["INSERT INTO notes VALUES (1)"]]:
            lsn = commit_script(writer, script)
            assert parse_report(backup.run_backup())["lsn"] == lsn
    return lsn


def take_over(cluster):
    cluster.send_signal("candidate-1")
    wait_until(lambda: cluster.wait_for_primary() == "candidate-2")


def test_each_lost_slot_is_reported(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    take_over(cluster)
    with cluster.connect("candidate-2") as writer:
        lsn = commit_script(writer, "INSERT INTO notes VALUES (1)")
    parse_report(backup.run_backup())
    objects = read_objects(backup)
    slot_keys = backup.list_keys("log/")[1:]
    assert len(slot_keys) >= 7
    for index, key in enumerate(slot_keys):
        copy = copy_objects(cluster, f"copy{index}", omit_key(objects, key))
        for command in ("verify", "reincarnate"):
            result = copy.run_offline_command(command)
            assert result.returncode == 1, (command, key)
            assert f"lacks {key}" in result.stdout + result.stderr
    option = re.findall(r"--accept-loss-at-lsn=\S+", result.stderr)[-1]
    assert parse_report(copy.run_offline_command("reincarnate", option))["lsn"] <= lsn
    assert parse_report(backup.run_offline_command("reincarnate"))["lsn"] == lsn
    assert backup.list_keys("ends/") == []


@pytest.mark.parametrize("command", ["verify", "reincarnate"])
def test_damaged_transfer_of_each_slot_is_repeated(start_cluster, command):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    with cluster.connect() as writer:
        for _ in range(10):
            lsn = commit_script(writer, "INSERT INTO notes VALUES (1)")
    parse_report(backup.run_backup())
    faults = [
        cluster.store.add_fault("corrupt_body", method="GET", key=f"backup/{key}", count=2)
        for key in backup.list_keys("log/")
    ]
    assert parse_report(backup.run_offline_command(command))["lsn"] == lsn
    assert sum(cluster.store.get_fault(fault)["matched"] > 2 for fault in faults) >= 20


def test_copy_of_a_backup_with_a_lost_slot_is_refused(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    lsn = run_passes(cluster, backup)
    objects = read_objects(backup)
    for index, key in enumerate(backup.list_keys("log/")[1:]):
        damaged = copy_objects(cluster, f"damaged{index}", omit_key(objects, key))
        copy = Backup(cluster, f"copy{index}")
        copy.source_arguments = damaged.store_arguments
        result = copy.run_backup()
        assert result.returncode == 1
        assert f"{key} is missing" in result.stderr
        assert copy.list_keys("checkpoint") == []
    parse_report(damaged.run_backup())
    assert parse_report(copy.run_backup())["lsn"] == lsn


def test_replica_refuses_a_backup_with_a_lost_slot(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    lost_key = backup.list_keys("log/")[1]
    damaged = copy_objects(cluster, "damaged", omit_key(read_objects(backup), lost_key))
    with damaged.start_server("replica") as server:
        wait_until(lambda: server.process.poll() or "ready:" in server.read_log(), TIMEOUT_S)
        assert f"lacks {lost_key}" in server.read_log()
        assert server.process.poll()


def test_recorded_end_of_another_incarnation_is_ignored(start_cluster):
    cluster, other_cluster = start_cluster(replicas=0), start_cluster(replicas=0)
    backup, other_backup = Backup(cluster), Backup(other_cluster)
    lsn = run_passes(cluster, backup)
    run_passes(other_cluster, other_backup)
    foreign_end = next(iter(read_objects(other_backup, "ends/").values()))
    objects = read_objects(backup) | {f"ends/{1000:016x}-{9:08x}": foreign_end}
    intact, copy = copy_objects(cluster, "intact", objects), Backup(cluster, "copy")
    copy.source_arguments = intact.store_arguments
    assert parse_report(copy.run_backup())["lsn"] == lsn
    lost_key = backup.list_keys("log/")[-1]
    damaged = copy_objects(cluster, "damaged", omit_key(objects, lost_key))
    result = damaged.run_offline_command("verify")
    assert f"lacks {lost_key}" in result.stdout + result.stderr


def test_copy_of_a_backup_is_unchanged_by_the_promotion_of_its_source(start_cluster):
    cluster = start_cluster(replicas=0)
    first, second, empty = (Backup(cluster, prefix) for prefix in ("first", "second", "empty"))
    second.source_arguments = empty.source_arguments = first.store_arguments
    lsn = run_passes(cluster, first)
    parse_report(second.run_backup())
    objects = read_objects(second)
    # The promotion ends between its writes of `checkpoint` and of `lease`.
    cluster.store.add_fault("error", status=403, method="PUT", key="first/lease")
    assert "AccessDenied" in first.run_offline_command("reincarnate").stderr
    for backup in (second, empty):
        result = backup.run_backup()
        assert result.returncode == 1
        assert "give --to an empty prefix" in result.stderr
    assert read_objects(second) == objects
    assert parse_report(second.run_offline_command("verify"))["lsn"] == lsn


def test_slots_of_a_later_primary_are_not_replayed_on_a_restored_backup(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    take_over(cluster)
    with cluster.connect("candidate-2") as writer:
        writer.execute("DROP TABLE notes")
    remaining_slots = read_objects(Backup(cluster, "database"), "log/")
    restored = copy_objects(cluster, "restored", remaining_slots | read_objects(backup))
    result = restored.run_offline_command("reincarnate")
    assert result.returncode == 1
    assert "later slots are of a primary after epoch=1" in result.stderr


def test_next_run_repairs_each_lost_or_damaged_object_of_the_log(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    lsn = run_passes(cluster, backup)
    objects = read_objects(backup)
    fence_key, slot_key, *_ = backup.list_keys("log/")
    for index, key in enumerate(
        ["identity", "checkpoint", *backup.list_keys("snapshots/"), fence_key, slot_key]
    ):
        for name, damaged in [("lost", omit_key(objects, key)), ("damaged", objects | {key: b"x"})]:
            copy = copy_objects(cluster, f"{name}{index}", damaged)
            assert parse_report(copy.run_backup())["copied_objects"] == 0, (name, key)
            assert parse_report(copy.run_offline_command("verify"))["lsn"] == lsn, (name, key)


def test_new_commits_do_not_prolong_a_run_that_meets_a_damaged_object(start_cluster):
    cluster = start_cluster(replicas=0)
    backup, source = Backup(cluster), Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE invoices AS SELECT 1 AS total; CREATE TABLE notes (id int)")
        (key,) = (
            key
            for key, body in read_objects(source, "objects/").items()
            if key.endswith(".parquet") and b"total" in body
        )
        write_objects(source, {key: b"damaged"})
        # Each pass copies the new objects before it learns of the damage.
        cluster.store.add_fault("hold_after", method="GET", key=f"database/{key}", delay_ms=200)
        with backup.start_backup() as process:
            wait_until(lambda: writer.execute("INSERT INTO notes VALUES (1)") and process.poll())
    assert key in (cluster.directory / "backup.log").read_text()


def test_target_with_objects_of_another_database_is_refused(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    objects = read_objects(backup, "objects/")
    remainder = copy_objects(cluster, "remainder", objects)
    for _ in range(2):
        result = remainder.run_backup()
        assert result.returncode == 1
        assert "give --to an empty prefix" in result.stderr
    assert read_objects(remainder) == objects


def test_target_whose_first_listed_object_is_deleted_is_refused(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    objects = read_objects(backup, "objects/")
    remainder = copy_objects(cluster, "remainder", objects)
    cluster.store.set_listing_delay(5000)
    wait_until(lambda: remainder.list_keys() == list(objects))
    remainder.s3.delete_object(Bucket=remainder.bucket, Key=f"remainder/{min(objects)}")
    result = remainder.run_backup()
    assert result.returncode == 1
    assert "--to has no `lease`, but the key `objects/" in result.stderr


def create_diverged_copies(cluster, backup, original_statements, copy_statements):
    """Returns the LSN of `backup`, two copies with one epoch, and the LSN of the second."""
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes (note text); CREATE TABLE drafts (id integer)")
    cluster.send_signal("candidate-1")
    lsn = parse_report(backup.run_backup())["lsn"]
    objects = read_objects(Backup(cluster, "database"))
    original, copy = (copy_objects(cluster, prefix, objects) for prefix in ("original", "copy"))
    for database, statements in [(original, original_statements), (copy, copy_statements)]:
        with database.connect("candidate", "--store-relation=copy") as writer:
            wait_until(lambda: not writer.execute("SELECT pg_is_in_recovery()").fetchone()[0])
            for statement in statements:
                copy_lsn = commit_script(writer, statement)
    return lsn, original, copy, copy_lsn


def test_slots_of_an_interrupted_run_do_not_follow_those_of_a_copy(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    lsn, original, copy, _ = create_diverged_copies(
        cluster, backup, ["INSERT INTO notes VALUES ('original')"] * 4, ["DROP TABLE drafts"]
    )
    # A run writes its slots concurrently, so it can leave only the later ones.
    slots = read_objects(original, "log/")
    last_key = max(copy.list_keys("log/"))
    write_objects(backup, {key: body for key, body in slots.items() if key > last_key})
    backup.source_arguments = copy.store_arguments
    result = backup.run_backup()
    assert result.returncode == 1
    assert "does not continue the source's log" in result.stderr
    assert parse_report(backup.run_offline_command("verify"))["lsn"] == lsn


@pytest.mark.parametrize("extra_count", [0, 3], ids=["equal", "shorter"])
def test_backup_of_a_diverged_copy_is_refused_without_a_new_slot(start_cluster, extra_count):
    cluster = start_cluster(replicas=0)
    backup, original_backup = Backup(cluster), Backup(cluster, "original-backup")
    statement = "INSERT INTO notes VALUES ('{}')"
    _, original, copy, _ = create_diverged_copies(
        cluster, backup, [statement.format("a")], [statement.format("b")] * (1 + extra_count)
    )
    backup.source_arguments = copy.store_arguments
    original_backup.source_arguments = original.store_arguments
    for target in (backup, original_backup, backup):
        parse_report(target.run_backup())
    objects = read_objects(backup)
    for source in (original, original_backup):
        backup.source_arguments = source.store_arguments
        result = backup.run_backup()
        assert result.returncode == 1
        assert "give --to an empty prefix" in result.stderr
    assert read_objects(backup) == objects


@pytest.mark.parametrize("note", ["x", "original", "a row of the original"])
def test_objects_of_an_interrupted_run_are_not_taken_for_those_of_a_copy(start_cluster, note):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    lsn, original, copy, copy_lsn = create_diverged_copies(
        cluster, backup, *([f"INSERT INTO notes VALUES ('{text}')"] for text in (note, "diverged"))
    )
    denial = cluster.store.add_fault("error", status=403, method="PUT", key="backup/*.table")
    backup.source_arguments = original.store_arguments
    assert "AccessDenied" in backup.run_backup().stderr
    cluster.store.remove_fault(denial)

    backup.source_arguments = copy.store_arguments
    result = backup.run_backup()
    assert result.returncode == 1
    assert parse_report(backup.run_offline_command("verify"))["lsn"] == lsn
    while result.returncode != 0:
        key = re.findall(r"--to has another (objects/\S+),", result.stderr)[-1]
        assert key in backup.list_keys("objects/")
        backup.s3.delete_object(Bucket=backup.bucket, Key=f"{backup.prefix}/{key}")
        result = backup.run_backup()
    assert parse_report(backup.run_offline_command("verify"))["lsn"] >= copy_lsn


def test_run_continues_after_another_has_overtaken_it(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    hold = cluster.store.add_fault("hold_before", method="GET", key="backup/checkpoint", count=1)
    with backup.start_backup() as process, cluster.connect() as writer:
        wait_for_fault(cluster.store, hold)
        writer.execute("INSERT INTO notes VALUES (1)")
        parse_report(backup.run_backup())
        cluster.store.remove_fault(hold)
        assert process.wait(TIMEOUT_S) == 0


def test_following_backup_without_a_complete_pass_fails_at_the_signal(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    run_passes(cluster, backup)
    with cluster.connect() as writer:
        writer.execute("INSERT INTO notes VALUES (1)")
    cluster.store.add_fault("error", status=403, method="PUT", key="backup/objects/*")
    with backup.start_backup("--follow") as process:
        wait_until(lambda: "cannot advance" in (cluster.directory / "backup.log").read_text())
        process.terminate()
        assert process.wait(TIMEOUT_S) == 1


def test_following_backup_retries_a_denial_in_its_first_pass(start_cluster):
    cluster = start_cluster(replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:
        writer.execute("CREATE TABLE notes AS SELECT 1 AS id")
    cluster.store.add_fault("error", status=403, method="PUT", key="backup/*.parquet", count=3)
    with backup.start_backup("--follow") as process:
        wait_until(lambda: process.poll() is not None or backup.list_keys("identity"))
        assert process.poll() is None


def test_lag_of_a_stopped_backup_outlasts_a_takeover(start_cluster):
    cluster = start_cluster(replicas=0, standbys=1)
    backup = Backup(cluster)

    def fetch_lag(name):
        return fetch_metrics(cluster.http_urls[name]).get("fenceline_backup_lag_seconds", 0)

    run_passes(cluster, backup)
    wait_until(lambda: fetch_lag("candidate-1") > 2)
    with cluster.connect() as writer:
        writer.execute("INSERT INTO notes VALUES (1)")
    assert fetch_lag("candidate-2") == 0
    take_over(cluster)
    assert wait_until(lambda: fetch_lag("candidate-2")) > 2
