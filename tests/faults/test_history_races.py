"""Scenario 25: restores race with expiry, purges, collection and takeovers."""

import os
import re
import signal

import pytest
from faults.deployment import KEY_PREFIX
from faults.fault_steps import EAGER_COLLECTION, wait_for_collection, wait_for_fault
from psycopg import errors
from support.store_emulator import BUCKET, create_s3_client
from support.waiting import wait_until

CREATE_LINES = """CREATE TABLE lines (id bigint PRIMARY KEY);
INSERT INTO lines SELECT generate_series(1, 20000)"""


def commit(connection, script):
    connection.execute(script)
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def test_a_restore_fails_if_its_version_is_purged_before_the_commit(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=1h", replicas=0)
    with cluster.connect() as writer, cluster.connect() as restorer:
        lsn = commit(writer, CREATE_LINES)
        writer.execute("DROP TABLE lines")
        restorer.execute(f"BEGIN; RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn} INTO clone")
        writer.execute("ALTER TABLE lines PURGE HISTORY")
        with pytest.raises(errors.SerializationFailure, match="expired or was purged"):
            restorer.execute("COMMIT")


def test_a_restore_fails_if_its_version_expires_before_the_commit(start_cluster):
    cluster = start_cluster("--history-retention=0", replicas=0)
    with cluster.connect() as writer, cluster.connect() as restorer:
        lsn = commit(writer, CREATE_LINES)
        restorer.execute(f"BEGIN; RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn} INTO clone")
        writer.execute("DROP TABLE lines")
        with pytest.raises(errors.SerializationFailure, match="expired or was purged"):
            restorer.execute("COMMIT")


def test_a_successor_finishes_the_release_of_a_table_with_a_clone(start_cluster):
    cluster = start_cluster("--retention=0s", replicas=0, standbys=1)
    with cluster.connect() as writer:
        lsn = commit(writer, CREATE_LINES)
        # The marking of the clone reads its manifest.
        rule = cluster.store.add_fault("hold_before", method="GET", key="*.manifest")
        writer.execute(
            f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {lsn} INTO clone; DROP TABLE lines"
        )
        wait_for_fault(cluster.store, rule, "held")
    cluster.send_signal("candidate-1")
    cluster.store.remove_fault(rule)
    assert cluster.wait_for_primary() == "candidate-2"
    cluster.wait_for_collection()
    with cluster.connect("candidate-2") as reader:
        assert reader.execute("SELECT sum(id) FROM clone").fetchone() == (200_010_000,)


def test_reincarnation_ends_only_the_damaged_part_of_the_history(start_cluster):
    cluster = start_cluster(replicas=0)
    with cluster.connect() as writer:
        damaged_lsn = commit(writer, CREATE_LINES)
        block_key = max(key for key in cluster.store.list_keys() if key.endswith(".parquet"))
        intact_lsn = commit(writer, "TRUNCATE lines; INSERT INTO lines VALUES (7)")
        writer.execute("DROP TABLE lines")
    cluster.send_signal("candidate-1", signal.SIGTERM)
    os.waitid(os.P_PID, cluster.get_process_id("candidate-1"), os.WEXITED | os.WNOWAIT)
    create_s3_client(cluster.store_status["endpoint"]).delete_object(Bucket=BUCKET, Key=block_key)
    verification = cluster.run_offline_command("verify")
    assert verification.returncode == 1
    assert block_key.split("/", 1)[1] in verification.stdout
    refusal = cluster.run_offline_command("reincarnate").stderr
    (option,) = re.findall(rf"end the history before lsn={intact_lsn} with (\S+)", refusal)
    assert cluster.run_offline_command("reincarnate", option).returncode == 0
    cluster.start_node("candidate-1")
    cluster.wait_for_primary()
    with cluster.connect() as writer:
        with pytest.raises(errors.InvalidParameterValue, match="before the retained history"):
            writer.execute(f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {damaged_lsn}")
        writer.execute(f"RESTORE TABLE lines FOR SYSTEM_VERSION AS OF {intact_lsn}")
        assert writer.execute("SELECT * FROM lines").fetchall() == [(7,)]


def test_the_collection_of_a_dropped_table_delays_no_other(start_deployment):
    deployment = start_deployment(*EAGER_COLLECTION, candidates=1, replicas=0)
    deployment.store.set_listing_delay(0)
    with deployment.connect() as connection:
        connection.execute(
            """CREATE TABLE large (id bigint PRIMARY KEY) PARTITION BY RANGE (id);
            ALTER TABLE large ADD PARTITION p0 FOR VALUES FROM (0) TO (1),
              ADD PARTITION p1 FOR VALUES FROM (1) TO (MAXVALUE);
            INSERT INTO large SELECT generate_series(1, 20000)"""
        )
        wait_for_collection(deployment)
        keys = deployment.list_keys("objects/")
        (manifest_key,) = (key for key in keys if key.endswith(".manifest"))
        rule = deployment.store.add_fault(
            "hold_before", method="GET", key=KEY_PREFIX + manifest_key
        )
        connection.execute("DROP TABLE large")
        wait_for_fault(deployment.store, rule, "held")
        connection.execute("CREATE TABLE small (id bigint)")
        connection.execute("DROP TABLE small")
    wait_until(lambda: deployment.list_keys("objects/") == keys)
    deployment.store.remove_fault(rule)
    wait_for_collection(deployment)
    assert manifest_key not in deployment.list_keys("objects/")
