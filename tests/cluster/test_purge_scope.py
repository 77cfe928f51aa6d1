"""A purge reaches each table that has held the rows and spares the others, or changes nothing."""

import contextlib
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg.errors import WrongObjectType
from support.backup import Backup
from support.cluster import Cluster
from support.erasure import INDEXED_SECRET as SECRET
from support.erasure import count_erased_purges, find_cached_secrets, find_stored_secrets
from support.history_damage import lose_history_segment, purge_after_damage, recover_from_loss
from support.statements import expect_error
from support.waiting import wait_until

OPTIONS = ("--retention=0s", "--history-retention=168h")
COLUMNS = "(month int, id int, email text, PRIMARY KEY (month, id))"
CREATE_TABLES = f"CREATE TABLE staging {COLUMNS};" + "".join(
    f"""CREATE TABLE {table} {COLUMNS} PARTITION BY LIST (month);
    CREATE TABLE {table}_1 PARTITION OF {table} FOR VALUES IN (1);"""
    for table in ("customers", "invoices")
)
EXCHANGE = "ALTER TABLE {0} EXCHANGE PARTITION {0}_1 WITH TABLE staging"
ROWS = f"VALUES (1, 1, '{SECRET}'), (1, 2, 'kept'), (1, 3, NULL)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), *OPTIONS, replicas=0) as running:
        yield running


@pytest.fixture
def writer(cluster):
    """Has a schema of its own, and leaves no secret for the next test."""
    schema = f"test_{uuid.uuid4().hex}"
    with cluster.connect(options=f"-c search_path={schema}") as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        connection.schema = schema
        yield connection


def commit(connection, script):
    connection.execute(script)
    return connection.execute("SELECT fenceline_commit_lsn()").fetchone()[0]


def count_past_rows(connection, table, lsn):
    query = f"SELECT count(*) FROM {table} FOR SYSTEM_VERSION AS OF {lsn}"
    return connection.execute(query).fetchone()[0]


def expect_purged(connection, table, lsn):
    with expect_error("22023"):
        count_past_rows(connection, table, lsn)


def erase_secret(connection, table):
    connection.execute(f"DELETE FROM {table} WHERE email = '{SECRET}'")
    connection.execute(f"VACUUM FULL {table}")
    connection.execute(f"ALTER TABLE {table} PURGE HISTORY")


def wait_for_erasure(cluster):
    store = Backup(cluster, "database")
    wait_until(lambda: not find_stored_secrets(store))


def count_logged_purges(connection, table):
    query = """SELECT count(*) FROM fenceline.history
        WHERE table_name = %s AND schema_name = current_schema AND operation = 'PURGE HISTORY'"""
    return connection.execute(query, [table]).fetchone()[0]


def test_purge_is_logged_without_a_wait_for_a_writer(cluster, writer):
    lsn = commit(writer, "CREATE TABLE notes AS SELECT 1 AS id")
    writer.execute("DELETE FROM notes; SET lock_timeout = 1")
    with cluster.connect(autocommit=False) as other:
        other.execute(f"INSERT INTO {writer.schema}.notes VALUES (2)")
        purge_lsn = commit(writer, "ALTER TABLE notes PURGE HISTORY")
    expect_purged(writer, "notes", lsn)
    query = "SELECT lsn <= %s, user_name FROM fenceline.history WHERE operation = 'PURGE HISTORY'"
    assert writer.execute(f"{query} AND lsn > {lsn}", [purge_lsn]).fetchall() == [(True, "admin")]
    assert writer.execute("SELECT * FROM notes").fetchall() == [(2,)]
    writer.execute("DROP TABLE notes")
    writer.execute("ALTER TABLE notes PURGE HISTORY")
    assert count_logged_purges(writer, "notes") == 2


@pytest.mark.parametrize("relation", ["VIEW notes AS SELECT 1", "SEQUENCE notes"])
def test_refused_purge_keeps_the_history(writer, relation):
    lsn = commit(writer, "CREATE TABLE notes AS SELECT 1 AS id")
    writer.execute(f"DROP TABLE notes; CREATE {relation}")
    with expect_error("42809"):
        writer.execute("ALTER TABLE notes PURGE HISTORY")
    assert count_past_rows(writer, "notes", lsn) == 1


@pytest.mark.emulator
def test_cancel_request_keeps_the_history_or_comes_too_late(start_cluster):
    cluster = start_cluster("--history-retention=168h", "--lease-period=20s", replicas=0)
    store = cluster.store
    with cluster.connect() as writer, ThreadPoolExecutor() as pool:
        lsn = commit(writer, "CREATE TABLE notes AS SELECT 1 AS id")
        writer.execute("DELETE FROM notes; CREATE TABLE other (id int)")

        def cancel_purge(method, key):
            hold = store.add_fault("hold_before", method=method, key=key)
            purge = pool.submit(writer.execute, "ALTER TABLE notes PURGE HISTORY")
            wait_until(lambda: store.get_fault(hold)["held"])
            writer.cancel_safe()
            return hold, purge

        hold, purge = cancel_purge("GET", "*.table")
        assert purge.exception().sqlstate == "57014"
        store.remove_fault(hold)
        # The primary runs its purges in order.
        writer.execute("ALTER TABLE other PURGE HISTORY")
        assert count_past_rows(writer, "notes", lsn) == 1
        assert count_logged_purges(writer, "notes") == 0

        hold, purge = cancel_purge("PUT", "*/log/*")
        # A statement notices the request within 50 ms.
        time.sleep(0.2)
        store.remove_fault(hold)
        # The held slot can have been another record.
        is_purged = purge.exception() is None
        assert count_logged_purges(writer, "notes") == is_purged
        if is_purged:
            expect_purged(writer, "notes", lsn)
        else:
            assert count_past_rows(writer, "notes", lsn) == 1


def test_name_of_two_schemas_is_refused(writer):
    first, second = writer.schema, f"{writer.schema}_2"
    writer.execute(f"CREATE SCHEMA {second}; SET search_path = {first}, {second}")
    lsn = commit(writer, f"CREATE TABLE {second}.t AS SELECT 1; CREATE TABLE t AS SELECT 1")
    for schema in (first, second):
        writer.execute(f"DELETE FROM {schema}.t")
    for drop in (f"DROP TABLE {first}.t", f"DROP TABLE {second}.t"):
        writer.execute(drop)
        with expect_error("55000"):
            writer.execute("ALTER TABLE t PURGE HISTORY")
        assert count_past_rows(writer, f"{first}.t", lsn) == 1
    writer.execute("CREATE TABLE t (id int)")
    writer.execute("ALTER TABLE t PURGE HISTORY")
    expect_purged(writer, f"{first}.t", lsn)
    assert count_past_rows(writer, f"{second}.t", lsn) == 1


@pytest.mark.parametrize("separator", [";", "; COMMIT;"], ids=["one_transaction", "many"])
@pytest.mark.parametrize("removal", ["TRUNCATE staging", "DELETE FROM staging"])
def test_purge_spares_a_table_that_only_shares_its_staging_table(writer, separator, removal):
    writer.execute(CREATE_TABLES)
    lsn = commit(
        writer, "INSERT INTO invoices VALUES (1, 1, 'a'); INSERT INTO customers TABLE invoices"
    )
    load = f"{removal}{separator} INSERT INTO staging VALUES (1, 5, 'b'){separator}"
    loads = (load + EXCHANGE.format(table) for table in ("invoices", "customers", "invoices"))
    writer.execute(separator.join([*loads, removal]))
    writer.execute(f"RESTORE TABLE customers FOR SYSTEM_VERSION AS OF {lsn}")
    writer.execute("ALTER TABLE customers PURGE HISTORY")
    expect_purged(writer, "customers", lsn)
    assert count_past_rows(writer, "invoices", lsn) == 1


@pytest.mark.parametrize(
    ("source", "transactions"),
    [
        (
            "staging",
            [f"DELETE FROM staging WHERE id = 3; {EXCHANGE.format('customers')}; TRUNCATE staging"],
        ),
        (
            "invoices",
            [
                "ALTER TABLE invoices DETACH PARTITION invoices_1",
                "VACUUM FULL invoices_1",
                "ALTER TABLE invoices_1 RENAME TO moved; DROP TABLE customers_1",
                "ALTER TABLE customers ATTACH PARTITION moved FOR VALUES IN (1)",
            ],
        ),
        (
            "invoices",
            [
                f"""{EXCHANGE.format("invoices")}; UPDATE staging SET id = id + 10;
                {EXCHANGE.format("customers")}"""
            ],
        ),
        (
            "invoices",
            [
                """DROP TABLE invoices, customers;
                RESTORE TABLE invoices FOR SYSTEM_VERSION AS OF {lsn} INTO customers;
                UPDATE customers SET id = id + 10"""
            ],
        ),
    ],
    ids=["changed_staging", "rewritten_detach", "changed_exchange", "changed_clone"],
)
def test_purge_reaches_each_table_that_has_held_the_rows(start_cluster, source, transactions):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        lsn = commit(writer, f"{CREATE_TABLES} INSERT INTO {source} {ROWS}")
        for transaction in transactions:
            writer.execute(transaction.format(lsn=lsn))
        erase_secret(writer, "customers")
        expect_purged(writer, source, lsn)
        assert writer.execute("SELECT count(email) FROM customers").fetchone() == (1,)
    wait_for_erasure(cluster)
    cluster.wait_for_collection()


@pytest.mark.parametrize(
    ("name", "removal"),
    [
        (
            "customers_1",
            "ALTER TABLE customers DETACH PARTITION customers_1; DROP TABLE customers_1",
        ),
        (
            "old",
            """ALTER TABLE customers DETACH PARTITION customers_1;
            ALTER TABLE customers_1 RENAME TO old; DROP TABLE old""",
        ),
        ("old", "ALTER TABLE customers RENAME TO old; DROP TABLE old"),
        (
            "customers",
            """ALTER TABLE customers RENAME TO old; ALTER TABLE staging RENAME TO customers; COMMIT;
            DROP TABLE old""",
        ),
    ],
    ids=["detached", "detached_and_renamed", "last_name", "former_name"],
)
def test_purge_finds_a_dropped_table_by_each_name(start_cluster, name, removal):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        lsn = commit(writer, f"{CREATE_TABLES} INSERT INTO customers {ROWS}")
        writer.execute(removal)
        writer.execute(f"ALTER TABLE {name} PURGE HISTORY")
        expect_purged(writer, "customers", lsn)
    wait_for_erasure(cluster)
    cluster.wait_for_collection()


def test_purge_finds_a_table_of_one_transaction(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE transient AS SELECT '{SECRET}' AS email, md5(n::text)
            FROM generate_series(1, 200000) n;
            CREATE TABLE totals AS SELECT count(*) FROM transient; DROP TABLE transient"""
        )
        writer.execute("ALTER TABLE transient PURGE HISTORY")
    wait_for_erasure(cluster)


def test_purge_names_a_renamed_table_and_the_table_of_a_dropped_partition(writer):
    lsn = commit(writer, f"{CREATE_TABLES} INSERT INTO staging VALUES (1, 1, 'a')")
    writer.execute("DROP TABLE customers_1; ALTER TABLE staging RENAME TO archive")
    with expect_error("42809") as raised:
        writer.execute("ALTER TABLE IF EXISTS customers_1 PURGE HISTORY")
    assert 'table "customers"' in str(raised.value)
    notices = []
    writer.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    writer.execute("CREATE TABLE staging (id int)")
    writer.execute("ALTER TABLE staging PURGE HISTORY")
    assert notices == ['table "archive" had the name "staging", and keeps its rows and its history']
    assert count_past_rows(writer, "archive", lsn) == 1


def test_expiry_keeps_a_shared_object_that_a_purged_table_has_passed_on(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        lsn = commit(writer, f"{CREATE_TABLES} INSERT INTO staging VALUES (1, 1, 'a')")
        for statement in (
            f"RESTORE TABLE staging FOR SYSTEM_VERSION AS OF {lsn} INTO clone",
            "DROP TABLE clone",
            EXCHANGE.format("invoices"),
            "INSERT INTO staging VALUES (1, 2, 'b')",
            EXCHANGE.format("customers"),
            "ALTER TABLE customers PURGE HISTORY",
        ):
            writer.execute(statement)
        expect_purged(writer, "staging", lsn)
        assert count_past_rows(writer, "invoices", lsn) == 0
    cluster.stop()
    cluster.up_arguments[-1] = "--history-retention=1s"
    cluster.start()
    Backup(cluster)
    wait_until(lambda: "history_objects" not in cluster.run_offline_command("verify").stdout)
    cluster.wait_for_collection()
    with cluster.connect() as reader:
        assert reader.execute("TABLE invoices").fetchall() == [(1, 1, "a")]


def test_purge_finds_a_table_that_a_recovery_has_dropped(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        lsn = commit(writer, f"CREATE TABLE customers AS SELECT '{SECRET}' AS email")
        writer.execute(f"INSERT INTO customers VALUES ('{SECRET}')")
    recover_from_loss(cluster, lambda keys: [max(key for key in keys if key.endswith(".table"))])
    with cluster.connect() as writer:
        writer.execute("ALTER TABLE customers PURGE HISTORY")
        expect_purged(writer, "customers", lsn)
    wait_for_erasure(cluster)


def test_purge_erases_the_blocks_of_a_lost_manifest(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(
            f"""CREATE TABLE other AS SELECT 1 AS id;
            CREATE TABLE customers AS SELECT '{SECRET}' AS email, md5(n::text)
            FROM generate_series(1, 200000) n"""
        )
    recover_from_loss(cluster, lambda keys: [key for key in keys if key.endswith(".manifest")])
    with cluster.connect() as writer:
        notices = []
        writer.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        writer.execute("ALTER TABLE other PURGE HISTORY")
        assert "orphans" in notices.pop()
        writer.execute("DROP TABLE customers")
        writer.execute("ALTER TABLE customers PURGE HISTORY")
        assert not notices
        wait_for_erasure(cluster)
        assert writer.execute("TABLE other").fetchall() == [(1,)]


def test_purge_erases_the_objects_of_a_lost_history_segment(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES} INSERT INTO customers {ROWS}")
        writer.execute("DELETE FROM customers WHERE id = 1")
        writer.execute("VACUUM FULL customers")
    lose_history_segment(cluster)
    with cluster.connect() as writer:
        lsn = commit(writer, "INSERT INTO invoices VALUES (1, 1, 'a')")
        writer.execute("DELETE FROM invoices")
        purge_after_damage(writer, "customers")
        wait_for_erasure(cluster)
        cluster.wait_for_collection()
        assert count_past_rows(writer, "invoices", lsn) == 1


@pytest.mark.parametrize("retention", ["1ms", "0"])
def test_purge_of_an_expired_table_erases_the_disk_cache(start_cluster, retention):
    cluster = start_cluster("--retention=0s", f"--history-retention={retention}", replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"CREATE TABLE customers {COLUMNS}; INSERT INTO customers {ROWS}")
    cluster.stop()
    cluster.start()
    with cluster.connect() as writer:
        writer.execute("TABLE customers")
        wait_until(lambda: find_cached_secrets(cluster, "candidate-1"))
        writer.execute("DROP TABLE customers")
        wait_for_erasure(cluster)
        writer.execute("ALTER TABLE customers PURGE HISTORY")
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    assert not find_cached_secrets(cluster, "candidate-1")


def test_server_without_a_disk_cache_counts_a_purge(start_cluster):
    cluster = start_cluster(*OPTIONS, "--disk-cache=0", replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"{CREATE_TABLES} INSERT INTO customers {ROWS}")
        erase_secret(writer, "customers")
    assert wait_until(lambda: count_erased_purges(cluster, "candidate-1")) == 1


def test_purge_is_counted_only_after_the_cache_files_are_deleted(start_cluster):
    cluster = start_cluster(*OPTIONS, replicas=0)
    with cluster.connect() as writer:
        writer.execute(f"CREATE TABLE customers {COLUMNS}; INSERT INTO customers {ROWS}")
    cluster.stop()
    cluster.start()
    directory = cluster.directory / "candidate-1"
    with cluster.connect() as writer:
        writer.execute("TABLE customers")
        wait_until(lambda: find_cached_secrets(cluster, "candidate-1"))
        # Not even root can remove a directory that has an entry.
        (path,) = directory.rglob("*.segment")
        content = path.with_name("content")
        path.rename(content)
        path.mkdir()
        content = content.rename(path / "content")
        erase_secret(writer, "customers")
    wait_until(lambda: "cannot delete files" in (directory / "output.log").read_text())
    wait_for_erasure(cluster)
    assert count_erased_purges(cluster, "candidate-1") == 0
    os.remove(content)
    wait_until(lambda: count_erased_purges(cluster, "candidate-1"))
    assert not path.exists()


CREATE_MONTHS = f"""{CREATE_TABLES}
    CREATE TABLE customers_2 PARTITION OF customers FOR VALUES IN (2);
    CREATE TABLE customers_3 PARTITION OF customers FOR VALUES IN (3);"""
DETACH = "ALTER TABLE customers DETACH PARTITION customers_{}"


@pytest.mark.parametrize("purged_table", ["customers_2", "staging"])
@pytest.mark.parametrize("separator", [";", "; COMMIT;"], ids=["one_transaction", "many"])
@pytest.mark.parametrize(
    "moves",
    [
        ["UPDATE customers SET month = 2 WHERE id = 1"],
        ["UPDATE customers SET month = 3 WHERE id = 1", "UPDATE customers SET month = 2"],
        ["UPDATE customers SET month = 3", "UPDATE customers SET month = 2"],
        [
            """MERGE INTO customers USING (SELECT 1) s ON id = 1
            WHEN MATCHED THEN UPDATE SET month = 2"""
        ],
        ["INSERT INTO customers_2 SELECT 2, id, email FROM customers_1", "DELETE FROM customers_1"],
    ],
    ids=["update", "several_sources", "two_steps", "merge", "insert"],
)
def test_purge_follows_rows_between_partitions(writer, moves, separator, purged_table):
    staged_lsn = commit(writer, f"{CREATE_MONTHS} INSERT INTO staging VALUES (1, 1), (1, 2)")
    detached_lsn = commit(
        writer, separator.join([EXCHANGE.format("customers"), *moves, DETACH.format(2)])
    )
    writer.execute("DELETE FROM customers; DELETE FROM customers_2")
    writer.execute(f"ALTER TABLE {purged_table} PURGE HISTORY")
    expect_purged(writer, "staging", staged_lsn)
    expect_purged(writer, "customers_2", detached_lsn)


@pytest.mark.parametrize(
    ("change", "is_staging_purged"),
    [
        ("UPDATE customers SET month = 2 WHERE id = 1", True),
        ("UPDATE customers SET id = id + 10", False),
        ("INSERT INTO customers VALUES (2, 5) ON CONFLICT (month, id) DO UPDATE SET id = 6", False),
    ],
    ids=["move", "update", "upsert"],
)
def test_purge_spares_tables_that_no_moved_row_has_reached(writer, change, is_staging_purged):
    staged_lsn = commit(writer, f"{CREATE_MONTHS} INSERT INTO staging VALUES (1, 1), (1, 2)")
    writer.execute(f"{EXCHANGE.format('customers')}; INSERT INTO customers VALUES (2, 5)")
    writer.execute(change)
    writer.execute(DETACH.format(2))
    detached_lsn = commit(writer, DETACH.format(1))
    writer.execute("DELETE FROM customers_1; DELETE FROM customers_2")
    writer.execute("ALTER TABLE customers_2 PURGE HISTORY")
    assert count_past_rows(writer, "customers_1", detached_lsn) == (1 if is_staging_purged else 2)
    if is_staging_purged:
        expect_purged(writer, "staging", staged_lsn)
    else:
        assert count_past_rows(writer, "staging", staged_lsn) == 2


@pytest.mark.parametrize("partition_count", [0, 400], ids=["one_page", "several_pages"])
@pytest.mark.parametrize("drop", ["DROP TABLE customers", "DROP SCHEMA {} CASCADE"])
def test_purge_names_the_dropped_table_of_a_partition(writer, drop, partition_count):
    additions = "".join(
        f"ALTER TABLE customers ADD PARTITION p{month} FOR VALUES IN ({month});"
        for month in range(2, 2 + partition_count)
    )
    lsn = commit(writer, f"{CREATE_TABLES} {additions} INSERT INTO customers VALUES (1, 1)")
    writer.execute(drop.format(writer.schema))
    with expect_error("42809") as raised:
        writer.execute("ALTER TABLE IF EXISTS customers_1 PURGE HISTORY")
    assert 'table "customers"' in str(raised.value)
    assert count_past_rows(writer, "customers_1", lsn) == 1
    writer.execute("ALTER TABLE IF EXISTS customers PURGE HISTORY")
    expect_purged(writer, "customers", lsn)
    writer.execute("ALTER TABLE IF EXISTS customers_1 PURGE HISTORY")


def test_purge_of_a_dropped_partition_is_refused_although_a_table_had_its_name(writer):
    writer.execute(f"{CREATE_TABLES} {DETACH.format(1)}")
    writer.execute("DROP TABLE customers_1")
    writer.execute("CREATE TABLE customers_1 PARTITION OF customers FOR VALUES IN (1)")
    writer.execute("INSERT INTO customers VALUES (1, 1)")
    writer.execute("DROP TABLE customers_1")
    with expect_error("42809"):
        writer.execute("ALTER TABLE customers_1 PURGE HISTORY")


@pytest.mark.parametrize("name", ["customers_2", "archive"])
@pytest.mark.parametrize("drops_namesake", [False, True])
@pytest.mark.parametrize(
    "removal",
    [
        "DROP TABLE {0}",
        "DELETE FROM customers; COMMIT; DROP TABLE {0}",
        "DROP TABLE customers",
        "TRUNCATE customers; COMMIT; DROP TABLE customers",
    ],
    ids=["partition", "emptied_partition", "parent", "emptied_parent"],
)
def test_purge_of_a_namesake_follows_that_of_the_former_parent(
    writer, removal, drops_namesake, name
):
    partition_lsn = commit(
        writer,
        f"""{CREATE_TABLES} CREATE TABLE {name} PARTITION OF customers FOR VALUES IN (2);
        INSERT INTO customers VALUES (2, 1)""",
    )
    writer.execute(removal.format(name))
    table_lsn = commit(writer, f"CREATE TABLE {name} AS SELECT 1 AS id")
    writer.execute(f"{'DROP TABLE' if drops_namesake else 'TRUNCATE'} {name}")
    with expect_error("42809") as raised:
        writer.execute(f"ALTER TABLE IF EXISTS {name} PURGE HISTORY")
    assert 'table "customers"' in str(raised.value)
    assert [count_past_rows(writer, name, lsn) for lsn in (partition_lsn, table_lsn)] == [1, 1]
    writer.execute("ALTER TABLE customers PURGE HISTORY")
    writer.execute(f"ALTER TABLE {name} PURGE HISTORY")
    for lsn in (partition_lsn, table_lsn):
        expect_purged(writer, name, lsn)


@pytest.mark.parametrize(
    "script",
    [
        """ALTER TABLE customers ADD PARTITION archive FOR VALUES IN (2);
        INSERT INTO customers VALUES (2, 2); COMMIT;
        ALTER TABLE customers DROP PARTITION archive""",
        "CREATE TABLE archive PARTITION OF customers FOR VALUES IN (2); COMMIT; DROP TABLE archive",
    ],
    ids=["no_table", "no_rows"],
)
def test_purge_ignores_a_former_partition_whose_name_has_given_no_rows(writer, script):
    lsn = commit(writer, f"{CREATE_TABLES} INSERT INTO customers VALUES (1, 1)")
    writer.execute(script)
    writer.execute("CREATE TABLE archive (id int)")
    writer.execute("ALTER TABLE archive PURGE HISTORY")
    assert count_past_rows(writer, "customers", lsn) == 1


def test_purge_accepts_two_names_that_were_partitions_of_each_other(writer):
    for parent, partition in (("lines", "archive"), ("archive", "lines")):
        writer.execute(
            f"""CREATE TABLE {parent} (id int) PARTITION BY LIST (id);
            CREATE TABLE {partition} PARTITION OF {parent} DEFAULT;
            INSERT INTO {parent} VALUES (1)"""
        )
        writer.execute(f"DROP TABLE {parent}")
    with contextlib.suppress(WrongObjectType):
        writer.execute("ALTER TABLE lines PURGE HISTORY")
    for name in ("archive", "lines"):
        writer.execute(f"ALTER TABLE {name} PURGE HISTORY")


def test_purge_in_a_cycle_of_former_parents_reaches_only_its_own_parent(writer):
    lsns = {}
    for parent, partition in (("lines", "archive"), ("archive", "totals"), ("totals", "lines")):
        lsns[parent] = commit(
            writer,
            f"""CREATE TABLE {parent} (id int) PARTITION BY LIST (id);
            CREATE TABLE {partition} PARTITION OF {parent} DEFAULT;
            INSERT INTO {parent} VALUES (1)""",
        )
        writer.execute(f"DROP TABLE {parent}")
    writer.execute("ALTER TABLE lines PURGE HISTORY")
    expect_purged(writer, "lines", lsns["lines"])
    expect_purged(writer, "totals", lsns["totals"])
    assert count_past_rows(writer, "archive", lsns["archive"]) == 1
