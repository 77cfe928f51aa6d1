"""What statement_scripts/partition_tables.sql cannot compare with PostgreSQL."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.statements import copy_in, expect_error
from support.transaction_waits import start_blocked_statement


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS sales_1, sales, sales_copy;
            CREATE TABLE sales (month int, id int, PRIMARY KEY (month, id))
            PARTITION BY LIST (month);
            CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
            CREATE TABLE february PARTITION OF sales FOR VALUES IN (2);
            ALTER TABLE sales ADD PARTITION march FOR VALUES IN (3);
            INSERT INTO sales VALUES (1, 1), (2, 2), (3, 3)"""
        )
        yield connection


def test_copy_refuses_a_row_of_another_partition(connection):
    with expect_error("23514"):
        copy_in(connection, "COPY sales_1 FROM STDIN", "1\t4\n2\t4\n")


def test_name_of_add_partition_stays_scoped_to_its_table(connection):
    connection.execute("CREATE TABLE march (id int); DROP TABLE march")
    assert connection.execute("SELECT count(*) FROM sales").fetchone() == (3,)


def test_prepared_query_on_a_replica_follows_a_detach(cluster, connection):
    query = "SELECT id FROM sales_1"
    with cluster.connect_after(connection) as replica:
        assert replica.execute(query, prepare=True).fetchall() == [(1,)]
        connection.execute("ALTER TABLE sales DETACH PARTITION sales_1; UPDATE sales_1 SET id = 9")
        cluster.connect_after(connection).close()
        assert replica.execute(query, prepare=True).fetchall() == [(9,)]


def test_write_that_waits_for_a_detach_can_be_retried(cluster, connection):
    with cluster.connect() as writer, ThreadPoolExecutor(1) as executor:
        connection.execute("BEGIN; ALTER TABLE sales DETACH PARTITION sales_1")
        deletion = start_blocked_statement(cluster, executor, writer, "DELETE FROM sales_1")
        connection.execute("COMMIT")
        with expect_error("40001"):
            deletion.result()


def test_restore_returns_the_name_of_a_dropped_partition(connection):
    (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    connection.execute(f"RESTORE TABLE sales FOR SYSTEM_VERSION AS OF {lsn} INTO sales_copy")
    connection.execute("DROP TABLE february")
    connection.execute(f"RESTORE TABLE sales FOR SYSTEM_VERSION AS OF {lsn}")
    assert connection.execute("DELETE FROM february RETURNING id").fetchall() == [(2,)]
    assert connection.execute("SELECT count(*) FROM sales_copy").fetchone() == (3,)


@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE sales_1 ADD CHECK (id > 0)",
        "ALTER TABLE IF EXISTS february ALTER id SET DEFAULT 1",
        "CREATE UNIQUE INDEX ON sales_1 (id)",
        "GRANT SELECT ON february TO PUBLIC",
        """CREATE TABLE sales_4 (LIKE sales, CHECK (id > 0));
        ALTER TABLE sales ATTACH PARTITION sales_4 FOR VALUES IN (4)""",
    ],
)
def test_refuses_a_definition_for_one_partition(connection, sql):
    with expect_error("0A000"):
        connection.execute(sql)


def format_last_commit(connection):
    (lsn,) = connection.execute("SELECT fenceline_commit_lsn()").fetchone()
    return f"FOR SYSTEM_VERSION AS OF {lsn}"


def test_no_other_table_takes_the_name_of_a_partition(connection):
    connection.execute("CREATE TABLE sales_eu_4 PARTITION OF sales FOR VALUES IN (4)")
    past = format_last_commit(connection)
    with connection.transaction(force_rollback=True):
        connection.execute(f"RESTORE TABLE sales {past} INTO sales_eu")
        connection.execute("INSERT INTO sales_eu_4 VALUES (4, 4)")
        assert connection.execute("SELECT id FROM sales WHERE month = 4").fetchall() == [(4,)]
    statements = [
        "CREATE TABLE sales_eu_5 PARTITION OF sales_eu FOR VALUES IN (5)",
        "ALTER TABLE sales_eu ADD PARTITION sales_eu_4 FOR VALUES IN (4)",
    ]
    for first, second in (statements, statements[::-1]):
        with connection.transaction(force_rollback=True):
            connection.execute("CREATE TABLE sales_eu (LIKE sales) PARTITION BY LIST (month)")
            connection.execute(first)
            connection.execute(second)
            connection.execute("INSERT INTO sales_eu_4 VALUES (4, 4)")
            assert connection.execute("SELECT id FROM sales WHERE month = 4").fetchall() == [(4,)]
            with expect_error("42P07"):
                connection.execute("ALTER TABLE sales_eu DETACH PARTITION sales_eu_4")


@pytest.mark.parametrize(
    "script",
    [
        "ALTER TABLE sales RENAME TO revenue; RESTORE TABLE revenue {0}",
        "DROP TABLE february; RESTORE TABLE sales PARTITION february {0}",
        "DROP TABLE sales; RESTORE TABLE sales {0}",
        "RESTORE TABLE sales {0}",
    ],
)
def test_restored_partitions_are_tables(connection, script):
    past = format_last_commit(connection)
    with connection.transaction(force_rollback=True):
        connection.execute(script.format(past))
        assert connection.execute("SELECT * FROM sales_1, february").fetchall() == [(1, 1, 2, 2)]


def test_restore_of_a_partition_checks_a_later_not_null(connection):
    connection.execute("ALTER TABLE sales ADD amount int")
    with_nulls = format_last_commit(connection)
    connection.execute("UPDATE sales SET amount = 7")
    without_nulls = format_last_commit(connection)
    connection.execute("ALTER TABLE sales ALTER amount SET NOT NULL; TRUNCATE sales")
    with expect_error("23502"):
        connection.execute(f"RESTORE TABLE sales PARTITION march {with_nulls}")
    connection.execute(f"RESTORE TABLE sales PARTITION march {without_nulls}")
    assert connection.execute("TABLE sales").fetchall() == [(3, 3, 7)]


def test_lock_and_like_accept_a_partition(cluster, connection):
    with cluster.connect() as other, connection.transaction(force_rollback=True):
        connection.execute("LOCK TABLE sales_1, february")
        with expect_error("55P03"):
            other.execute("BEGIN; LOCK TABLE sales_1 IN ROW EXCLUSIVE MODE NOWAIT")
        connection.execute("CREATE TABLE copied (LIKE february INCLUDING ALL)")
        with expect_error("23505"):
            connection.execute("INSERT INTO copied VALUES (5, 5), (5, 5)")


def test_purge_ends_the_history_of_a_table_that_attach_has_rewritten(connection):
    connection.execute("CREATE TABLE april (LIKE sales); INSERT INTO april VALUES (4, 4)")
    query = f"SELECT id FROM april {format_last_commit(connection)}"
    connection.execute("ALTER TABLE sales ATTACH PARTITION april FOR VALUES IN (4)")
    assert connection.execute(query).fetchall() == [(4,)]
    connection.execute("ALTER TABLE sales PURGE HISTORY")
    with expect_error("22023"):
        connection.execute(query)


@pytest.mark.parametrize("is_prepared", [False, True])
def test_new_partition_in_an_earlier_schema_hides_a_planned_table(connection, is_prepared):
    connection.execute(
        """CREATE SCHEMA IF NOT EXISTS later;
        DROP TABLE IF EXISTS later.sales_4;
        CREATE TABLE later.sales_4 (month int, id int, PRIMARY KEY (month, id));
        SET search_path = public, later"""
    )
    insert, query = "INSERT INTO sales_4 VALUES (4, %s)", "SELECT id FROM sales_4 WHERE month = 4"
    connection.execute(insert, [1], prepare=is_prepared)
    assert connection.execute(query, prepare=is_prepared).fetchall() == [(1,)]
    connection.execute("CREATE TABLE public.sales_4 PARTITION OF sales FOR VALUES IN (4)")
    connection.execute(insert, [2], prepare=is_prepared)
    assert connection.execute(query, prepare=is_prepared).fetchall() == [(2,)]
    assert connection.execute("SELECT id FROM later.sales_4").fetchall() == [(1,)]
