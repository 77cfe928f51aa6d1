"""A purge also erases the objects that only a lost or damaged one has referenced."""

import pytest
from psycopg.errors import SerializationFailure
from support.backup import Backup, read_objects, write_objects
from support.erasure import INDEXED_SECRET as SECRET
from support.erasure import count_erased_purges, find_stored_secrets
from support.history_damage import purge_after_damage, recover_from_loss
from support.server import fetch_metrics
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


@pytest.mark.parametrize("retention", ["0", "1ms"])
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


def list_sorted_manifests(store):
    return sorted(key for key in store.list_keys("objects/") if key.endswith(".manifest"))


@pytest.mark.emulator
@pytest.mark.parametrize("corruption_count", [1, 2, 3])
def test_corrupt_read_deletes_no_block_of_another_table(start_cluster, corruption_count):
    cluster = start_cluster(*OPTIONS, replicas=0)
    store = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES}; {LOAD.format('kept')}")
        (lsn,) = writer.execute("SELECT fenceline_commit_lsn()").fetchone()
        writer.execute(
            """INSERT INTO other VALUES (1);
            INSERT INTO customers SELECT generate_series(20001, 25000);
            TRUNCATE customers"""
        )
        unused_key = list_sorted_manifests(store)[1]
        writer.execute(f"RESTORE TABLE customers FOR SYSTEM_VERSION AS OF {lsn}")
        fault = cluster.store.add_fault(
            "corrupt_body", method="GET", key=f"{store.prefix}/{unused_key}", count=corruption_count
        )
        writer.execute("ALTER TABLE other PURGE HISTORY")
        assert cluster.store.get_fault(fault)["matched"] > 0
        cluster.store.remove_fault(fault)
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    result = cluster.run_offline_command("verify")
    assert result.returncode == 0, result.stdout


@pytest.mark.emulator
@pytest.mark.parametrize("corruption_count", [2, 3, 4])
def test_corrupt_reads_leave_no_erased_value(start_cluster, corruption_count):
    cluster = start_cluster(*OPTIONS, replicas=0)
    store = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(CREATE_TABLES)
        writer.execute(
            f"{LOAD.format(SECRET)}; TRUNCATE customers; INSERT INTO customers VALUES (1)"
        )
        key = f"{store.prefix}/{wait_until(lambda: list_sorted_manifests(store))[0]}"
        cluster.store.add_fault("corrupt_body", method="GET", key=key, count=corruption_count)
        writer.execute("ALTER TABLE customers PURGE HISTORY")
    wait_until(lambda: not find_stored_secrets(store))


@pytest.mark.emulator
@pytest.mark.parametrize("skip_counts", [(1, 3), (1, 2), (0, 1)])
def test_corrupt_reads_of_a_former_version_leave_no_erased_value(start_cluster, skip_counts):
    cluster = start_cluster(*OPTIONS, replicas=0)
    store = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES}; {LOAD.format(SECRET)}")
        key = f"{store.prefix}/{wait_until(lambda: list_sorted_manifests(store))[0]}"
        writer.execute("TRUNCATE customers")
        faults = [
            cluster.store.add_fault("corrupt_body", method="GET", key=key, skip=count, count=1)
            for count in skip_counts
        ]
        try:
            writer.execute("ALTER TABLE customers PURGE HISTORY")
        except SerializationFailure:
            for fault in faults:
                cluster.store.remove_fault(fault)
            writer.execute("ALTER TABLE customers PURGE HISTORY")
    wait_until(lambda: not find_stored_secrets(store))


def test_purge_is_not_counted_while_damage_hides_references(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    store = Backup(cluster, "database")
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES}; {LOAD.format('kept')}")
        (key,) = wait_until(lambda: list_sorted_manifests(store))
        manifest = read_objects(store, key)
        store.s3.delete_object(Bucket=BUCKET, Key=f"{store.prefix}/{key}")
        writer.execute("ALTER TABLE other PURGE HISTORY")
    url = cluster.http_urls["candidate-1"]
    wait_until(lambda: fetch_metrics(url)["fenceline_history_failures_total"] >= 2)
    assert count_erased_purges(cluster, "candidate-1") == 0
    write_objects(store, manifest)
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    result = cluster.run_offline_command("verify")
    assert result.returncode == 0, result.stdout


@pytest.mark.emulator
def test_merge_that_outlasts_the_erasure_of_all_rows_is_discarded(start_cluster):
    cluster = start_cluster(*OPTIONS, "--migration-interval=20ms", replicas=0)
    store = Backup(cluster, "database")
    additions = ", ".join(f"ADD PARTITION p{month} FOR VALUES IN ({month})" for month in range(4))
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE logins (login text, month int, code int, PRIMARY KEY (login, month))
            PARTITION BY LIST (month);
            CREATE INDEX ON logins (code); ALTER TABLE logins {additions}"""
        )
        hold = cluster.store.add_fault("hold_after", method="PUT", key="*.summary")
        # An index page packs the first 32 bytes of a key.
        writer.execute(
            f"""INSERT INTO logins SELECT repeat('x', 32) || '{SECRET}' || md5(id::text), id % 4,
            id * 7919 % 1000003 FROM generate_series(1, 80000) id"""
        )
        wait_until(lambda: cluster.store.get_fault(hold)["held"])
        writer.execute("DELETE FROM logins")
        writer.execute("VACUUM FULL logins")
        writer.execute("ALTER TABLE logins PURGE HISTORY")
    cluster.store.remove_fault(hold)
    wait_until(lambda: not find_stored_secrets(store))
