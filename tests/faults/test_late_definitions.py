"""A change of a definition appears after its commit has reported an unknown outcome."""

import psycopg
import pytest
from faults.fault_steps import add_commit_fault, add_request_counter, wait_for_fault
from faults.workload import run_in_background


@pytest.mark.uninstrumented(reason="it waits 30 s for the commit timeout")
def test_no_writer_builds_on_a_proposal_with_the_former_definition(start_deployment):
    deployment = start_deployment(
        "--lease-period=1h", "--max-staleness=0s", candidates=1, replicas=0
    )
    with deployment.connect() as migration, deployment.connect() as writer:
        migration.execute("CREATE TABLE requests (id integer PRIMARY KEY)")
        slot_hold = add_commit_fault(deployment.store, "hold_after")
        with pytest.raises(psycopg.errors.TransactionResolutionUnknown):
            migration.execute("ALTER TABLE requests ADD note text")
        uploads = add_request_counter(deployment.store, method="PUT", key="*.table")
        insert = run_in_background(writer.execute, "INSERT INTO requests VALUES (1)")
        wait_for_fault(deployment.store, uploads, "matched")
        # This read applies the slot, while the proposal of the INSERT awaits the next one.
        migration.execute("SET fenceline.read_consistency = 'latest'")
        assert migration.execute("SELECT note FROM requests").fetchall() == []
        with pytest.raises(psycopg.errors.SerializationFailure):
            migration.execute("ALTER TABLE requests ADD amount integer")
        deployment.store.remove_fault(slot_hold)
        with pytest.raises(psycopg.errors.SerializationFailure):
            insert.result()
        migration.execute("ALTER TABLE requests ADD amount integer")
        migration.execute("INSERT INTO requests VALUES (2, 'kept', 5)")
        assert migration.execute("TABLE requests").fetchall() == [(2, "kept", 5)]
