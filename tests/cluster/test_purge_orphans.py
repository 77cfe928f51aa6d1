"""A purge also erases the objects that only a lost or damaged one has referenced."""

import pytest
from support.backup import Backup
from support.erasure import INDEXED_SECRET as SECRET
from support.erasure import count_erased_purges, find_stored_secrets
from support.history_damage import purge_after_damage, recover_from_loss
from support.store_emulator import BUCKET
from support.waiting import wait_until

OPTIONS = ("--retention=0s", "--history-retention=168h")
CREATE_TABLES = """CREATE TABLE other (id int);
    CREATE TABLE customers (id int PRIMARY KEY, email text)"""
LOAD = """INSERT INTO customers SELECT id, CASE id WHEN 1 THEN '{}' ELSE md5(id::text) END
    FROM generate_series(1, 20000) id"""


def test_early_purge_leaves_the_search_for_orphans_to_a_later_one(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES}; {LOAD.format(SECRET)}")
        writer.execute("INSERT INTO customers VALUES (20001)")
    recover_from_loss(cluster, lambda keys: [max(key for key in keys if key.endswith(".table"))])
    with cluster.connect() as writer:
        writer.execute("ALTER TABLE other PURGE HISTORY")
    cluster.stop()
    cluster.up_arguments[-1] = "--history-retention=1s"
    cluster.start()
    store = Backup(cluster, "database")
    wait_until(lambda: "history_objects" not in cluster.run_offline_command("verify").stdout)
    assert find_stored_secrets(store)
    with cluster.connect() as writer:
        writer.execute("ALTER TABLE customers PURGE HISTORY")
    wait_until(lambda: not find_stored_secrets(store))


def test_purge_erases_the_blocks_of_a_damaged_unused_manifest(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    store = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(CREATE_TABLES)
        writer.execute(f"{LOAD.format(SECRET)}; TRUNCATE customers; {LOAD.format('kept')}")

        def list_manifests():
            keys = sorted(key for key in store.list_keys("objects/") if key.endswith(".manifest"))
            return keys if len(keys) == 2 else None

        key = f"{store.prefix}/{wait_until(list_manifests)[0]}"
        body = bytearray(store.s3.get_object(Bucket=BUCKET, Key=key)["Body"].read())
        body[len(body) // 2] ^= 1
        store.s3.put_object(Bucket=BUCKET, Key=key, Body=bytes(body))
        assert find_stored_secrets(store)
        writer.execute("ALTER TABLE customers PURGE HISTORY")
        wait_until(lambda: not find_stored_secrets(store))
        assert writer.execute("SELECT count(email) FROM customers").fetchone() == (20000,)
    cluster.wait_for_collection()


@pytest.mark.parametrize(
    "retention",
    [
        "0",
        pytest.param(
            "1ms",
            marks=pytest.mark.xfail(
                reason="J105: the collector records no loss", strict=True, raises=TimeoutError
            ),
        ),
    ],
)
def test_purge_erases_the_blocks_of_a_manifest_that_the_collector_has_missed(
    start_cluster, retention
):
    cluster = start_cluster("--retention=0s", f"--history-retention={retention}", replicas=0)
    store = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES}; {LOAD.format(SECRET)}")
        (key,) = wait_until(lambda: [key for key in store.list_keys() if key.endswith(".manifest")])
        store.s3.delete_object(Bucket=BUCKET, Key=f"{store.prefix}/{key}")
        writer.execute("TRUNCATE customers")
        wait_until(lambda: "history_objects" not in cluster.run_offline_command("verify").stdout)
        assert find_stored_secrets(store)
        purge_after_damage(writer, "customers")
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    wait_until(lambda: not find_stored_secrets(store), timeout_s=5)
