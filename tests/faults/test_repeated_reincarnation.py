"""`fenceline reincarnate` fails at each of its writes, and the same command completes it."""

import re
import signal

import pytest
from faults.test_accepted_losses import HISTORY, list_blocks
from support.backup import Backup, copy_objects, omit_key, parse_report, read_objects
from support.waiting import wait_until

pytestmark = pytest.mark.emulator

OPTIONS = (HISTORY, "--lease-period=1s")
WRITTEN_KEYS = ["log/*", "snapshots/*", "checkpoint", "lease", "identity"]


def create_objects(cluster, is_backup):
    """Returns the objects of a backup or of the stopped database, and the keys to lose by name."""
    backup = Backup(cluster)
    with cluster.connect() as writer:
        for statement in [
            "CREATE TABLE updated AS SELECT 1 updated_id",
            "UPDATE updated SET updated_id = 2",
            "CREATE TABLE damaged AS SELECT 1 damaged_id",
            "CREATE TABLE dropped (id int)",
            "CREATE TABLE latest (id int)",
        ]:
            writer.execute(statement)
            parse_report(backup.run_backup())
    cluster.send_signal("candidate-1", signal.SIGTERM)
    wait_until(lambda: not any(node["pid"] for node in cluster.get_status()["nodes"]))
    objects = read_objects(backup if is_backup else Backup(cluster, "database"))
    return objects, {
        "history": list_blocks(objects, "updated_id")[0],
        "current": list_blocks(objects, "updated_id")[-1],
        "block": list_blocks(objects, "damaged_id")[0],
        "version": sorted(key for key in objects if key.endswith(".table"))[-2],
        "slot": sorted(key for key in objects if key.startswith("log/"))[-2],
        "fence": min(key for key in objects if key.startswith("log/")),
        "lease": "lease",
    }


def list_options(database):
    return re.findall(r"--accept-loss-at-lsn=\S+", database.run_offline_command("verify").stdout)


def fail_run(database, option, key):
    store = database.cluster.store
    fault = store.add_fault("error", status=403, method="PUT", key=f"{database.prefix}/{key}")
    assert "AccessDenied" in database.run_offline_command("reincarnate", option).stderr
    store.remove_fault(fault)


@pytest.mark.parametrize(
    ("losses", "is_backup"),
    [
        ("block,history", False),
        ("block,version", True),
        ("block,slot", False),
        ("block,lease", False),
        ("block,fence", False),
    ],
)
def test_same_command_completes_a_failed_run(start_cluster, losses, is_backup):
    cluster = start_cluster(*OPTIONS, replicas=0)
    objects, keys = create_objects(cluster, is_backup)
    for name in losses.split(","):
        del objects[keys[name]]
    options = list_options(copy_objects(cluster, "listed", objects))
    assert len(options) == 2
    for index, option in enumerate(options):
        control = copy_objects(cluster, f"control{index}", objects)
        expected = parse_report(control.run_offline_command("reincarnate", option))
        database = copy_objects(cluster, f"copy{index}", objects)
        for key in WRITTEN_KEYS:
            fail_run(database, option, key)
        # The second run follows one whose last write has landed, as if only its reply was lost.
        for _ in range(2):
            report = parse_report(database.run_offline_command("reincarnate", option))
            assert (report["lsn"], report["tables"]) == (expected["lsn"], expected["tables"])
        assert list_options(database) == list_options(control)


@pytest.mark.parametrize("further_loss", ["current", "version"])
def test_repeated_command_accepts_no_further_loss(start_cluster, further_loss):
    cluster = start_cluster(*OPTIONS, replicas=0)
    objects, keys = create_objects(cluster, is_backup=False)
    database = copy_objects(cluster, "copy", omit_key(objects, keys["block"]))
    earlier_option, option = list_options(database)
    fail_run(database, option, "lease")
    results = [database.run_offline_command("reincarnate", earlier_option)]
    database.s3.delete_object(Bucket=database.bucket, Key=f"copy/{keys[further_loss]}")
    results.append(database.run_offline_command("reincarnate", option))
    for result in results:
        assert result.returncode == 1
        assert "the database is incomplete" in result.stderr
