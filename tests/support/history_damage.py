"""Deletes objects of a stopped database, and recovers it as docs/recovery.md says."""

import os
import re
import signal

from psycopg import Error
from support.backup import Backup
from support.store_emulator import BUCKET
from support.waiting import wait_until


def recover_from_loss(cluster, list_lost_keys):
    """`list_lost_keys` selects from the keys of the objects. The cluster has only a primary."""
    store = Backup(cluster, "database")
    process_id = cluster.get_process_id("candidate-1")
    cluster.send_signal("candidate-1", signal.SIGTERM)
    os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
    for key in list_lost_keys(store.list_keys("objects/")):
        store.s3.delete_object(Bucket=BUCKET, Key=f"{store.prefix}/{key}")
    result = store.run_offline_command("reincarnate")
    if result.returncode != 0:
        option = re.findall(r"--accept-loss-at-lsn=\S+", result.stdout + result.stderr)[-1]
        result = store.run_offline_command("reincarnate", option)
    assert result.returncode == 0, result.stderr
    cluster.start_node("candidate-1")
    cluster.wait_for_primary()


def lose_history_segment(cluster):
    """Loses all commits so far."""
    store = Backup(cluster, "database")

    def list_segment_keys(keys):
        return [key for key in keys if key.endswith(".history")]

    # The description of this commit exceeds the size at which a segment is due.
    partitions = ", ".join(f"ADD PARTITION p{n:062} FOR VALUES IN ({n})" for n in range(3000))
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE filler (id integer) PARTITION BY LIST (id)")
        connection.execute(f"ALTER TABLE filler {partitions}")
        wait_until(lambda: len(list_segment_keys(store.list_keys())) == 2)
        # The record of the segment precedes one of these commits, or the stop.
        connection.execute("DROP TABLE filler")
        wait_until(lambda: "history_objects" in cluster.run_offline_command("verify").stdout)
    recover_from_loss(cluster, lambda keys: list_segment_keys(keys)[1:2])


def purge_after_damage(connection, table):
    """A purge fails until the primary has given up the lost objects of the history."""

    def try_purge():
        try:
            return connection.execute(f"ALTER TABLE {table} PURGE HISTORY")
        except Error:
            return None

    wait_until(try_purge)
