"""A backup connects only to a primary that writes to its source."""

import re

import pytest
from support.backup import Backup, read_objects, write_objects
from support.programs import BIN_DIRECTORY
from support.server import fetch_metrics
from support.store_emulator import StoreEmulator
from support.waiting import wait_until

pytestmark = pytest.mark.emulator


@pytest.fixture
def other_store(tmp_path):
    with StoreEmulator(BIN_DIRECTORY, tmp_path / "other") as emulator:
        emulator.admin.set_listing_delay(0)
        yield emulator


def has_backup(cluster):
    return "fenceline_backup_lag_seconds" in fetch_metrics(cluster.http_urls["candidate-1"])


def reaches_primary(backup):
    """Returns the value in the last progress line, or None before the first one."""
    log = (backup.cluster.directory / f"{backup.prefix}.log").read_text()
    values = re.findall(r"reaches_primary=(true|false)", log)
    return values[-1] == "true" if values else None


@pytest.mark.parametrize("has_same_path", [False, True], ids=["other_prefix", "other_endpoint"])
def test_backup_of_a_copy_does_not_connect_to_the_original(
    start_cluster, other_store, has_same_path
):
    cluster = start_cluster(replicas=0)
    copy = Backup(cluster, "database" if has_same_path else "copy", other_store.endpoint)
    write_objects(copy, read_objects(Backup(cluster, "database")))
    backup = Backup(cluster)
    backup.source_arguments = copy.store_arguments
    with backup.start_backup("--follow"):
        wait_until(lambda: reaches_primary(backup) is not None)
        assert not reaches_primary(backup)
        assert not has_backup(cluster)


def test_backup_with_another_endpoint_is_connected_while_the_lease_changes(
    start_cluster, other_store
):
    cluster = start_cluster("--lease-period=6s", replicas=0)
    original, mirror = (
        Backup(cluster, "database"),
        Backup(cluster, "database", other_store.endpoint),
    )
    write_objects(mirror, read_objects(original))
    backup = Backup(cluster)
    backup.source_arguments = mirror.store_arguments

    def is_connected_after_refresh():
        write_objects(mirror, read_objects(original, "lease"))
        return reaches_primary(backup)

    with backup.start_backup("--follow"):
        wait_until(is_connected_after_refresh)
        assert has_backup(cluster)
        wait_until(lambda: not reaches_primary(backup))
