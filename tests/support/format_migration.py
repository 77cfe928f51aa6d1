"""Runs offline commands on a restored fixture, and waits for its migration from format 1."""

import subprocess

from support.cluster import ENVIRONMENT
from support.format_fixture import get_store_arguments
from support.programs import BIN_DIRECTORY
from support.waiting import wait_until

MIGRATION_OPTIONS = ("--migration-interval=50ms", "--retention=0s", "--lease-period=1s")


def run_offline_command(store, command, *options, exit_status=0):
    arguments = [BIN_DIRECTORY / "fenceline", command, *get_store_arguments(store), *options]
    environment = ENVIRONMENT | store.admin.listing_variables
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True)
    assert result.returncode == exit_status, result.stdout + result.stderr
    return result


def reincarnate_release_1(store):
    """Accepts the possible loss that the first run must report."""
    refusal = run_offline_command(store, "reincarnate", exit_status=1).stderr
    assert "a copy can lack commits" in refusal
    run_offline_command(store, "reincarnate", refusal.split()[-1])


def wait_for_migration(store, old_keys):
    """Waits until the old indexes are deleted, and only reachable objects remain."""
    old_index_keys = {key for key in old_keys if key.endswith((".index", ".summary"))}
    assert {key.rpartition(".")[2] for key in old_index_keys} == {"index", "summary"}
    wait_until(lambda: not old_index_keys & set(store.admin.list_keys()))
    wait_until(
        lambda: (
            "uncommitted=0 awaiting_collection=0 orphans=0"
            in run_offline_command(store, "verify").stdout
        )
    )
    run_offline_command(store, "verify")
