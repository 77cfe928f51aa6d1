"""A backup connects only to a primary that writes to its source."""

import re
import time

import pytest
from support.backup import Backup, parse_report, read_objects, write_objects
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


@pytest.mark.parametrize("offset_s", [-600, 600])
def test_lag_ignores_the_wall_clock_of_the_next_primary(start_deployment, offset_s):
    metric = "fenceline_backup_lag_seconds"
    deployment = start_deployment(
        "--lease-period=1s", candidates=2, replicas=0, has_adjustable_clocks=True
    )
    primary, standby = sorted(deployment.candidates, key=lambda s: s.get_role() != "primary")
    standby.set_clock_offset("wall", offset_s)
    with deployment.connect() as writer:
        writer.execute("CREATE TABLE notes (id integer)")
    start_time = time.monotonic()
    parse_report(Backup(deployment).run_backup())
    wait_until(lambda: primary.get_metric(metric) > 10)
    primary.kill()
    lag_s = wait_until(lambda: standby.get_metric(metric))
    # The store's clock has a resolution of 1 s.
    assert 8 < lag_s < time.monotonic() - start_time + 2
