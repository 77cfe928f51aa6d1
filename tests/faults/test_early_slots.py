"""Followers receive a large slot before it is durable, and apply it only if it becomes so."""

import psycopg
import pytest
from faults.fault_steps import LOG_KEYS, add_commit_fault, wait_for_fault
from faults.workload import run_in_background

TABLE_COUNT = 400
# The primary streams a slot of at least this size before it writes it.
MIN_EARLY_SLOT_SIZE = 16 << 10


def has_tables(deployment, server, min_lsn=0):
    """Fails if the server has only one of the first and the last table."""
    outcomes = set()
    with deployment.connect(server.name) as connection:
        connection.execute(f"SET fenceline.min_lsn = {min_lsn}")
        for index in (0, TABLE_COUNT - 1):
            try:
                connection.execute(f"TABLE early_{index}")
                outcomes.add(True)
            except psycopg.errors.UndefinedTable:
                outcomes.add(False)
    (outcome,) = outcomes
    return outcome


@pytest.mark.parametrize("is_written", [False, True])
def test_takeover_decides_a_slot_that_followers_already_hold(start_workload, is_written):
    deployment = start_workload(replicas=1).cluster
    store, primary = deployment.store, deployment.wait_for_primary()
    followers = [server for server in deployment.servers.values() if server is not primary]
    with deployment.connect() as connection:
        connection.execute("CREATE TABLE barrier (id int)")
        hold = add_commit_fault(store, "hold_after" if is_written else "hold_before")
        script = ";".join(f"CREATE TABLE early_{n} (id int)" for n in range(TABLE_COUNT))
        commit = run_in_background(connection.execute, script)
        wait_for_fault(store, hold)
        # The INTENT slot has the size of the COMMIT slot.
        assert max(store.list_keys(LOG_KEYS.rstrip("*")).values()) > MIN_EARLY_SLOT_SIZE
        assert is_written or not any(has_tables(deployment, server) for server in followers)
        primary.kill()
        assert isinstance(commit.exception(timeout=60), psycopg.OperationalError)
    deployment.wait_for_primary(excluded=primary)
    store.remove_fault(hold, discard=True)
    with deployment.connect() as connection:
        connection.execute("INSERT INTO barrier VALUES (1)")
        (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    for server in followers:
        assert has_tables(deployment, server, lsn) == is_written
