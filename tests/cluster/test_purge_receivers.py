"""A purge reaches the tables that have received the content of the purged one, at any time."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.backup import Backup, commit_script
from support.erasure import INDEXED_SECRET, count_erased_purges, find_stored_secrets
from support.history_damage import lose_history_segment, purge_after_damage
from support.statements import expect_error
from support.waiting import wait_until

OPTIONS = ("--retention=0s", "--history-retention=168h")
#: The highest key of its block.
SECRET_KEY = f"zz-{INDEXED_SECRET}"
CREATE_TABLE = """CREATE TABLE {0} (email text, year int, balance int, PRIMARY KEY (email, year))
    PARTITION BY LIST (year);
    CREATE TABLE {0}_1 PARTITION OF {0} FOR VALUES IN (1);"""
LOAD = f"""{CREATE_TABLE.format("customers")}
    CREATE TABLE staging (LIKE customers INCLUDING ALL);
    INSERT INTO customers SELECT to_char(id, 'FM0000') || md5(id::text), 1, 0
    FROM generate_series(1, 3000) id UNION ALL SELECT '{SECRET_KEY}', 1, 0"""
DELETE = f"DELETE FROM customers WHERE email = '{SECRET_KEY}'"
EXCHANGE = "ALTER TABLE {0} EXCHANGE PARTITION {0}_1 WITH TABLE staging"
TRANSFERS = {
    "detach": ("ALTER TABLE customers DETACH PARTITION customers_1", "customers_1"),
    "exchange": (EXCHANGE.format("customers"), "staging"),
}


def restart_with_retention(cluster, retention):
    cluster.stop()
    cluster.up_arguments[-1] = f"--history-retention={retention}"
    cluster.start()
    Backup(cluster)


def expire_history(cluster):
    restart_with_retention(cluster, "1s")
    wait_until(lambda: "history_objects" not in cluster.run_offline_command("verify").stdout)
    restart_with_retention(cluster, "168h")


def purge_customers(cluster, writer):
    writer.execute("ALTER TABLE customers PURGE HISTORY")
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    assert not find_stored_secrets(Backup(cluster, "database"))


def erase_customers(cluster, writer):
    writer.execute("VACUUM FULL customers")
    purge_customers(cluster, writer)


def replace_row_groups(writer, table):
    """Keeps the bounds of the block. Returns the LSN of the last commit."""
    for prefix in ("0001", "1500", "2500"):
        lsn = commit_script(writer, f"UPDATE {table} SET balance = 1 WHERE email LIKE '{prefix}%'")
    return lsn


def count_rows(connection, table, lsn):
    query = f"SELECT count(*) FROM {table} FOR SYSTEM_VERSION AS OF {lsn}"
    return connection.execute(query).fetchone()[0]


@pytest.mark.parametrize("is_expired", [False, True], ids=["retained", "expired"])
@pytest.mark.parametrize("transfer", TRANSFERS)
def test_purge_rewrites_a_table_that_has_received_a_deleted_value(
    start_cluster, transfer, is_expired
):
    cluster = start_cluster(*OPTIONS, replicas=0)
    statement, receiver = TRANSFERS[transfer]
    with cluster.connect() as writer:
        for script in (LOAD, DELETE, statement):
            writer.execute(script)
        replace_row_groups(writer, receiver)
    if is_expired:
        expire_history(cluster)
    with cluster.connect() as writer:
        erase_customers(cluster, writer)
        totals = writer.execute(f"SELECT count(*), sum(balance) FROM {receiver}").fetchone()
        assert totals == (3000, 3)
        writer.execute("ALTER TABLE customers PURGE HISTORY")
        rewrites = writer.execute(
            f"""SELECT count(*) FROM fenceline.history
            WHERE table_name = '{receiver}' AND operation = 'VACUUM FULL'"""
        )
        assert rewrites.fetchone() == (1,)


def test_purge_that_cannot_rewrite_a_receiver_ends_no_version(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer, cluster.connect(autocommit=False) as other:
        lsn = commit_script(writer, LOAD)
        writer.execute(EXCHANGE.format("customers"))
        writer.execute("UPDATE staging SET balance = 1")
        other.execute("INSERT INTO staging VALUES ('new', 1, 0)")
        writer.execute("SET lock_timeout = '100ms'")
        with expect_error("55P03"):
            writer.execute("ALTER TABLE customers PURGE HISTORY")
        assert count_rows(writer, "customers", lsn) == 3001


@pytest.mark.parametrize("removal", ["DROP TABLE {}", "TRUNCATE {}"], ids=["drop", "truncate"])
@pytest.mark.parametrize("transfer", TRANSFERS)
def test_purge_ends_the_versions_of_a_receiver_after_the_transfer_has_expired(
    start_cluster, transfer, removal
):
    cluster = start_cluster(*OPTIONS, replicas=0)
    statement, receiver = TRANSFERS[transfer]
    with cluster.connect() as writer:
        writer.execute(LOAD)
        lsn = commit_script(writer, statement)
    expire_history(cluster)
    with cluster.connect() as writer:
        writer.execute(removal.format(receiver))
        assert count_rows(writer, receiver, lsn) == 3001
        erase_customers(cluster, writer)
        with expect_error("22023"):
            count_rows(writer, receiver, lsn)


def test_purge_spares_the_later_users_of_a_staging_table_after_expiry(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"{LOAD}; {CREATE_TABLE.format('invoices')}")
        writer.execute("INSERT INTO invoices VALUES ('former', 1, 0)")
        writer.execute(EXCHANGE.format("customers"))
        writer.execute("TRUNCATE staging; INSERT INTO staging VALUES ('new', 1, 0)")
        lsn = commit_script(writer, EXCHANGE.format("invoices"))
    expire_history(cluster)
    with cluster.connect() as writer:
        writer.execute("TRUNCATE staging, invoices")
        erase_customers(cluster, writer)
        assert [count_rows(writer, table, lsn) for table in ("staging", "invoices")] == [1, 1]


def test_purge_rewrites_a_partition_that_has_received_a_deleted_value_before_the_history(
    start_cluster,
):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        for script in (LOAD, DELETE, CREATE_TABLE.format("archive")):
            writer.execute(script)
        writer.execute(f"{EXCHANGE.format('customers')}; {EXCHANGE.format('archive')}")
    expire_history(cluster)
    with cluster.connect() as writer:
        erase_customers(cluster, writer)


def detach_deleted_value(writer):
    for script in (LOAD, DELETE, TRANSFERS["detach"][0]):
        writer.execute(script)
    return replace_row_groups(writer, "customers_1")


@pytest.mark.parametrize("is_expired", [False, True], ids=["retained", "expired"])
@pytest.mark.parametrize("removal", ["TRUNCATE", "DELETE FROM"])
def test_purge_rewrites_a_receiver_that_was_emptied_and_restored(
    start_cluster, removal, is_expired
):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        lsn = detach_deleted_value(writer)
        writer.execute(f"{removal} customers_1")
        writer.execute(f"RESTORE TABLE customers_1 FOR SYSTEM_VERSION AS OF {lsn}")
    if is_expired:
        expire_history(cluster)
    with cluster.connect() as writer:
        erase_customers(cluster, writer)
        assert writer.execute("SELECT count(*) FROM customers_1").fetchone() == (3000,)


def test_purge_without_a_history_rewrites_a_receiver(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        detach_deleted_value(writer)
        erase_customers(cluster, writer)


MOVE_TO_ARCHIVE = f"{EXCHANGE.format('customers')}; {EXCHANGE.format('archive')}"
REMOVALS = {
    "delete": DELETE,
    "update": f"UPDATE customers SET email = 'other' WHERE email = '{SECRET_KEY}'",
}


def move_deleted_value(writer, removal=DELETE):
    for script in (LOAD, removal, CREATE_TABLE.format("archive"), MOVE_TO_ARCHIVE):
        writer.execute(script)


@pytest.mark.parametrize("removal", REMOVALS)
@pytest.mark.parametrize(
    "change",
    [
        "INSERT INTO archive VALUES ('0', 1, 0)",
        "CREATE INDEX ON archive (balance)",
        """ALTER TABLE archive DETACH PARTITION archive_1; ALTER TABLE archive_1 RENAME TO moved;
        ALTER TABLE archive ATTACH PARTITION moved FOR VALUES IN (1)""",
    ],
    ids=["insert", "index", "attach"],
)
def test_purge_without_a_history_follows_a_removed_value(start_cluster, removal, change):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        move_deleted_value(writer, REMOVALS[removal])
        writer.execute(change)
        rows = writer.execute("SELECT * FROM archive ORDER BY email").fetchall()
        erase_customers(cluster, writer)
        assert writer.execute("SELECT * FROM archive ORDER BY email").fetchall() == rows


@pytest.mark.parametrize("change", ["VACUUM FULL archive", "DROP TABLE archive"])
def test_purge_ends_the_former_versions_that_have_a_deleted_value(start_cluster, change):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        move_deleted_value(writer)
    expire_history(cluster)
    with cluster.connect() as writer:
        writer.execute(change)
        erase_customers(cluster, writer)


def test_purge_rewrites_a_receiver_whose_transfer_was_lost(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        move_deleted_value(writer)
        writer.execute("CREATE TABLE other (id int)")
    lose_history_segment(cluster)
    with cluster.connect() as writer:
        purge_after_damage(writer, "other")
        writer.execute("ALTER TABLE customers PURGE HISTORY")
    wait_until(lambda: count_erased_purges(cluster, "candidate-1") == 2)
    assert not find_stored_secrets(Backup(cluster, "database"))


@pytest.mark.parametrize(
    "reload",
    [
        "TRUNCATE staging; INSERT INTO staging VALUES ('new', 1, 0)",
        "DELETE FROM staging; INSERT INTO staging VALUES ('new', 1, 0)",
    ],
    ids=["truncate", "delete"],
)
@pytest.mark.parametrize("purged_table", ["customers", "staging"])
def test_purge_spares_a_table_that_has_received_no_removed_value(
    start_cluster, reload, purged_table
):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        for script in (
            f"{CREATE_TABLE.format('customers')} {CREATE_TABLE.format('invoices')}",
            "CREATE TABLE staging (LIKE customers INCLUDING ALL)",
            "INSERT INTO customers VALUES ('a', 1, 0), ('b', 1, 0)",
            "DELETE FROM customers WHERE email = 'a'",
            EXCHANGE.format("customers"),
            reload,
            "INSERT INTO staging VALUES ('appended', 1, 0)",
        ):
            writer.execute(script)
        lsn = commit_script(writer, EXCHANGE.format("invoices"))
    expire_history(cluster)
    with cluster.connect() as writer:
        writer.execute("TRUNCATE invoices")
        writer.execute(f"ALTER TABLE {purged_table} PURGE HISTORY")
        assert count_rows(writer, "invoices", lsn) == 2


def test_purge_without_a_history_follows_a_dropped_column(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        for script in (
            f"{CREATE_TABLE.format('customers')} ALTER TABLE customers ADD COLUMN note text",
            f"INSERT INTO customers VALUES ('a', 1, 0, '{INDEXED_SECRET}')",
            "ALTER TABLE customers DROP COLUMN note",
            TRANSFERS["detach"][0],
        ):
            writer.execute(script)
        erase_customers(cluster, writer)
        assert writer.execute("TABLE customers_1").fetchall() == [("a", 1, 0)]


@pytest.mark.parametrize(
    "change",
    [
        EXCHANGE.format("archive"),
        """ALTER TABLE archive DETACH PARTITION archive_1; ALTER TABLE archive_1 RENAME TO former;
        CREATE TABLE archive_1 PARTITION OF archive FOR VALUES IN (1)""",
    ],
    ids=["exchange", "detach_and_create"],
)
def test_purge_rewrites_received_files_that_move_meanwhile(start_cluster, change):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with ThreadPoolExecutor() as pool, cluster.connect() as writer, cluster.connect() as job:
        move_deleted_value(writer)
        replace_row_groups(writer, "archive")
        job.execute(f"BEGIN; {change}")
        erasure = pool.submit(erase_customers, cluster, writer)
        with cluster.connect() as observer:
            wait_until(
                lambda: observer.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()
            )
        job.execute("COMMIT")
        erasure.result()


def test_purge_without_a_history_erases_a_value_that_the_receiver_has_deleted(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        for script in (LOAD, TRANSFERS["detach"][0], DELETE.replace("customers", "customers_1")):
            writer.execute(script)
        erase_customers(cluster, writer)


def test_purge_ends_the_versions_of_a_receiver_whose_transfer_was_lost(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(LOAD)
        writer.execute(EXCHANGE.format("customers"))
    lose_history_segment(cluster)
    with cluster.connect() as writer:
        writer.execute("DROP TABLE staging")
        purge_after_damage(writer, "customers")
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    assert not find_stored_secrets(Backup(cluster, "database"))


def test_purge_rewrites_a_clone_with_partitions_after_its_restore_has_expired(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(LOAD)
        lsn = commit_script(writer, DELETE)
        writer.execute(f"RESTORE TABLE customers FOR SYSTEM_VERSION AS OF {lsn} INTO clone")
        writer.execute("VACUUM FULL customers")
    expire_history(cluster)
    with cluster.connect() as writer:
        erase_customers(cluster, writer)
        assert writer.execute("SELECT count(*) FROM clone").fetchone() == (3000,)


def test_purge_does_not_wait_for_a_table_that_receives_rows_after_its_start(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with ThreadPoolExecutor() as pool, cluster.connect() as writer:
        with cluster.connect() as first_job, cluster.connect() as second_job:
            detach_deleted_value(writer)
            writer.execute("CREATE TABLE customers_2 PARTITION OF customers FOR VALUES IN (2)")
            writer.execute("INSERT INTO customers VALUES ('new', 2, 0)")
            first_job.execute("BEGIN; LOCK TABLE customers_1")
            erasure = pool.submit(erase_customers, cluster, writer)
            wait_until(
                lambda: second_job.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchone()
            )
            second_job.execute("ALTER TABLE customers DETACH PARTITION customers_2")
            second_job.execute("BEGIN; UPDATE customers_2 SET balance = 1")
            first_job.execute("COMMIT")
            erasure.result(timeout=60)


def test_purge_spares_rows_that_were_loaded_after_a_column_drop(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(CREATE_TABLE.format("invoices"))
        writer.execute("CREATE TABLE staging (LIKE invoices INCLUDING ALL, note text)")
        writer.execute("ALTER TABLE staging DROP COLUMN note")
        writer.execute("INSERT INTO staging VALUES ('a', 1, 0)")
        lsn = commit_script(writer, EXCHANGE.format("invoices"))
    expire_history(cluster)
    with cluster.connect() as writer:
        writer.execute("DELETE FROM invoices")
        writer.execute("ALTER TABLE staging PURGE HISTORY")
        assert count_rows(writer, "invoices", lsn) == 1


def test_purge_follows_a_dropped_column_into_a_partition(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        for script in (
            CREATE_TABLE.format("customers") + CREATE_TABLE.format("archive"),
            "CREATE TABLE staging (LIKE customers INCLUDING ALL)",
            "ALTER TABLE customers ADD COLUMN note text",
            f"INSERT INTO customers VALUES ('a', 1, 0, '{INDEXED_SECRET}')",
            "ALTER TABLE customers DROP COLUMN note",
            MOVE_TO_ARCHIVE,
        ):
            writer.execute(script)
        erase_customers(cluster, writer)


def test_purge_rewrites_the_received_files_of_an_included_parent(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        move_deleted_value(writer)
    expire_history(cluster)
    with cluster.connect() as writer:
        for name, parent in (("customers", "archive"), ("archive", "customers")):
            writer.execute(f"ALTER TABLE {name} RENAME TO renamed")
            writer.execute(f"CREATE TABLE {name} PARTITION OF {parent} FOR VALUES IN (2)")
            writer.execute(f"INSERT INTO {parent} VALUES ('x', 2, 0)")
            writer.execute(f"DROP TABLE {name}")
            writer.execute(f"ALTER TABLE renamed RENAME TO {name}")
        erase_customers(cluster, writer)


def test_purge_without_a_history_rewrites_a_fully_updated_receiver(start_cluster):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        for script in (
            LOAD,
            TRANSFERS["detach"][0],
            "UPDATE customers_1 SET balance = 1",
            DELETE.replace("customers", "customers_1"),
        ):
            writer.execute(script)
        erase_customers(cluster, writer)


@pytest.mark.parametrize(
    "change",
    ["ALTER balance TYPE numeric USING balance + 1", "DROP CONSTRAINT customers_1_pkey"],
    ids=["type", "primary_key"],
)
def test_purge_without_a_history_rewrites_an_altered_receiver(start_cluster, change):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        for script in (
            LOAD,
            TRANSFERS["detach"][0],
            f"ALTER TABLE customers_1 {change}",
            DELETE.replace("customers", "customers_1"),
        ):
            writer.execute(script)
        erase_customers(cluster, writer)


def make_open_case(bug_id, *values):
    mark = pytest.mark.xfail(reason=bug_id, raises=AssertionError, strict=True)
    return pytest.param(*values, id=bug_id, marks=mark)


@pytest.mark.uninstrumented(reason="reproduces open bugs")
@pytest.mark.parametrize(
    ("condition", "changes"),
    [
        make_open_case("B203", "email LIKE '0001%'", ["UPDATE archive SET year = 2"]),
        make_open_case("B205", "true", []),
    ],
)
def test_purge_follows_updated_rows_into_a_partition(start_cluster, condition, changes):
    cluster = start_cluster("--retention=0s", "--history-retention=0", replicas=0)
    with cluster.connect() as writer:
        for script in (
            LOAD,
            CREATE_TABLE.format("archive"),
            "CREATE TABLE archive_2 PARTITION OF archive FOR VALUES IN (2)",
            f"UPDATE customers SET balance = 1 WHERE {condition}",
            MOVE_TO_ARCHIVE,
            *changes,
            DELETE.replace("customers", "archive"),
        ):
            writer.execute(script)
        erase_customers(cluster, writer)


def test_purge_rewrites_files_that_have_returned_to_its_table(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        exchange = EXCHANGE.format("customers")
        for script in (LOAD, DELETE, exchange, "VACUUM FULL customers", exchange):
            writer.execute(script)
        purge_customers(cluster, writer)
        assert writer.execute("SELECT count(*) FROM customers").fetchone() == (3000,)


def wait_for_lock_waiter(connection, table):
    query = "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = %s::regclass"
    wait_until(lambda: connection.execute(query, [table]).fetchone())


def test_purge_rewrites_a_receiver_that_is_restored_meanwhile(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with ThreadPoolExecutor() as pool, cluster.connect() as writer:
        with cluster.connect() as job, cluster.connect() as restorer:
            lsn = detach_deleted_value(writer)
            writer.execute(
                """CREATE TABLE customers_2 PARTITION OF customers FOR VALUES IN (2);
                INSERT INTO customers VALUES ('new', 2, 0);
                ALTER TABLE customers DETACH PARTITION customers_2"""
            )
            # The purge rewrites the receivers in the order of their creation.
            job.execute("BEGIN; LOCK TABLE customers_2")
            erasure = pool.submit(erase_customers, cluster, writer)
            wait_for_lock_waiter(restorer, "customers_2")
            restorer.execute(f"RESTORE TABLE customers_1 FOR SYSTEM_VERSION AS OF {lsn}")
            job.execute("COMMIT")
            erasure.result()


@pytest.mark.emulator
def test_purge_rewrites_files_that_pass_through_an_empty_table(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    exchange = EXCHANGE.format("archive")
    purge = "ALTER TABLE {} PURGE HISTORY"
    with ThreadPoolExecutor() as pool, cluster.connect() as writer, cluster.connect() as other:
        with cluster.connect() as job, cluster.connect() as observer:
            move_deleted_value(writer)
            replace_row_groups(writer, "archive")
            writer.execute("CREATE TABLE other (id int)")
            writer.execute("VACUUM FULL customers")
            # The second purge has taken its snapshot, and makes its plan only after the first.
            hold = cluster.store.add_fault("hold_before", method="GET", key="*.table")
            first_purge = pool.submit(other.execute, purge.format("other"))
            wait_until(lambda: cluster.store.get_fault(hold)["held"])
            second_purge = pool.submit(writer.execute, purge.format("customers"))
            query = "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query = %s"
            wait_until(lambda: observer.execute(query, [purge.format("customers")]).fetchone())
            job.execute(exchange)
            job.execute(f"BEGIN; {exchange}")
            cluster.store.remove_fault(hold)
            first_purge.result()
            wait_for_lock_waiter(observer, "staging")
            job.execute("COMMIT")
            second_purge.result()
    wait_until(lambda: count_erased_purges(cluster, "candidate-1") == 2)
    assert not find_stored_secrets(Backup(cluster, "database"))
