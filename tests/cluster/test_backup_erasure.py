"""A backup that has missed garbage deletes an erased value, whenever its source does."""

import pytest
from support.backup import Backup, parse_report
from support.erasure import INDEXED_SECRET as SECRET
from support.erasure import find_stored_secrets
from support.waiting import wait_until

pytestmark = pytest.mark.emulator
CREATE_CUSTOMERS = f"""CREATE TABLE customers (region int, email text) PARTITION BY LIST (region);
ALTER TABLE customers ADD PARTITION p1 FOR VALUES IN (1), ADD PARTITION p2 FOR VALUES IN (2);
INSERT INTO customers VALUES (1, '{SECRET}'), (2, '{SECRET}')"""


def erase_customers(writer):
    writer.execute("DROP TABLE customers; CREATE TABLE customers (id int)")
    writer.execute("ALTER TABLE customers PURGE HISTORY")


def test_sweep_deletes_what_the_source_has_failed_to_delete(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:
        writer.execute(CREATE_CUSTOMERS)
        parse_report(backup.run_backup())
        refusal = cluster.store.add_fault("fail_delete_key", key="database/objects/*")
        erase_customers(writer)
    # The first batches have then left the queue.
    attempt_count = cluster.store.get_fault(refusal)["matched"]
    wait_until(lambda: parse_report(backup.run_backup()) and not find_stored_secrets(backup))
    assert cluster.store.get_fault(refusal)["matched"] >= attempt_count
    assert find_stored_secrets(Backup(cluster, "database"))
    parse_report(backup.run_offline_command("verify"))


def test_sweep_deletes_what_a_backup_as_source_has_yet_to_sweep(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=168h", replicas=0)
    source, first, second = (Backup(cluster, name) for name in ("database", "first", "second"))
    second.source_arguments = first.store_arguments
    with cluster.connect() as writer:
        writer.execute(CREATE_CUSTOMERS)
        for backup in (first, second):
            parse_report(backup.run_backup())
        erase_customers(writer)
    cluster.wait_for_collection()
    assert not find_stored_secrets(source)
    cluster.store.add_fault("fail_delete_key", key="first/objects/*")
    for backup in (first, second):
        parse_report(backup.run_backup())
    assert find_stored_secrets(first)
    assert not find_stored_secrets(second)
    parse_report(second.run_offline_command("verify"))


def test_sweep_deletes_the_blocks_of_an_interrupted_first_copy(start_cluster):
    cluster = start_cluster("--retention=1h", "--history-retention=0", replicas=0)
    backup = Backup(cluster)
    with cluster.connect() as writer:
        writer.execute(CREATE_CUSTOMERS)
        hold = cluster.store.add_fault("hold_before", method="PUT", key="backup/objects/*.table")
        with backup.start_backup():
            wait_until(lambda: find_stored_secrets(backup))
        cluster.store.send_request("DELETE", f"faults/{hold}?discard")
        erase_customers(writer)
    parse_report(backup.run_backup())
    assert not find_stored_secrets(backup)
    parse_report(backup.run_offline_command("verify"))
