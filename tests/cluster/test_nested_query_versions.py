"""CREATE TABLE AS and COPY take their columns and their rows from one version of a table."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.statements import copy_out, expect_error
from support.transaction_waits import count_transaction_waits, start_blocked_statement
from support.waiting import wait_until

MIGRATIONS = [
    "DROP net, ADD fee numeric(10,2)",
    "ALTER net TYPE integer",
    "ADD fee integer",
    "DROP tax",
]
ORIGINAL_ROW = {"id": "1", "net": "100.49", "tax": "19.09"}


@pytest.fixture
def admin(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS invoices, copy;
            CREATE TABLE invoices (id int PRIMARY KEY, net numeric(10,2), tax numeric(10,2));
            INSERT INTO invoices VALUES (1, 100.49, 19.09)"""
        )
        yield connection


def read_copy(connection):
    cursor = connection.execute("TABLE copy")
    names = [column.name for column in cursor.description]
    return dict(zip(names, map(str, cursor.fetchone()), strict=True))


@pytest.mark.parametrize("migration", MIGRATIONS)
def test_table_from_a_position_in_a_parameter_has_the_past_columns(admin, migration):
    (lsn,) = admin.execute("SELECT fenceline_commit_lsn()").fetchone()
    admin.execute(f"ALTER TABLE invoices {migration}")
    admin.execute("CREATE TABLE copy AS SELECT * FROM invoices FOR SYSTEM_VERSION AS OF %s", [lsn])
    assert read_copy(admin) == ORIGINAL_ROW


@pytest.mark.parametrize("migration", [*MIGRATIONS, "ADD UNIQUE (net)"])
def test_table_from_a_query_notices_a_change_of_its_source(cluster, admin, migration):
    with ThreadPoolExecutor() as executor, cluster.connect() as copier, cluster.connect() as holder:
        holder.execute("BEGIN; CREATE TABLE copy (id int)")
        sql = "CREATE TABLE copy AS SELECT * FROM invoices"
        creation = start_blocked_statement(cluster, executor, copier, sql)
        admin.execute(f"ALTER TABLE invoices {migration}")
        holder.execute("ROLLBACK")
        if migration in MIGRATIONS:
            with expect_error("40001"):
                creation.result()
            assert admin.execute("SELECT to_regclass('copy')").fetchone() == (None,)
        else:
            creation.result()
            assert read_copy(admin) == ORIGINAL_ROW


@pytest.mark.parametrize(
    ("new_type", "expected"),
    [("numeric(12,4)", 100.49), ("numeric(12,0)", 100), ("numeric(20,2)", 100.49)],
)
def test_copy_of_returned_rows_follows_a_type_change(cluster, admin, new_type, expected):
    http_url = cluster.http_urls["candidate-1"]
    with ThreadPoolExecutor() as executor, cluster.connect() as archiver:
        admin.execute(f"BEGIN; ALTER TABLE invoices ALTER net TYPE {new_type}")
        wait_count = count_transaction_waits(http_url, "lock")
        sql = "COPY (DELETE FROM invoices RETURNING -net) TO STDOUT"
        output = executor.submit(copy_out, archiver, sql)
        wait_until(lambda: count_transaction_waits(http_url, "lock") > wait_count)
        admin.execute("COMMIT")
        assert float(output.result()) == -expected
        assert copy_out(archiver, sql) == b""


@pytest.mark.emulator
@pytest.mark.parametrize(
    ("migration", "new_row"),
    [
        ("ALTER TABLE lines ADD tax int; UPDATE lines SET net = 100, tax = 19", b"1\t100\t19\n"),
        ("ALTER TABLE lines DROP net", b"1\n"),
    ],
)
@pytest.mark.parametrize("skipped_read_count", range(4))
def test_copy_of_a_partition_has_the_columns_of_its_rows(
    cluster, migration, new_row, skipped_read_count
):
    """With `latest`, each snapshot follows a read of the log. The migration precedes one."""
    with ThreadPoolExecutor() as executor, cluster.connect() as writer:
        writer.execute(
            """DROP TABLE IF EXISTS lines;
            CREATE TABLE lines (month int, net int) PARTITION BY LIST (month);
            CREATE TABLE lines_1 PARTITION OF lines FOR VALUES IN (1);
            INSERT INTO lines VALUES (1, 119)"""
        )
        with cluster.connect_after(writer) as reader:
            reader.execute("SET fenceline.read_consistency = latest")
            reader.execute("SET fenceline.replay_timeout = '1min'")
            reads = {"method": "GET", "key": "*/log/*", "access_key": "replica*"}
            hold = cluster.store.add_fault("hold_before", skip=skipped_read_count, **reads)
            output = executor.submit(copy_out, reader, "COPY lines_1 TO STDOUT")
            wait_until(lambda: output.done() or cluster.store.get_fault(hold)["held"])
            writer.execute(migration)
            cluster.store.remove_fault(hold)
            assert output.result() in (b"1\t119\n", new_row)
